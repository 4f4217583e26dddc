package replication

// Heartbeats have a connection of their own, so they say nothing of a link's: a firewall may forget one flow, and a
// path may drop only large packets. So a link checks itself.
//
//   - A sender that has had no answer for a pulse asks for one. If none comes within its patience, or TCP is
//     stuck, it dials again.
//   - A receiver that is taking bytes, or holding them back, answers at each pulse. So slowness is not silence.
//   - Each connection starts with padding that fills a packet on any network. If a connection is never answered at all,
//     dialling again is no cure: the link is jammed, and the agent reports the peer as out of reach.

import (
	"errors"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

const pulse, leastPatience = 250 * time.Millisecond, 1250 * time.Millisecond

// padding is larger than a jumbo frame. No packet is all zeros, since each has a flag or a message.
var padding [10 << 10]byte

// probe asks for an answer. It is no packet, or the failure detector would take it for a client's wait.
var probe = padding[:1]

var errSilent = errors.New("it does not answer")

// listening is a sender's watch on its connection.
type listening struct {
	padded, answered bool
	since            host.Instant // of the wait for an answer, or 0
	askedAt          host.Instant // when it asked for one, or 0
}

// Jammed reports that a node takes this one's connections, but nothing gets through on them.
func (ls *Links) Jammed(id partmap.NodeID) bool {
	s := ls.sender(id)
	return s != nil && s.jammed.Load()
}

// AnsweredAt is when one of a node's workers last answered this one's link, or 0.
func (ls *Links) AnsweredAt(id partmap.NodeID) host.Instant {
	if s := ls.sender(id); s != nil {
		return host.Instant(s.answeredAt.Load())
	}
	return 0
}

// watch is what a sender knows of its link's health.
type watch struct {
	listening
	jammed     atomic.Bool
	answeredAt atomic.Int64
}

func (w *watch) heard(now host.Instant) {
	w.answeredAt.Store(int64(now))
	if !w.answered {
		w.jammed.Store(false)
	}
	w.listening = listening{padded: true, answered: true}
}

// listen pads a new connection, asks for an answer when one is due, and fails once that is overdue.
func (s *sender) listen(now host.Instant) error {
	patience := max(leastPatience, s.Keeper.Env.FailureTimeout)
	switch {
	case !s.padded:
		s.padded = true
		s.link.Frame(func(out []byte) []byte { return append(out, padding[:]...) })
	case s.askedAt != 0 && now.Sub(s.askedAt) >= patience:
		s.jammed.Store(!s.answered)
		return errSilent
	case s.askedAt != 0 && s.answered && s.link.Stuck():
		return errSilent
	case s.askedAt != 0:
		s.link.Task.RunBy(now.Add(loop.StuckPoll))
	case s.since != 0 && now.Sub(s.since) >= pulse:
		s.askedAt = now
		s.link.Frame(func(out []byte) []byte { return append(out, probe...) })
		s.link.Task.RunBy(now.Add(loop.StuckPoll))
	}
	return nil
}

// await starts the wait for an answer, if something has just been sent or is still owed.
func (s *sender) await(sent bool, now host.Instant) {
	if s.since == 0 && (sent || s.outlet.WaitingSince() != 0) {
		s.since = now
	}
	if s.since != 0 && s.askedAt == 0 {
		s.link.Task.RunBy(s.since.Add(pulse))
	}
}

// answer sends what is due, or a sign of life if the receiver has run for a pulse with nothing to say.
func (r *receiver) answer(now host.Instant) {
	if r.muteSince == 0 {
		r.muteSince = now
	} else if now.Sub(r.muteSince) >= pulse {
		r.inlet.Hurry()
	}
	queued := r.link.Queued()
	if r.link.Frame(r.inlet.Answer); r.link.Queued() > queued {
		r.muteSince = 0
	}
}
