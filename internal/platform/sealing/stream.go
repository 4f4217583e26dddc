// Package sealing is a server's side of TLS after the handshake, with all its state in memory that can outlive the process.
//
// crypto/tls cannot give a connection's state away. So it only makes the handshake, and this package takes over the records.
//
// A process can be killed between any two instructions. So the state changes by one store, and the kernel's own counts say
// how much of the buffers has come and gone. A record is in that state before any of it is sent. So a successor sends the
// same bytes, and no nonce protects two different records.
package sealing

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"unsafe"

	"example.com/baton/internal/platform/host"
)

// MemoryBytes is what a Stream needs. It touches only as much as its traffic does.
const MemoryBytes = 128 << 10

const (
	// version names the layout of the memory, which a later release may have to read.
	version = 1
	// sealBytes is how much is encrypted for one system call.
	sealBytes = host.SealedBytes
)

// The alerts that are no errors, and the messages that update a key.
const closeNotify, userCanceled = 0, 90

var update, updateAndAsk = []byte{24, 0, 0, 1, 0}, []byte{24, 0, 0, 1, 1}

type state struct {
	suite   uint64
	in, out direction
	// read and written count plaintext. The last so many bytes that were written are in the output's buffer.
	read, written, sealed uint64
	// inAt and outAt are the kernel's counts at the starts of the buffers.
	inAt, outAt uint64
	// The next record is at so many bytes into one half of the input, and so much of its content has been read.
	half, used, taken uint64
	outBytes          uint64
	owesUpdate        bool
}

type memory struct {
	version uint64
	current atomic.Uint64
	states  [2]state
	in      [2][maxRecordBytes]byte // so that the start of a record can move to the front, and still count meanwhile
	out     [sealBytes + 256]byte
}

// Wire carries the records, as a host.Socket does.
type Wire interface {
	Read(p []byte) (n int, more bool, err error)
	Write(p []byte) (int, error)
}

// Stream is one connection. It belongs to one thread.
type Stream struct {
	Wire Wire

	state
	opener, sealer  key
	mem             *memory // nil until it is needed
	filled, flushed int     // of the buffers
	uncounted       int     // plaintext that is sealed, and that Write has yet to report as taken
	ended           error   // of the input
}

// rooms has space for one record's plaintext.
var rooms = sync.Pool{New: func() any { return new([maxRecordBytes]byte) }}

func newStream(from state) *Stream {
	s := &Stream{state: from}
	s.opener, s.sealer = suites[s.suite].keyOf(&s.in), suites[s.suite].keyOf(&s.out)
	return s
}

func (s *Stream) memory() *memory {
	if s.mem == nil {
		s.mem = new(memory)
	}
	return s.mem
}

func (s *Stream) publish() {
	spare := 1 - s.mem.current.Load()
	s.mem.states[spare] = s.state
	s.mem.current.Store(spare)
}

// MoveTo has the stream use MemoryBytes of zeros from now on. It is given the kernel's counts.
func (s *Stream) MoveTo(shared []byte, read, written uint64) {
	s.inAt, s.outAt = read-uint64(s.filled), written-uint64(s.flushed)
	s.use((*memory)(unsafe.Pointer(&shared[:unsafe.Sizeof(memory{})][0])))
}

// Leave has it use that memory no more.
func (s *Stream) Leave() {
	if s.mem != nil {
		s.use(new(memory))
	}
}

func (s *Stream) use(next *memory) {
	if s.mem != nil {
		copy(next.in[s.half][:], s.mem.in[s.half][:s.filled])
		copy(next.out[:], s.mem.out[:s.outBytes])
	}
	s.mem, next.version = next, version
	s.publish()
}

// Resume goes on from the memory of a process that has ended, given the kernel's counts. It keeps none of that memory.
func Resume(shared []byte, read, written uint64) (*Stream, error) {
	left := (*memory)(unsafe.Pointer(&shared[:unsafe.Sizeof(memory{})][0]))
	from := left.states[left.current.Load()%2]
	if _, known := suites[from.suite]; !known || left.version != version || read-from.inAt > maxRecordBytes || written-from.outAt > from.outBytes {
		return nil, errors.New("the state of TLS is of another version, or of another connection")
	}
	s := newStream(from)
	s.mem, s.filled, s.flushed = left, int(read-from.inAt), int(written-from.outAt)
	if s.flushed < int(s.outBytes) { // so that the caller has something to offer, until the kernel has taken the rest
		s.uncounted = int(min(s.sealed, 1))
	}
	s.Leave()
	return s, nil
}

// Counts returns how much plaintext has been read, and taken by Write.
func (s *Stream) Counts() (read, written uint64) { return s.read, s.written - uint64(s.uncounted) }

