package session

import (
	"slices"
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

// replies is a connection's output. Replies are written as their commands run, and sent
// up to the first one whose gate is shut.
type replies struct {
	out        resp.Writer
	sent       int
	replyStart int // of the last offloaded command's reply
	refusedEnd int

	held          []heldReply
	head, stamped int
	wroteAt       host.Instant // when the socket last took something, or had nothing waiting
	largeAt       host.Instant
	// fewestCopies is the fewest that hold any of the writes that WAIT answers for, or 0 if one's
	// outcome is unknown. They start afresh with the first write after a WAIT.
	fewestCopies int
	waited       bool
}

func (r *replies) wroteTo(copies int) {
	if r.waited {
		r.fewestCopies, r.waited = anyCopies, false
	}
	r.fewestCopies = min(r.fewestCopies, copies)
}

const anyCopies = 1 << 8

type heldReply struct {
	partition.Gate
	start, end int
	since      host.Instant
	write      bool // the client meant to write, as opposed to a read that expired a key
	watched    bool
	// What judgeHeld found: it is to be refused whatever its gate says, or it must not be.
	refused, overtaken bool
	// then, if set, is told whether the reply is given as it was written.
	then func(given bool)
}

// changed reports whether the command has an effect if its record is saved.
func (h *heldReply) changed() bool { return h.write && h.Wrote() }

func (r *replies) unsent() int { return len(r.out.Buf) - r.sent }

func (r *replies) holding() bool { return r.head < len(r.held) }

func (r *replies) sendable() int {
	if r.holding() {
		return r.held[r.head].start
	}
	return len(r.out.Buf)
}

// unwritten reports whether the client is what holds the replies up.
func (r *replies) unwritten() bool { return r.sent < r.sendable() }

// hold puts a gate before the reply that runs from start to the end of the output.
func (s *session) hold(g *partition.Gate, start int, write bool) *heldReply {
	s.held = append(s.held, heldReply{Gate: *g, start: start, end: len(s.out.Buf), since: s.request.Now, write: write})
	return &s.held[len(s.held)-1]
}

func (h *heldReply) conclude(given bool) {
	if then := h.then; then != nil {
		h.then = nil
		then(given)
	}
}

// release opens what gates it can. Pass a time read after their commands ran.
func (s *session) release(now host.Instant) {
	for ; s.stamped < len(s.held); s.stamped++ {
		s.held[s.stamped].Stamp(now)
	}
	var reads, writes int
	for fetched := s.head + 1; s.head < len(s.held); s.head++ {
		h := &s.held[s.head]
		if !s.settle(h, now) {
			break
		}
		for ; fetched < min(len(s.held), s.head+partition.GroupSize); fetched++ {
			s.held[fetched].Prefetch()
		}
		if h.write {
			writes++
		} else {
			reads++
		}
		if next := s.head + 1; next == len(s.held) || s.held[next].since != h.since {
			s.worker.observe(now.Sub(h.since), &reads, &writes)
		}
	}
	if s.holding() {
		s.worker.observe(now.Sub(s.held[s.head].since), &reads, &writes)
	}
	if s.head >= len(s.held)-s.head {
		s.held, s.head = slices.Delete(s.held, 0, s.head), 0
		s.stamped = len(s.held)
	}
}

// settled reports whether the outcome of every command so far is known. One that needs that waits
// in the input, and is tried again when the gate that it found shut wakes the session.
func (s *session) settled() bool {
	if s.holding() {
		s.release(s.host.Now())
	}
	return !s.holding()
}

func (w *worker) observe(took time.Duration, reads, writes *int) {
	if *reads > 0 {
		w.reads.ObserveMany(took, *reads)
	}
	if *writes > 0 {
		w.writes.ObserveMany(took, *writes)
	}
	*reads, *writes = 0, 0
}

// settle reports whether a reply may be sent, having replaced it by an error if need be.
func (s *session) settle(h *heldReply, now host.Instant) bool {
	v := h.Poll(s.task, now)
	if v.Outcome == partition.Go && !h.refused {
		if h.Wrote() {
			s.wroteTo(h.Copies())
		}
		h.conclude(true)
		return true
	}
	w := resp.Writer{Proto: s.out.Proto}
	switch {
	case h.refused && h.watched:
		w.NullArray()
	case h.refused:
		s.refuse(&w, s.refused[h.Partition()], h.Slot())
	case s.waits(h, v, now):
		return false
	case h.changed() && v.Outcome != partition.Lost:
		s.worker.unknowns.Add(1)
		s.wroteTo(0)
		w.Error(errUnknown)
	case h.watched:
		s.worker.refusals.Add(1)
		w.NullArray()
	case h.overtaken:
		s.worker.unknowns.Add(1)
		w.Error(errOvertaken)
	default:
		s.startRefusing(h.Partition(), s.refusalFor(v))
		s.refusedEnd = len(s.out.Buf)
		return s.judgeHeld(h.Partition(), now) && s.settle(h, now)
	}
	h.conclude(false)
	s.out.Buf = slices.Replace(s.out.Buf, h.start, h.end, w.Buf...)
	s.shift(s.head+1, len(w.Buf)-(h.end-h.start))
	if h.refused {
		s.refusedEnd = len(s.out.Buf)
	}
	return true
}

// waits reports whether a reply is to wait for its gate any longer.
func (s *session) waits(h *heldReply, v partition.Verdict, now host.Instant) bool {
	deadline := h.since.Add(partition.Deadline)
	if v.Outcome != partition.Wait || now >= deadline {
		return false
	}
	s.task.RunBy(min(v.Until, deadline))
	return true
}

// park reports whether the command may wait any longer.
func (s *session) park(until host.Instant, patience time.Duration) bool {
	if s.parkedAt == 0 {
		s.parkedAt = s.request.Now
	}
	deadline := s.parkedAt.Add(patience)
	s.task.RunBy(min(until, deadline))
	return s.request.Now < deadline
}

func (r *replies) shift(from, by int) {
	for i := from; i < len(r.held); i++ {
		r.held[i].start, r.held[i].end = r.held[i].start+by, r.held[i].end+by
	}
	r.refusedEnd = min(r.refusedEnd+by, len(r.out.Buf))
}

func (s *session) flush(now host.Instant) error {
	if len(s.out.Buf) > smallBytes {
		s.largeAt = now
	}
	if !s.unwritten() {
		return nil
	}
	// A pipeline's replies go in one write, unless that would keep them waiting for long.
	if s.holding() && s.sendable()-s.sent < smallBytes {
		if until := s.held[s.head].since.Add(corkTime); now < until {
			s.wroteAt = now
			s.task.RunBy(until)
			return nil
		}
	}
	if s.sendElsewhere() {
		return nil
	}
	// Sending a whole batch of changes would keep the worker from its other connections for a millisecond.
	end := s.sendable()
	if s.reader != nil && len(s.out.Buf) <= 2*maxBatchBytes {
		end = min(end, s.sent+sliceBytes)
	}
	n, err := s.socket.Write(s.out.Buf[s.sent:end])
	if s.sent += n; n > 0 {
		s.wroteAt = now
	}
	if s.sent == end && s.unwritten() {
		s.task.Post()
	} else if s.sent > 0 && s.unsent() <= s.sent {
		s.dropSent()
	}
	return err
}

func (r *replies) dropSent() {
	r.out.Buf = append(r.out.Buf[:0], r.out.Buf[r.sent:]...)
	r.shift(r.head, -r.sent)
	r.sent = 0
}

// corkTime is how long replies wait for the write behind them in the pipeline.
const corkTime = 10 * time.Millisecond

// shrink frees a large buffer that is no longer used, and says when to try again.
func (r *replies) shrink(now host.Instant) host.Instant {
	if cap(r.out.Buf) <= smallBytes || len(r.out.Buf) > 0 {
		return host.Never
	}
	if due := r.largeAt.Add(time.Second); now < due {
		return due
	}
	r.out.Buf, r.held = nil, nil
	return host.Never
}
