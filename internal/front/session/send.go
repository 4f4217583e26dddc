package session

import (
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	// corkTime is how long replies wait for a write behind them in the same pipeline.
	corkTime = 10 * time.Millisecond
	// probeTime is how often a full socket is tried.
	probeTime = time.Second
	// pipelineTime is how soon after a request another must run, to count as sent with it.
	pipelineTime = 250 * time.Microsecond
)

// corked reports whether the replies that are ready should wait for the held ones of the same pipeline, so that all go
// in one write. They never wait for a request that came later, since a client that shares its connection among callers
// always has one in flight.
func (s *session) corked(now host.Instant) bool {
	if !s.holding() || s.urgent || s.sendable()-s.sent >= smallBytes {
		return false
	}
	return s.held[s.head].since.Sub(s.unsentSince) <= pipelineTime && now < s.unsentSince.Add(corkTime)
}

// noteUnsent keeps unsentSince. The replies that it finds new are those of the requests that last ran.
func (s *session) noteUnsent() {
	switch {
	case s.unsent() == 0:
		s.unsentSince = 0
	case s.holding() && s.sendable() == s.sent:
		s.unsentSince = s.held[s.head].since
	case s.unsentSince == 0:
		s.unsentSince = s.request.Now
	}
}

// lent reports whether another thread has the output.
func (s *session) lent() bool { return s.reader != nil && s.reader.lentBytes > 0 }

// insertUnasked puts the pushes and tagged answers before the first held reply.
func (s *session) insertUnasked() {
	if len(s.out.Buf) == 0 {
		s.out.Buf, s.unasked = s.unasked, s.out.Buf
	} else {
		s.out.Buf = slices.Insert(s.out.Buf, s.sendable(), s.unasked...)
		s.shift(s.head, len(s.unasked))
	}
	s.unasked, s.urgent = s.unasked[:0], true
}

// probe has a full socket tried again now and then. The kernel tells of room only once a third of its buffer is free, so
// a client that reads slowly would pass for one that has stopped.
func (s *session) probe(now host.Instant) {
	if s.socket.Full() && !s.lent() && now >= max(s.wroteAt, s.probedAt).Add(probeTime) {
		s.probedAt = now
		s.socket.Reclaim(false) // which forgets that it was full
	}
}

func (s *session) flush(now host.Instant) error {
	if len(s.unasked) > 0 && !s.lent() {
		s.insertUnasked()
	}
	if len(s.out.Buf) > smallBytes {
		s.largeAt = now
	}
	if s.noteUnsent(); !s.unwritten() {
		s.urgent = false
		return nil
	}
	if s.corked(now) {
		s.wroteAt = now
		s.task.RunBy(s.unsentSince.Add(corkTime))
		return nil
	}
	if s.probe(now); s.sendElsewhere() {
		return nil
	}
	// Sending a whole batch of changes would keep the worker from its other connections for a millisecond.
	end := s.sendable()
	if s.reader != nil && len(s.out.Buf) <= 2*maxBatchBytes {
		end = min(end, s.sent+sliceBytes)
	}
	if s.streaming() {
		defer s.bookBatch(s.host.Now())
	}
	n, err := s.socket.Write(s.out.Buf[s.sent:end])
	if s.sent += n; n > 0 {
		s.wroteAt = now
		s.worker.tally.Sent(n)
		s.noteUnsent()
	}
	if s.owesWrite {
		s.socket.Owe()
	}
	if s.sent == end && s.unwritten() {
		s.task.Post()
	} else if s.sent > 0 && s.unsent() <= s.sent {
		s.dropSent()
	}
	return err
}

// shrink frees the large buffers that are no longer used, and says when to try again.
func (s *session) shrink(now host.Instant) host.Instant {
	if max(cap(s.out.Buf), cap(s.unasked)) <= smallBytes || len(s.out.Buf)+len(s.unasked) > 0 {
		return host.Never
	}
	if due := s.largeAt.Add(time.Second); now < due && !s.outputInTheWay() {
		return due
	}
	s.out.Buf, s.unasked, s.held = nil, nil, nil
	return host.Never
}