// Read is that of a host.Socket. What it returns counts as read only once it is in p.
func (s *Stream) Read(p []byte) (n int, more bool, err error) {
	mem, room := s.memory(), rooms.Get().(*[maxRecordBytes]byte)
	defer rooms.Put(room)
	defer s.publish()
	more = true
	for reads := 1 + len(p)/maxContentBytes; n < len(p) && s.ended == nil; {
		switch input := mem.in[s.half][s.used:s.filled]; {
		case recordBytes(input) > maxRecordBytes:
			s.ended = errRecord
		case recordBytes(input) <= len(input):
			n += s.readRecord(p[n:], room[:], input[:recordBytes(input)])
		case !more || reads == 0: // a flood of empty records must not hold the thread
			return n, more, nil
		default:
			more, reads = s.refill(), reads-1
		}
	}
	if n == 0 && s.ended != nil {
		return 0, false, s.ended
	}
	return n, true, nil
}

// refill is for when no whole record is left.
func (s *Stream) refill() (more bool) {
	if rest := s.mem.in[s.half][s.used:s.filled]; s.used > 0 {
		if len(rest) > 0 {
			s.half = 1 - s.half
		}
		s.inAt, s.used, s.filled = s.inAt+s.used, 0, copy(s.mem.in[s.half][:], rest)
		s.publish()
	}
	n, more, err := s.Wire.Read(s.mem.in[s.half][s.filled:])
	if s.filled, s.ended = s.filled+n, err; errors.Is(err, io.EOF) && s.filled > 0 {
		s.ended = io.ErrUnexpectedEOF
	}
	return more
}

// readRecord decrypts it again if p has no room for all, so that no plaintext need be kept.
func (s *Stream) readRecord(p, room, record []byte) (n int) {
	kind, content, err := s.opener.open(room, record)
	switch {
	case err != nil:
		s.ended = err
	case kind == data:
		n = copy(p, content[s.taken:])
		if s.read, s.taken = s.read+uint64(n), s.taken+uint64(n); int(s.taken) == len(content) {
			s.passRecord(record)
		}
	case kind == handshake && (bytes.Equal(content, update) || bytes.Equal(content, updateAndAsk)):
		s.passRecord(record)
		s.owesUpdate = s.owesUpdate || bytes.Equal(content, updateAndAsk)
		s.opener.update()
	case kind != alert || len(content) != 2:
		s.ended = errRecord
	case content[1] == userCanceled:
		s.passRecord(record)
	case content[1] == closeNotify:
		s.ended = io.EOF
	default:
		s.ended = fmt.Errorf("tls: the peer has sent alert %d", content[1])
	}
	return n
}

func (s *Stream) passRecord(record []byte) {
	s.used, s.taken, s.in.records = s.used+uint64(len(record)), 0, s.in.records+1
}

// Write is that of a host.Socket. Plaintext counts as taken only once the kernel has all its records. The caller offers
// the rest again, which is then counted and not sealed twice.
func (s *Stream) Write(p []byte) (n int, err error) {
	for {
		if err := s.flush(); err != nil || s.flushed < int(s.outBytes) {
			return n, err
		}
		counted := min(s.uncounted, len(p)-n)
		if s.uncounted, n = s.uncounted-counted, n+counted; n == len(p) {
			return n, nil
		}
		s.uncounted = min(len(p)-n, sealBytes)
		s.seal(data, p[n:][:s.uncounted])
	}
}

// seal refills the output's buffer, which the kernel must have taken.
func (s *Stream) seal(kind byte, content []byte) {
	out := s.memory().out[:0]
	if s.owesUpdate {
		out, s.owesUpdate = s.sealer.seal(out, handshake, update), false
		s.sealer.update()
	}
	if s.sealed = 0; kind == data {
		s.sealed, s.written = uint64(len(content)), s.written+uint64(len(content))
	}
	for ; len(content) > 0; content = content[min(len(content), maxContentBytes):] {
		out = s.sealer.seal(out, kind, content[:min(len(content), maxContentBytes)])
	}
	s.outAt, s.outBytes, s.flushed = s.outAt+s.outBytes, uint64(len(out)), 0
	s.publish()
}

func (s *Stream) flush() error {
	if s.flushed == int(s.outBytes) {
		return nil
	}
	n, err := s.Wire.Write(s.mem.out[s.flushed:s.outBytes])
	s.flushed += n
	return err
}

// SayGoodbye is a courtesy, sent if it fits.
func (s *Stream) SayGoodbye() {
	if s.flushed == int(s.outBytes) {
		s.seal(alert, []byte{1, closeNotify})
		_ = s.flush()
	}
}

// Close lets go of the memory. Nothing may be read or written afterwards.
func (s *Stream) Close() { s.mem = nil }
