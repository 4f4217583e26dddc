package changes

import (
	"cmp"
	"slices"
	"time"
)

// watchPassword logs every connection in again when the password has changed, so that the nodes can tell that the old
// one is out of use. A node that refuses the new one leaves the connection as it was, and is asked again.
func (r *router) watchPassword(last string) {
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-time.After(time.Second):
		}
		password := r.cfg.CurrentPassword()
		r.locked(func() {
			if password != last || r.loginRefused {
				last, r.loginRefused = password, false
				r.logInAgain(password)
			}
		})
	}
}

func (r *router) logInAgain(password string) {
	for _, l := range r.links {
		l.send(dueReply{login: true}, "AUTH", cmp.Or(r.cfg.User, "default"), password)
	}
	for _, f := range slices.Clone(r.feeds.open) { // which take no commands
		if f.answered {
			r.dialFeed(f.addr, r.routes.Question(time.Now(), 0)) // and its answer drops this one
		} else {
			r.feeds.drop(f)
		}
	}
}
