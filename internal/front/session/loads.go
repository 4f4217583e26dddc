package session

import (
	"time"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

const (
	// loadLife is for how long a link's report counts in the sum. A busy link has sent its next by then.
	loadLife = 600 * time.Millisecond
	// sumLife keeps a thousand links from having the sum worked out for each report.
	sumLife = 20 * time.Millisecond
)

// loads adds up what the links of all gateways report (once.Load). Any thread may use it.
type loads struct {
	mu       rank.Mutex[rank.Leaf]
	byLink   map[uint64]reportedLoad // by session
	sum      once.Load
	summedAt host.Instant
}

type reportedLoad struct {
	once.Load
	at host.Instant
}

// note takes a link's report, and returns the sum and the number of links.
func (l *loads) note(link uint64, load once.Load, now host.Instant) once.Room {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byLink == nil {
		l.byLink = map[uint64]reportedLoad{}
	}
	l.byLink[link] = reportedLoad{load, now}
	if now.Sub(l.summedAt) >= sumLife {
		l.addUp(now)
	}
	return once.Room{Load: l.sum, Links: len(l.byLink)}
}

// forget is given a link that has closed. Gateways would take it for a busy one, and a few waiting clients for a crowd.
// Its load leaves the sum when that is next worked out.
func (l *loads) forget(link uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.byLink, link)
}

func (l *loads) addUp(now host.Instant) {
	l.sum, l.summedAt = once.Load{}, now
	for link, r := range l.byLink {
		switch age := now.Sub(r.at); {
		case age >= once.LinkMemory:
			delete(l.byLink, link)
		case age < loadLife:
			l.sum.Behind += r.Behind
			l.sum.Rate += r.Rate
			l.sum.Shed += r.Shed
		}
	}
}

func (s *session) onceLoad(args [][]byte) bool {
	load, ok := once.ParseLoad(args[1:])
	if !ok {
		s.Out.Error("ERR that is no report of a link's load")
		return true
	}
	s.hasLoad = true
	room := s.srv.loads.note(s.Client.ID, load, s.Request.Now)
	room.Saving = s.Env.SaveTime()
	s.Out.Simple(room.String())
	return true
}
