package exec

import (
	"slices"
	"unsafe"

	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/invariant"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/replica/partition"
)

// replies is an executor's output. Replies are written as their commands run, and sent
// up to the first one whose gate is shut.
type replies struct {
	Out        resp.Writer
	Sent       int
	ReplyStart int // of the last offloaded command's reply
	RefusedEnd int // of the last refusal that a client must see before it sends again

	Held          []HeldReply
	Head, Stamped int
	audits        invariant.Pace
}

// HeldReply is the part of the output from Start to End, which waits for a gate.
type HeldReply struct {
	partition.Gate
	Start, End int
	// Popped is about how many bytes it has taken from the keys, or 0 if its command removed nothing.
	Popped   int
	Since    host.Instant
	Write    bool // the client meant to write, as opposed to a read that expired a key
	Watched  bool
	Targeted bool // as its operation was
	// What judgeHeld found. A refused reply is not given even if its gate opens. An overtaken one has a later write that
	// may be saved, so its command must not run again.
	Refused, Overtaken bool
	// Forwarded says that it only keeps the place of another node's reply.
	Forwarded bool
	// Free says that it has no gate, and is held only for its mail.
	Free bool
	// OneWay says that it and the replies before it are known to be of one partition, and to have no letters.
	OneWay       bool
	Posting      *Posting
	Publications pubsub.Publications
	Request      []byte // if a session has kept that, to forward it should the gate fail
	// Then, if set, is told whether the reply is given as it was written.
	Then func(given bool)
}

// Changed reports whether the command has an effect if its record is saved.
func (h *HeldReply) Changed() bool { return h.Write && h.Wrote() }

func (r *replies) Unsent() int { return len(r.Out.Buf) - r.Sent }

func (r *replies) Holding() bool { return r.Head < len(r.Held) }

func (r *replies) Sendable() int {
	if r.Holding() {
		return r.Held[r.Head].Start
	}
	return len(r.Out.Buf)
}

// Unwritten reports whether the client is what holds the replies up.
func (r *replies) Unwritten() bool { return r.Sent < r.Sendable() }

// Hold puts a gate before the reply that runs from start to the end of the output.
func (x *Executor) Hold(g *partition.Gate, start int, write bool) *HeldReply {
	x.Held = append(x.Held, HeldReply{})
	h := &x.Held[len(x.Held)-1] // filled in place, which spares a copy
	h.Gate, h.Start, h.End, h.Since, h.Write = *g, start, len(x.Out.Buf), x.Request.Now, write
	h.Targeted, h.Popped, x.popped = x.Op.Targeted, x.popped, 0
	return h
}

// Conclude tells Then, once.
func (h *HeldReply) Conclude(given bool) {
	if then := h.Then; then != nil {
		h.Then = nil
		then(given)
	}
}

func (r *replies) Stamp(now host.Instant) {
	for ; r.Stamped < len(r.Held); r.Stamped++ {
		r.Held[r.Stamped].Stamp(now)
	}
}

// PrefetchHeld says that Release is about to be called.
func (r *replies) PrefetchHeld() {
	held := r.Held[r.Head:]
	prefetch.Write(unsafe.SliceData(held), min(len(held), partition.GroupSize)*int(unsafe.Sizeof(HeldReply{})))
}

// Release opens what gates it can. Pass a time read after their commands ran.
func (x *Executor) Release(now host.Instant) {
	x.Stamp(now)
	var latencies Latencies
	for fetched := x.Head + 1; x.Head < len(x.Held); x.Head++ {
		h := &x.Held[x.Head]
		if !x.settler.Settle(h, now) {
			break
		}
		for ; fetched < min(len(x.Held), x.Head+partition.GroupSize); fetched++ {
			if h := &x.Held[fetched]; !h.Free {
				h.Prefetch()
			}
		}
		latencies.Add(x.Worker, h.Since, now, h.Write)
	}
	latencies.Flush(x.Worker, now)
	if x.Head >= len(x.Held)-x.Head {
		x.Held, x.Head = slices.Delete(x.Held, 0, x.Head), 0
		x.Stamped = len(x.Held)
	}
}

// Settled reports whether the outcome of every command so far is known. If not, the gate that is shut will wake the task.
func (x *Executor) Settled() bool {
	if x.Holding() {
		x.Release(x.Host.Now())
	}
	return !x.Holding()
}

// Latencies counts the replies that are being given, so that those whose commands ran together are observed together.
type Latencies struct {
	since         host.Instant
	reads, writes int
}

// Add counts a reply whose command ran at since.
func (l *Latencies) Add(w *Worker, since, now host.Instant, write bool) {
	if write {
		l.AddMany(w, since, now, 0, 1)
	} else {
		l.AddMany(w, since, now, 1, 0)
	}
}

// AddMany counts several.
func (l *Latencies) AddMany(w *Worker, since, now host.Instant, reads, writes int) {
	if since != l.since {
		l.Flush(w, now)
		l.since = since
	}
	l.reads += reads
	l.writes += writes
}

// Flush ends a series of Adds.
func (l *Latencies) Flush(w *Worker, now host.Instant) {
	if l.reads > 0 {
		w.Reads.ObserveMany(now.Sub(l.since), l.reads)
	}
	if l.writes > 0 {
		w.Writes.ObserveMany(now.Sub(l.since), l.writes)
	}
	l.reads, l.writes = 0, 0
}

// Waits reports whether a reply is to wait for its gate any longer.
func (x *Executor) Waits(h *HeldReply, v partition.Verdict, now host.Instant) bool {
	return Waits(x.Task, h.Since, v, now)
}

// Waits is the same for a reply that has been held since some time, and is polled by a task.
func Waits(task *loop.Task, since host.Instant, v partition.Verdict, now host.Instant) bool {
	deadline := since.Add(partition.Deadline)
	if v.Outcome != partition.Wait || now >= deadline {
		return false
	}
	task.RunBy(min(v.Until, deadline))
	return true
}

func (r *replies) Shift(from, by int) {
	for i := from; i < len(r.Held); i++ {
		r.Held[i].Start, r.Held[i].End = r.Held[i].Start+by, r.Held[i].End+by
	}
	r.RefusedEnd = min(r.RefusedEnd+by, len(r.Out.Buf))
}

// Adopt appends a reply that was built elsewhere, without copying it if that can be done.
func (r *replies) Adopt(reply []byte) {
	if len(r.Out.Buf) == 0 && len(reply) > cap(r.Out.Buf) {
		r.Out.Buf = reply
	} else {
		r.Out.Raw(reply)
	}
}

func (r *replies) DropSent() {
	if r.Unsent() > MaxUnsentBytes { // too long a copy for a worker, and no command adds to it meanwhile
		return
	}
	r.Out.Buf = host.AppendLong(r.Out.Buf[:0], r.Out.Buf[r.Sent:])
	r.Shift(r.Head, -r.Sent)
	r.Sent = 0
}
