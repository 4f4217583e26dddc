package session

import (
	"slices"
	"time"

	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/feed"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

const (
	// sliceBytes is how much of a batch a worker sends in one round.
	sliceBytes = 512 << 10
	// probeTime is how often a full socket is tried.
	probeTime = time.Second
	// pipelineTime is how soon after a request another must run, to count as sent with it.
	pipelineTime = 250 * time.Microsecond
)

// sending is what a session knows of its output, besides the replies themselves.
type sending struct {
	unsentSince host.Instant // when the request of the oldest unsent reply ran, or 0
	lent        bool         // another thread has the output, whose buffer counts against the allowance already
	largeAt     host.Instant
	debt        debt
	popped      int // the bytes of that
	// dataBytes is how much of the output counts towards the memory limit, in data (unread.go).
	dataBytes int
	data      *partition.Env
	// fewestCopies is what WAIT answers from: the fewest copies that hold any of the connection's writes, or 0 if the
	// outcome of one is unknown. The count starts afresh with the first write after a WAIT.
	fewestCopies int
	waited       bool

	beatUnanswered bool // see corksBeatsReply
}

// corked reports whether the replies that are ready should wait for the held ones of the same pipeline, so that all go
// in one write. They never wait for a request that came later, since a client that shares its connection among callers
// always has one in flight.
func (s *session) corked(now host.Instant) bool {
	if !s.Holding() || s.urgent || s.Sendable()-s.Sent >= exec.SmallBytes {
		return false
	}
	return s.Held[s.Head].Since.Sub(s.unsentSince) <= pipelineTime && now < s.unsentSince.Add(conn.CorkTime)
}

// noteUnsent keeps unsentSince. The replies that it finds new are those of the requests that last ran.
func (s *session) noteUnsent() {
	switch {
	case s.Unsent() == 0:
		s.unsentSince = 0
	case s.Holding() && s.Sendable() == s.Sent:
		s.unsentSince = s.Held[s.Head].Since
	case s.unsentSince == 0:
		s.unsentSince = s.Request.Now
	}
}

// insertUnasked puts the pushes and tagged answers before the first held reply.
func (s *session) insertUnasked() {
	if len(s.Out.Buf) == 0 {
		s.Out.Buf, s.unasked = s.unasked, s.Out.Buf
	} else {
		s.Out.Buf = slices.Insert(s.Out.Buf, s.Sendable(), s.unasked...)
		s.Shift(s.Head, len(s.unasked))
	}
	s.unasked, s.urgent = s.unasked[:0], true
}

// probe has a full socket tried again now and then. The kernel tells of room only once a third of its buffer is free, so
// a client that reads slowly would pass for one that has stopped.
func (s *session) probe(now host.Instant) {
	if s.Socket.Full() && !s.lent && now >= max(s.WroteAt, s.probedAt).Add(probeTime) {
		s.probedAt = now
		s.Socket.Reclaim(false) // which forgets that it was full
	}
}

func (s *session) flush(now host.Instant) error {
	if len(s.unasked) > 0 && !s.lent {
		s.insertUnasked()
	}
	s.Audit()
	if len(s.Out.Buf) > exec.SmallBytes {
		s.largeAt = now
	}
	if s.noteUnsent(); !s.Unwritten() {
		s.urgent = false
		return nil
	}
	if s.Sendable()-s.Sent < exec.SmallBytes/2 && s.awaitsPause(now) {
		s.WroteAt = now
		return nil
	}
	if s.corksBeatsReply(now) || s.corked(now) {
		s.WroteAt = now
		s.Task.RunBy(s.unsentSince.Add(conn.CorkTime))
		return nil
	}
	if s.probe(now); s.debt != owesElement && s.sendElsewhere() {
		return nil
	}
	// Sending a whole batch of changes would keep the worker from its other connections for a millisecond.
	end := s.Sendable()
	if s.streams.Used() && len(s.Out.Buf) <= 2*feed.MaxBatchBytes {
		end = min(end, s.Sent+sliceBytes)
	}
	if s.streaming() {
		defer s.streams.BookBatch(s.Host.Now())
	}
	n, err := s.Socket.Write(s.Out.Buf[s.Sent:end])
	if s.Sent += n; n > 0 {
		s.WroteAt = now
		s.worker.Tally().Sent(n)
		s.noteUnsent()
	}
	if s.debt != owesNothing {
		s.Socket.Owe()
	}
	if s.Sent == end && s.Unwritten() {
		s.Task.Post()
	} else if s.Sent > 0 && s.Unsent() <= s.Sent {
		s.DropSent()
	}
	return err
}

// shrink frees the large buffers that are no longer used, and says when to try again.
func (s *session) shrink(now host.Instant) host.Instant {
	if max(cap(s.Out.Buf), cap(s.unasked)) <= exec.SmallBytes || len(s.Out.Buf)+len(s.unasked) > 0 {
		return host.Never
	}
	if due := s.largeAt.Add(time.Second); now < due && !s.outputInTheWay() {
		return due
	}
	s.Out.Buf, s.unasked, s.Held = nil, nil, nil
	return host.Never
}

func (r *sending) wroteTo(copies int) {
	if r.waited {
		r.fewestCopies, r.waited = anyCopies, false
	}
	r.fewestCopies = min(r.fewestCopies, copies)
}

const anyCopies = 1 << 8
