package session

import (
	"io"
	"slices"

	"example.com/baton/internal/front/feed"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/scheduler"
)

// sendBytes is how much such a thread sends in one step.
const sendBytes = 256 << 10

// sendElsewhere has another thread go on with a batch for which the socket had no room, and reports whether it does.
func (s *session) sendElsewhere() bool {
	if !s.streams.Used() || s.Busy || s.Closing() || len(s.Held) > 0 || s.Unsent() <= feed.InlineBytes || s.Socket.Full() {
		return false
	}
	buf := s.Out.Buf
	s.Out.Buf = nil
	s.Lend(cap(buf), func(_ *scheduler.Job, out *resp.Writer) { out.Buf = buf })
	return true
}

// Lend has another thread fill a buffer of so many bytes. Unless earlier replies are waiting, that thread also borrows
// the socket, and sends as much as it takes.
func (s *session) Lend(bytes int, fill func(*scheduler.Job, *resp.Writer)) {
	var socket io.Writer
	var from int
	s.output().Settle(max(s.output().Bytes(), bytes))
	s.lent = true
	if len(s.Out.Buf) == 0 {
		socket, from, s.Sent = s.Socket.Lend(), s.Sent, 0
	}
	s.Schedule(s.InClass(s.streams.Class()), func(thread *scheduler.Job, out *resp.Writer) func() {
		if fill(thread, out); socket == nil {
			return func() { s.lent = false }
		}
		n, err := send(thread, socket, out.Buf[from:])
		return func() {
			s.lent, s.Sent, s.largeAt = false, from+n, s.Host.Now()
			s.Socket.Reclaim(s.Unsent() > 0)
			if n > 0 {
				s.WroteAt = s.largeAt
				s.worker.Tally().Sent(n)
			}
			if s.Unsent() == 0 {
				s.DropSent()
			} else if err != nil && !s.Closed() {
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
