package session

import (
	"io"
	"slices"
	"sync"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/poison"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/storage/history"
)

// A consumer that is behind is served by one of the scheduler's threads, which builds its batch and also sends it.
// Sending costs a quarter as much as building, which is more than a worker at peak can spare.

// sendBytes is how much such a thread sends in one step.
const sendBytes = 256 << 10

var scratches = sync.Pool{New: func() any { return new([history.PieceBytes]byte) }}

// backfill has another thread finish a batch that the worker has begun.
func (s *session) backfill(begun *batch, limit int) {
	r, rest, room := s.reader, batch{claim: begun.claim, limit: limit, events: begun.events, recentMs: begun.recentMs}, limit+limit/8
	buf := s.out.Buf // reuse the last batch's buffer, unless other replies wait in it
	if s.out.Buf = nil; begun.start > 0 {
		s.out.Buf, buf = buf[:begun.start], slices.Clone(buf[begun.start:])
	}
	s.lend(max(cap(buf), room), func(thread *scheduler.Job, out *resp.Writer) {
		scratch := scratches.Get().(*[history.PieceBytes]byte)
		defer r.place.leave()
		defer scratches.Put(scratch)
		defer poison.Fill(scratch[:])
		out.Buf, rest.out, rest.scratch = slices.Grow(buf, max(0, room-len(buf))), out, scratch[:]
		rest.disk.Disk, rest.thread = r.disk, thread
		defer rest.disk.End()
		if !r.place.wanted() { // prefetching is a job too, which would hold up every batch behind it
			r.prefetch(s.Scheduler)
		}
		r.gather(&rest, true)
		out.InsertArray(0, rest.events)
		rest.step()
		r.backfills = rest.old
	})
}

// sendElsewhere has another thread go on with a batch for which the socket had no room, and reports whether it does.
func (s *session) sendElsewhere() bool {
	if s.reader == nil || s.busy || s.closing || len(s.held) > 0 || s.unsent() <= inlineBytes || s.socket.Full() {
		return false
	}
	buf := s.out.Buf
	s.out.Buf = nil
	s.lend(cap(buf), func(_ *scheduler.Job, out *resp.Writer) { out.Buf = buf })
	return true
}

// lend has another thread fill a buffer of so many bytes. Unless earlier replies are waiting, that thread also borrows
// the socket, and sends as much as it takes.
func (s *session) lend(bytes int, fill func(*scheduler.Job, *resp.Writer)) {
	r := s.reader
	var socket io.Writer
	var from int
	r.claim.Settle(max(r.claim.Bytes(), bytes))
	if r.lentBytes = bytes; len(s.out.Buf) == 0 {
		socket, from, s.sent = s.socket.Lend(), s.sent, 0
	}
	s.schedule(s.in(r.class()), func(thread *scheduler.Job, out *resp.Writer) func() {
		if fill(thread, out); socket == nil {
			return func() { r.lentBytes = 0 }
		}
		n, err := send(thread, socket, out.Buf[from:])
		return func() {
			r.lentBytes, s.sent, s.largeAt = 0, from+n, s.host.Now()
			s.socket.Reclaim(s.unsent() > 0)
			if n > 0 {
				s.wroteAt = s.largeAt
				s.worker.tally.Sent(n)
			}
			if s.unsent() == 0 {
				s.dropSent()
			} else if err != nil && !s.closed {
				s.close()
			}
		}
	})
}

// send writes until the socket is full.
func send(thread *scheduler.Job, socket io.Writer, p []byte) (sent int, err error) {
	for slice := range slices.Chunk(p, sendBytes) {
		thread.Step(0)
		n, err := socket.Write(slice)
		if sent += n; n < len(slice) || err != nil {
			return sent, err
		}
	}
	return sent, nil
}
