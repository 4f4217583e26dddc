package changes

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	enoughSources = 3           // so that one with an old map holds nothing up
	sourceLife    = time.Second // after which a scout is replaced, or a node that was behind is asked again
)

// scouts finds nodes to ask for the map, and spaces the questions out.
//
// A question goes to a random link that is answering, so it costs one packet each way, and dead nodes
// cost nothing however many they are. If few links are answering, as when all are stuck behind parked
// commands, one more node is dialled every tick, in a random order. Such a link is a scout: it
// carries no requests, and is asked once it has answered a PING.
type scouts struct {
	addrs     []string // of every node ever heard of, shuffled
	known     map[string]bool
	turn      int
	links     map[string]*link
	dialledAt time.Time

	askedAt    time.Time     // of the last question
	answeredAt time.Time     // when the newest question that has an answer was asked
	took       time.Duration // that answer
	waitingAt  time.Time     // of the first question since an answer came, or zero
}

func (ss *scouts) add(addr string) {
	if !ss.known[addr] {
		ss.known[addr], ss.addrs = true, append(ss.addrs, addr)
		last, other := len(ss.addrs)-1, rand.IntN(len(ss.addrs))
		ss.addrs[last], ss.addrs[other] = ss.addrs[other], addr
	}
}

// due reports whether it is time for a question. Slow answers space the questions out, or
// a slow network would fill with copies of the same news, and get slower still.
func (ss *scouts) due(now time.Time, pause time.Duration) bool {
	slowness := ss.took
	if !ss.waitingAt.IsZero() {
		slowness = max(slowness, ss.askedAt.Sub(ss.waitingAt))
	}
	return now.Sub(ss.askedAt) >= max(pause, min(slowness/3, maxPause))-tick/2 // ticks jitter
}

func (ss *scouts) asked(now time.Time) {
	if ss.waitingAt.IsZero() || now.Sub(ss.askedAt) > 2*maxPause { // or that trouble is over
		ss.waitingAt = now
	}
	ss.askedAt = now
}

func (ss *scouts) answered(askedAt, now time.Time) {
	if askedAt.After(ss.answeredAt) {
		ss.answeredAt, ss.took, ss.waitingAt = askedAt, now.Sub(askedAt), time.Time{}
	}
}

// rest hangs up on the scouts that have had their time.
func (ss *scouts) rest(now time.Time) {
	for addr, l := range ss.links {
		if now.Sub(l.dialledAt) > 2*sourceLife && len(l.due) == 0 || l.silence(now) > silenceLimit {
			l.hangUp()
			delete(ss.links, addr)
		}
	}
}

// isSource reports whether a question would get a prompt and useful answer. A READ returns
// as soon as a command is sent behind it.
func (l *link) isSource(now time.Time) bool {
	return !l.closed && !l.overdue(now) && now.Sub(l.behindAt) > sourceLife &&
		!slices.ContainsFunc(l.due, func(d dueReply) bool { return !d.read() })
}

// scout asks a node what has changed, for troubles whose ages are in this range.
func (r *router) scout(now time.Time, youngest, oldest time.Duration) {
	ss := &r.scouts
	var sources []*link
	aging := 0 // scouts that should have successors by the time they go
	for _, l := range r.links {
		if l.isSource(now) {
			sources = append(sources, l)
		}
	}
	for _, l := range ss.links {
		if l.isSource(now) {
			if sources = append(sources, l); now.Sub(l.dialledAt) > sourceLife {
				aging++
			}
		}
	}
	if len(sources)-aging < enoughSources && now.Sub(ss.dialledAt) >= pause(youngest)-tick/2 {
		r.dialScout(now)
	}
	if len(sources) > 0 && ss.due(now, pause(youngest)) {
		ss.asked(now)
		q := r.routes.question(now, oldest)
		sources[rand.IntN(len(sources))].send(dueReply{question: &q}, "CLUSTER", "ACTIVES", decimal(q.since))
	}
}

func (r *router) dialScout(now time.Time) {
	ss := &r.scouts
	for range ss.addrs {
		ss.turn = (ss.turn + 1) % len(ss.addrs)
		if addr := ss.addrs[ss.turn]; ss.links[addr] == nil || ss.links[addr].closed {
			ss.links[addr], ss.dialledAt = r.newLink(addr), now
			ss.links[addr].send(dueReply{}, "PING")
			return
		}
	}
}

// hear takes a node's answer to a question. A node refuses if it is cut off, or has no map.
func (r *router) hear(l *link, n news, refused error) {
	now := time.Now()
	r.scouts.answered(n.at, now)
	if refused != nil || n.version < n.since {
		l.behindAt = now
	}
	if refused == nil && r.learn(n) && len(n.actives) > 0 {
		r.reroute(now)
	}
}

func (r *router) learn(n news) bool {
	for _, addr := range n.actives {
		r.scouts.add(addr)
	}
	return r.routes.learn(n)
}
