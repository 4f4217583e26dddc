// Package trail keeps what a gateway's connections are in the middle of, in memory that outlives the process.
//
// A process can be killed between any two instructions, and most often is as a system call returns. So a trail is never
// half changed: each record counts only once one word has been stored. And the kernel's own counts of a connection's
// bytes, not the trail, say how far it has been read and written.
//
// A trail starts at a mark, which is a place between two commands before which every reply has been written. It has the
// input from there on, and a log of the numbers and replies that those commands have had. A command is known by where in
// the input it starts.
package trail

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"

	"example.com/baton/internal/platform/host"
)

const (
	// maxRingBytes bounds the input of a connection's unanswered commands, and also their log. A ring starts small, since
	// a busy connection goes round all of it, at the cost of page faults and cache misses.
	firstLogBytes, firstInputBytes, maxRingBytes = 4 << 10, 16 << 10, 256 << 10
	maxStateBytes                                = 3<<10 - 8
)

// Mark is a place in a connection's input and output, and in its log.
type Mark struct{ Input, Output, Log uint64 }

// start is a Mark, with the rings that hold what follows it.
type start struct {
	Mark
	input, log ring
}

// slot is one connection's part of the memory.
type slot struct {
	current      atomic.Uint64 // 0 if the trail is broken, and else 1 more than an index into starts
	logEnd       atomic.Uint64
	starts       [2]start
	stateBytes   uint64
	state        [maxStateBytes]byte
	waitsSinceMs atomic.Int64 // an earlier release has the end of its state here, which is all but always 0
	log, input   area
}

// ring says where in an area each place is. Its size is a power of two.
type ring struct{ base, size uint64 }

// area has separate room for a ring of each size, so that one can be copied to a larger while it still counts.
type area [2 * maxRingBytes]byte

// cut returns a ring's memory from a place on, and the whole of it.
func (a *area) cut(r ring, at uint64) (rest, whole []byte) {
	whole = a[r.size : 2*r.size]
	return whole[(at-r.base)&(r.size-1):], whole
}

func (a *area) put(r ring, at uint64, b []byte) {
	rest, whole := a.cut(r, at)
	if n := copy(rest, b); n < len(b) {
		copy(whole, b[n:])
	}
}

func (a *area) get(r ring, from, to uint64) []byte {
	rest, whole := a.cut(r, from)
	n := min(uint64(len(rest)), to-from)
	return slices.Concat(rest[:n], whole[:to-from-n])
}

// enlarge copies a part of a ring to one that has room for so many bytes.
func (a *area) enlarge(r ring, from, to, bytes uint64) ring {
	larger := ring{from, 1 << bits.Len64(bytes-1)}
	a.put(larger, from, a.get(r, from, to))
	return larger
}

// Number is what a write is sent under. Number is 0 if it has given its number up.
type Number struct {
	Partition, ID, Number, Floor uint64
	Across                       bool // it is sent with ONCE.ACROSS
}

// acrossBit is set in the log's word for the partition of such a write.
const acrossBit = 1 << 32

// A record of the log is its command, the length of its reply or else numbered, and that reply or a Number.
const (
	headBytes, numberBytes = 12, 32
	numbered               = 1 << 31
)

// Trail stands between a connection and its gateway. It belongs to one thread, and is broken until Begin.
type Trail struct {
	host.Socket
	Slot int

	memory        *Memory
	shared        *slot
	whole         bool
	start         start
	read, written uint64
	logEnd        uint64
	repeated      uint64 // bytes to come that the client has had already
}

// Whole reports whether a successor could go on from here. It accepts nil.
func (t *Trail) Whole() bool { return t != nil && t.whole }

// Break is for when the connection does what the trail cannot tell of. A crash then closes it. It accepts nil.
func (t *Trail) Break() {
	if t.Whole() {
		t.whole = false
		t.shared.current.Store(0)
	}
}

// Begin makes a broken trail whole, if it fits. Every command that has begun must have had its reply written.
func (t *Trail) Begin(state, unstarted []byte) {
	if len(state) > maxStateBytes || len(unstarted) >= maxRingBytes || t.repeated > 0 {
		return
	}
	at := t.Mark(len(unstarted))
	t.shared.stateBytes = uint64(copy(t.shared.state[:], state))
	input := ring{at.Input, max(firstInputBytes, uint64(1)<<bits.Len(uint(len(unstarted))))}
	t.shared.input.put(input, at.Input, unstarted)
	t.shared.logEnd.Store(at.Log)
	t.whole = true
	t.publish(start{at, input, ring{at.Log, firstLogBytes}})
}

// Mark returns the place of the next command, given how much has been read from there on. Its Output is only right once
// the commands before it are answered.
func (t *Trail) Mark(unstarted int) Mark {
	return Mark{t.read - uint64(unstarted), t.written, t.logEnd}
}

// Advance drops the commands before a mark. Their replies, and no others, must have been written.
func (t *Trail) Advance(to Mark) { t.AdvanceBehind(to, 0) }

