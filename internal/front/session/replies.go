package session

import (
	"slices"
	"time"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

// replies is an executor's output. Replies are written as their commands run, and sent
// up to the first one whose gate is shut.
type replies struct {
	unsentSince host.Instant // when the request of the oldest unsent reply ran, or 0

	out        resp.Writer
	sent       int
	replyStart int // of the last offloaded command's reply
	refusedEnd int

	held          []heldReply
	head, stamped int
	wroteAt       host.Instant // when the socket last took something, or had nothing waiting
	largeAt       host.Instant
	owesWrite     bool // the output has the reply to a write, which cannot be asked for again
	// fewestCopies is what WAIT answers from: the fewest copies that hold any of the connection's writes, or 0 if the
	// outcome of one is unknown. The count starts afresh with the first write after a WAIT.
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
	// What judgeHeld found. A refused reply is replaced by a refusal even if its gate opens. An overtaken one has a
	// later write that may be saved, so it must not get an error that clients retry.
	refused, overtaken bool
	// free says that it has no gate. A track gives each reply a tag and a status, and a session holds such a reply only for its mail.
	free, tagged bool
	status       once.Status
	tag          uint64
	posting      *posting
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
func (x *executor) hold(g *partition.Gate, start int, write bool) *heldReply {
	x.held = append(x.held, heldReply{})
	h := &x.held[len(x.held)-1] // filled in place, which spares a copy
	h.Gate, h.start, h.end, h.since, h.write = *g, start, len(x.out.Buf), x.request.Now, write
	return h
}

func (h *heldReply) conclude(given bool) {
	if then := h.then; then != nil {
		h.then = nil
		then(given)
	}
}

func (r *replies) stamp(now host.Instant) {
	for ; r.stamped < len(r.held); r.stamped++ {
		r.held[r.stamped].Stamp(now)
	}
}

// release opens what gates it can. Pass a time read after their commands ran.
func (x *executor) release(now host.Instant) {
	x.stamp(now)
	var reads, writes int
	for fetched := x.head + 1; x.head < len(x.held); x.head++ {
		h := &x.held[x.head]
		if !x.owner.settle(h, now) {
			break
		}
		for ; fetched < min(len(x.held), x.head+partition.GroupSize); fetched++ {
			if h := &x.held[fetched]; !h.free {
				h.Prefetch()
			}
		}
		if h.write {
			writes++
		} else {
			reads++
		}
		if next := x.head + 1; next == len(x.held) || x.held[next].since != h.since {
			x.worker.observe(now.Sub(h.since), &reads, &writes)
		}
	}
	if x.holding() {
		x.worker.observe(now.Sub(x.held[x.head].since), &reads, &writes)
	}
	if x.head >= len(x.held)-x.head {
		x.held, x.head = slices.Delete(x.held, 0, x.head), 0
		x.stamped = len(x.held)
	}
}

// settled reports whether the outcome of every command so far is known. If not, the gate that is shut will wake the task.
func (x *executor) settled() bool {
	if x.holding() {
		x.release(x.host.Now())
	}
	return !x.holding()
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
	var v partition.Verdict
	if !h.free {
		v = h.Poll(s.task, now)
	}
	if v.Outcome == partition.Go && !h.refused {
		if s.hasMail(h) && !s.settleMail(h, now) {
			return false
		}
		if h.Wrote() {
			s.wroteTo(h.Copies())
			s.owesWrite = s.owesWrite || h.write
		}
		h.conclude(true)
		return true
	}
	w := resp.Writer{Proto: s.out.Proto}
	switch {
	case h.refused && h.watched:
		w.NullArray()
	case h.refused && h.free:
		s.refuseMail(&w, h.posting)
	case h.refused:
		s.refuse(&w, s.refused[h.Partition()], h.Slot())
	case s.waits(h, v, now):
		return false
	case h.changed() && v.Outcome != partition.Lost:
		s.worker.unknowns.Add(1)
		s.wroteTo(0)
		s.keepMail(h)
		w.Error(errUnknown)
	case h.watched:
		s.worker.refusals.Add(1)
		w.NullArray()
	case h.overtaken:
		s.worker.unknowns.Add(1)
		w.Error(errOvertaken)
	default:
		s.startRefusing(h.Partition(), s.refusalFor(v), h.Slot())
		s.refusedEnd = len(s.out.Buf)
		return s.judgeHeld(h.Partition(), now) && s.settle(h, now)
	}
	s.failed = s.failed || w.Buf[0] == '-'
	h.conclude(false)
	s.out.Buf = slices.Replace(s.out.Buf, h.start, h.end, w.Buf...)
	s.shift(s.head+1, len(w.Buf)-(h.end-h.start))
	if h.refused {
		s.refusedEnd = len(s.out.Buf)
	}
	return true
}

// waits reports whether a reply is to wait for its gate any longer.
func (x *executor) waits(h *heldReply, v partition.Verdict, now host.Instant) bool {
	deadline := h.since.Add(partition.Deadline)
	if v.Outcome != partition.Wait || now >= deadline {
		return false
	}
	x.task.RunBy(min(v.Until, deadline))
	return true
}

func (r *replies) shift(from, by int) {
	for i := from; i < len(r.held); i++ {
		r.held[i].start, r.held[i].end = r.held[i].start+by, r.held[i].end+by
	}
	r.refusedEnd = min(r.refusedEnd+by, len(r.out.Buf))
}

// adopt appends a reply that was built elsewhere, without copying it if that can be done.
func (r *replies) adopt(reply []byte) {
	if len(r.out.Buf) == 0 && len(reply) > cap(r.out.Buf) {
		r.out.Buf = reply
	} else {
		r.out.Raw(reply)
	}
}

func (r *replies) dropSent() {
	if r.unsent() > maxUnsentBytes { // too long a copy for a worker, and no command adds to it meanwhile
		return
	}
	r.out.Buf = host.AppendLong(r.out.Buf[:0], r.out.Buf[r.sent:])
	r.shift(r.head, -r.sent)
	r.sent = 0
}
