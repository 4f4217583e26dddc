package gateway

import (
	"bytes"
	"slices"
)

// Only a node sees which keys a script or a sweep reaches, and it may grant a user more than this gateway does: it may
// have no passwords, or be reloaded later. So each link tells its node what the gateway grants.

// noteConfinable takes the reply of CLUSTER IDENTITY. A node of v0.4.0 or earlier cannot confine a link.
func (l *link) noteConfinable(identity []byte) {
	l.confinable = bytes.Contains(identity, []byte("\r\nconfines\r\n"))
}

// passesLoginOn reports whether the links log in as the clients have.
func (a *account) passesLoginOn() bool {
	return !a.inNode && a.cfg.LinkPassword == nil && a.password != ""
}

// confine comes before the link asks for the map, and follows each reload.
func (l *link) confine() {
	a := l.account
	if !l.identified || !l.confinable || !a.passesLoginOn() {
		return
	}
	// A user who is gone has no clients, and its link is only waiting for replies.
	if grant := a.cfg.Users().GrantOf(a.user); grant.Rights != 0 {
		l.command(slices.Concat([]string{"BATON", "CONFINE"}, grant.Words())...)
	}
}

func (w *worker) confineLinks() {
	for _, a := range w.accountsInOrder() {
		for _, l := range a.links {
			l.confine()
		}
	}
}
