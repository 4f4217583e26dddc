package changes

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/baton/client"
)

const (
	enoughFeeds   = 3 // so that the node that fails, and one more, hold nothing up
	longestRefeed = time.Second
)

// A feed is a connection on which a node pushes the map. It carries nothing else, so no push waits
// behind a batch that the consumer has no room for.
type feed struct {
	addr      string
	dialledAt time.Time
	hangUp    context.CancelFunc
	answered  bool
}

// feeds keeps a few nodes pushing the map.
//
// A feed that is frozen or cut off looks like one with no news. So while requests are late or refused, and no push
// explains why, feeds are dialled to further nodes. Each that answers replaces the oldest.
type feeds struct {
	open      []*feed  // oldest first
	addrs     []string // the seeds and the map's, shuffled
	known     map[string]bool
	turn      int
	dialledAt time.Time
	probedAt  time.Time // when the open ones were last dialled again, as a sign of life
	shortAt   time.Time // since when too few have answered, or zero
	// Some request has been late from the first of these to the second, with no long break.
	troubledFrom, troubledAt time.Time
}

func (fs *feeds) add(addr string) {
	if !fs.known[addr] {
		fs.known[addr], fs.addrs = true, append(fs.addrs, addr)
		last, other := len(fs.addrs)-1, rand.IntN(len(fs.addrs))
		fs.addrs[last], fs.addrs[other] = fs.addrs[other], addr
	}
}

// keep replaces the addresses.
func (fs *feeds) keep(pin *client.Pin) {
	fs.addrs = slices.DeleteFunc(fs.addrs, func(addr string) bool { return !pin.Knows(addr) })
	maps.DeleteFunc(fs.known, func(addr string, _ bool) bool { return !pin.Knows(addr) })
	for _, addr := range pin.Addrs() {
		fs.add(addr)
	}
	fs.turn %= max(1, len(fs.addrs))
}

func (fs *feeds) drop(f *feed) {
	f.hangUp()
	fs.open = slices.DeleteFunc(fs.open, func(other *feed) bool { return other == f })
}

func (fs *feeds) answering() []*feed {
	return slices.DeleteFunc(slices.Clone(fs.open), func(f *feed) bool { return !f.answered })
}

// wanted returns how many more feeds to dial. trouble is how long the most recently delayed request has been delayed,
// or 0 if none is.
func (fs *feeds) wanted(now time.Time, trouble time.Duration) int {
	missing := min(enoughFeeds, len(fs.addrs)) - len(fs.answering())
	switch {
	case missing <= 0:
		fs.shortAt = time.Time{}
	case fs.shortAt.IsZero():
		fs.shortAt = now
	}
	due := func(age time.Duration) bool { return now.Sub(fs.dialledAt) >= min(age/4, longestRefeed) }
	switch {
	case missing > 0 && due(now.Sub(fs.shortAt)):
		return missing
	case trouble > 0 && due(max(trouble, fs.troubledFor(now))):
		return 1
	}
	return 0
}

// troubledFor notes that a request is late, and returns for how long one or another has been, up to a limit. In an
// overload some request always has just become late, and dials at the pace for that would add to the load.
func (fs *feeds) troubledFor(now time.Time) time.Duration {
	if now.Sub(fs.troubledAt) > longestRefeed {
		fs.troubledFrom = now
	}
	fs.troubledAt = now
	return min(now.Sub(fs.troubledFrom), longestRefeed)
}

// tendFeeds dials what is wanted for troubles whose ages are in this range.
func (r *router) tendFeeds(now time.Time, youngest, oldest time.Duration) {
	fs := &r.feeds
	for _, f := range slices.Clone(fs.open) {
		if !f.answered && now.Sub(f.dialledAt) > silenceLimit {
			fs.drop(f)
		}
	}
	for range fs.wanted(now, youngest) {
		if !fs.shortAt.IsZero() { // as after a restore, when every node's map seems old
			oldest = max(oldest, now.Sub(fs.shortAt))
		}
		if addr, ok := r.nextFeed(now, youngest > 0); ok {
			r.dialFeed(addr, r.routes.Question(now, oldest))
		}
	}
}

// nextFeed takes the nodes in turn. It prefers those that are not known to be late, so dead
// nodes cost nothing however many they are. In trouble, a node that has answered gets its turn too, since
// all the others may be refusing connections.
func (r *router) nextFeed(now time.Time, again bool) (addr string, ok bool) {
	fs := &r.feeds
	turn, best := fs.turn, 0
	for i := range fs.addrs {
		at := (fs.turn + 1 + i) % len(fs.addrs)
		worth := 2
		if l := r.links[linkKey{addr: fs.addrs[at]}]; l != nil && l.overdue(now) {
			worth = 1
		}
		for _, f := range fs.open {
			if f.addr == fs.addrs[at] && (!again || !f.answered) {
				worth = 0
			}
		}
		if worth > best {
			turn, best = at, worth
		}
	}
	fs.turn = turn
	return fs.addrs[turn], best > 0
}

func (r *router) dialFeed(addr string, q client.Question) {
	ctx, hangUp := context.WithCancel(r.ctx)
	f := &feed{addr: addr, dialledAt: q.At, hangUp: hangUp}
	r.feeds.open, r.feeds.dialledAt = append(r.feeds.open, f), q.At
	r.workers.Go(func() {
		err := r.followMap(ctx, f, q)
		r.locked(func() {
			r.feeds.drop(f)
			r.miss(addr, err)
		})
	})
}

// miss tells the pin that a connection has ended, unless the pin is what refused it.
func (r *router) miss(addr string, cause error) {
	if !errors.As(cause, new(*client.WrongClusterError)) && !errors.Is(cause, client.ErrUndecided) {
		r.pin.Missed(addr)
	}
}

func (r *router) followMap(ctx context.Context, f *feed, q client.Question) error {
	conn, err := r.cfg.dial(ctx, f.addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := r.identify(ctx, conn, f.addr); err != nil {
		return err
	}
	return conn.FollowMap(ctx, q, r.routes.Partitions(), func(n client.News) { r.locked(func() { r.hear(f, n) }) })
}

// hear takes a feed's first answer, or a push.
func (r *router) hear(f *feed, n client.News) {
	fs := &r.feeds
	if r.err != nil || !slices.Contains(fs.open, f) {
		return
	}
	// Feeds repeat each other, so a push that is late is no fault. But a node that starts out behind
	// may be cut off, and one that counts from a version that a restore has undone pushes too little.
	if believed := r.learn(n); !believed && (!f.answered || n.Since > r.routes.Version()) {
		fs.drop(f)
		return
	}
	if f.answered {
		return
	}
	if i := slices.IndexFunc(fs.open, func(other *feed) bool { return other.addr == f.addr && other != f }); i >= 0 {
		fs.drop(fs.open[i])
	}
	if others := fs.answering(); len(others) >= enoughFeeds {
		fs.drop(others[0])
	}
	f.answered = true
}
