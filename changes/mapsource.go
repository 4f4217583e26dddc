package changes

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/baton/client"
)

const (
	enoughSources = 3           // so that one with an old map holds nothing up
	sourceLife    = time.Second // after which a map source is replaced, or a node that was behind is asked again
)

// mapSources finds nodes to ask for the map, and spaces the questions out.
//
// A question goes to a random link that is answering, so it costs one packet each way, and dead nodes
// cost nothing however many they are. If few links are answering, as when all are stuck behind parked
// commands, one more node is dialled every tick, in a random order. Such a link is a map source: it
// carries no requests, and is asked once it has answered a PING.
type mapSources struct {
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

func (ms *mapSources) add(addr string) {
	if !ms.known[addr] {
		ms.known[addr], ms.addrs = true, append(ms.addrs, addr)
		last, other := len(ms.addrs)-1, rand.IntN(len(ms.addrs))
		ms.addrs[last], ms.addrs[other] = ms.addrs[other], addr
	}
}

// due reports whether it is time for a question. Slow answers space the questions out, or
// a slow network would fill with copies of the same news, and get slower still.
func (ms *mapSources) due(now time.Time, pause time.Duration) bool {
	slowness := ms.took
	if !ms.waitingAt.IsZero() {
		slowness = max(slowness, ms.askedAt.Sub(ms.waitingAt))
	}
	return now.Sub(ms.askedAt) >= max(pause, min(slowness/3, maxPause))-tick/2 // ticks jitter
}

func (ms *mapSources) asked(now time.Time) {
	if ms.waitingAt.IsZero() || now.Sub(ms.askedAt) > 2*maxPause { // or that trouble is over
		ms.waitingAt = now
	}
	ms.askedAt = now
}

func (ms *mapSources) answered(askedAt, now time.Time) {
	if askedAt.After(ms.answeredAt) {
		ms.answeredAt, ms.took, ms.waitingAt = askedAt, now.Sub(askedAt), time.Time{}
	}
}

// rest hangs up on the sources that have had their time.
func (ms *mapSources) rest(now time.Time) {
	for addr, l := range ms.links {
		if now.Sub(l.dialledAt) > 2*sourceLife && len(l.due) == 0 || l.silence(now) > silenceLimit {
			l.hangUp()
			delete(ms.links, addr)
		}
	}
}

// isSource reports whether a question would get a prompt and useful answer. A READ returns
// as soon as a command is sent behind it.
func (l *link) isSource(now time.Time) bool {
	return !l.closed && !l.overdue(now) && now.Sub(l.behindAt) > sourceLife &&
		!slices.ContainsFunc(l.due, func(d dueReply) bool { return !d.read() })
}

// askForMap asks a node what has changed, for troubles whose ages are in this range.
func (r *router) askForMap(now time.Time, youngest, oldest time.Duration) {
	ms := &r.mapSources
	var sources []*link
	aging := 0 // sources that should have successors by the time they go
	for _, l := range r.links {
		if l.isSource(now) {
			sources = append(sources, l)
		}
	}
	for _, l := range ms.links {
		if l.isSource(now) {
			if sources = append(sources, l); now.Sub(l.dialledAt) > sourceLife {
				aging++
			}
		}
	}
	if len(sources)-aging < enoughSources && now.Sub(ms.dialledAt) >= pause(youngest)-tick/2 {
		r.dialSource(now)
	}
	if len(sources) > 0 && ms.due(now, pause(youngest)) {
		ms.asked(now)
		q := r.routes.Question(now, oldest)
		sources[rand.IntN(len(sources))].send(dueReply{question: &q}, q.Command()...)
	}
}

func (r *router) dialSource(now time.Time) {
	ms := &r.mapSources
	for range ms.addrs {
		ms.turn = (ms.turn + 1) % len(ms.addrs)
		if addr := ms.addrs[ms.turn]; ms.links[addr] == nil || ms.links[addr].closed {
			ms.links[addr], ms.dialledAt = r.newLink(addr), now
			ms.links[addr].send(dueReply{}, "PING")
			return
		}
	}
}

// hear takes a node's answer to a question. A node refuses if it is cut off, or has no map.
func (r *router) hear(l *link, n client.News, refused error) {
	now := time.Now()
	r.mapSources.answered(n.At, now)
	if refused != nil || n.Version < n.Since {
		l.behindAt = now
	}
	if refused == nil && r.learn(n) && len(n.Actives) > 0 {
		r.reroute(now)
	}
}

func (r *router) learn(n client.News) bool {
	for _, addr := range n.Actives {
		r.mapSources.add(addr)
	}
	return r.routes.Learn(n)
}