// AdvanceBehind is Advance when so many bytes of later replies have been written too.
func (t *Trail) AdvanceBehind(to Mark, written int) {
	if to.Output = t.written - uint64(written); to == t.start.Mark {
		return
	}
	next := start{to, t.start.input, t.start.log}
	if to.Input == t.read {
		next.input.base, next.log.base = to.Input, to.Log
	}
	t.publish(next)
}

// Waits notes the time of day at which the timeout of the oldest unanswered command began, or 0 if there is none.
func (t *Trail) Waits(sinceMs int64) { t.shared.waitsSinceMs.Store(sinceMs) }

func (t *Trail) publish(s start) {
	spare := t.shared.current.Load() % 2
	t.start, t.shared.starts[spare] = s, s
	t.shared.current.Store(spare + 1)
}

// Read has the kernel put the input straight into the trail.
func (t *Trail) Read(p []byte) (n int, more bool, err error) {
	switch held, next := t.read-t.start.Input, t.start; {
	case !t.whole || held < next.input.size:
	case held == maxRingBytes:
		t.Break()
	default:
		next.input = t.shared.input.enlarge(next.input, next.Input, t.read, held+1)
		t.publish(next)
	}
	if t.whole {
		free, _ := t.shared.input.cut(t.start.input, t.read)
		room := t.start.input.size - (t.read - t.start.Input)
		n, more, err = t.Socket.Read(free[:min(len(free), len(p), int(room))])
		copy(p, free[:n])
	} else {
		n, more, err = t.Socket.Read(p)
	}
	t.read += uint64(n)
	return n, more, err
}

// Repeat says that the client has had the next so many bytes from a predecessor.
func (t *Trail) Repeat(bytes uint64) { t.repeated = bytes }

// Repeats reports whether some of those are still to come.
func (t *Trail) Repeats() bool { return t.repeated > 0 }

func (t *Trail) Write(p []byte) (int, error) {
	had := int(min(t.repeated, uint64(len(p))))
	n, err := t.Socket.Write(p[had:])
	t.repeated, t.written = t.repeated-uint64(had), t.written+uint64(n)
	return had + n, err
}

// Replied logs a command's reply, before any of it is written, and before its node is let forget it.
func (t *Trail) Replied(command uint64, reply []byte) { t.log(command, uint32(len(reply)), reply) }

// Numbered logs a command's number, before it is sent.
func (t *Trail) Numbered(command uint64, n Number) {
	var body [numberBytes]byte
	if n.Across {
		n.Partition |= acrossBit
	}
	for i, word := range [...]uint64{n.Partition, n.ID, n.Number, n.Floor} {
		binary.LittleEndian.PutUint64(body[8*i:], word)
	}
	t.log(command, numbered, body[:])
}

func (t *Trail) log(command uint64, kind uint32, body []byte) {
	end := t.logEnd + headBytes + uint64(len(body))
	switch held := end - t.start.Log; {
	case held > maxRingBytes:
		t.Break()
		return
	case held > t.start.log.size:
		next := t.start
		next.log = t.shared.log.enlarge(next.log, next.Log, t.logEnd, held)
		t.publish(next)
	}
	var head [headBytes]byte
	binary.LittleEndian.PutUint64(head[:], command)
	binary.LittleEndian.PutUint32(head[8:], kind)
	t.shared.log.put(t.start.log, t.logEnd, head[:])
	t.shared.log.put(t.start.log, t.logEnd+headBytes, body)
	t.logEnd = end
	t.shared.logEnd.Store(end)
}

// Remains is the trail of a gateway that has crashed. Its commands are known by where in Input they start.
type Remains struct {
	State, Input []byte
	Replies      map[uint64][]byte
	Unanswered   map[uint64]Number // those that may have run
	Written      uint64            // how much of their replies the client has been sent
	WaitsSinceMs int64             // see Trail.Waits
}

// remains returns nil if the trail is broken.
func (s *slot) remains(read, written uint64) *Remains {
	current := s.current.Load()
	if current == 0 {
		return nil
	}
	from := s.starts[current-1]
	if read-from.Input > from.input.size || written < from.Output || s.stateBytes > maxStateBytes {
		return nil
	}
	r := &Remains{
		State: slices.Clone(s.state[:s.stateBytes]), Input: s.input.get(from.input, from.Input, read),
		Replies: map[uint64][]byte{}, Unanswered: map[uint64]Number{}, Written: written - from.Output,
		WaitsSinceMs: s.waitsSinceMs.Load(),
	}
	word := binary.LittleEndian.Uint64
	for log := s.log.get(from.log, from.Log, s.logEnd.Load()); len(log) > 0; {
		command, kind, body := word(log)-from.Input, binary.LittleEndian.Uint32(log[8:]), log[headBytes:]
		bytes := int(kind)
		if kind == numbered {
			bytes = numberBytes
		}
		switch delete(r.Unanswered, command); {
		case word(log) < from.Input:
		case kind != numbered:
			r.Replies[command] = body[:bytes]
		case word(body[16:]) != 0:
			r.Unanswered[command] = Number{word(body) &^ acrossBit, word(body[8:]), word(body[16:]), word(body[24:]), word(body)&acrossBit != 0}
		}
		log = body[bytes:]
	}
	return r
}
