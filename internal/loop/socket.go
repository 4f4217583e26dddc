package loop

import "example.com/baton/internal/host"

const (
	firstReadBytes = 1 << 10
	// keptReadBytes is as far as the input buffer grows for traffic alone. It
	// grows further only to hold one large message, and shrinks afterwards.
	keptReadBytes = 256 << 10
)

// Socket is a connection on a loop, with its input buffer.
type Socket struct {
	socket   host.Socket
	task     *Task
	token    uint32
	readable bool // a read may yield something
	full     bool // a write would take nothing
	filled   bool // the last read filled the buffer
	in       []byte
	taken    int
}

// Attach takes c over, and runs the task whenever c changes.
func (t *Task) Attach(c host.Conn) (*Socket, error) {
	l := t.loop
	if len(l.free) == 0 {
		l.free, l.sockets = append(l.free, uint32(len(l.sockets))), append(l.sockets, nil)
	}
	token := l.free[len(l.free)-1]
	socket, err := l.poller.Attach(c, token)
	if err != nil {
		return nil, err
	}
	s := &Socket{socket: socket, task: t, token: token, readable: true}
	l.free, l.sockets[token] = l.free[:len(l.free)-1], s
	t.Post()
	return s, nil
}

// Fill reads once, which may move Input, and reports whether anything came. If
// more is waiting it posts the task, so that one busy socket starves no other.
func (s *Socket) Fill() (got bool, err error) {
	if !s.readable {
		return false, nil
	}
	s.makeRoom()
	room := s.in[len(s.in):cap(s.in)]
	n, more, err := s.socket.Read(room)
	s.in, s.readable, s.filled = s.in[:len(s.in)+n], more, n == len(room)
	if more && err == nil {
		s.task.Post()
	}
	return n > 0, err
}

func (s *Socket) makeRoom() {
	rest, size := s.Input(), cap(s.in)
	switch {
	case len(rest) == size, s.filled && size < keptReadBytes:
		s.in = append(make([]byte, 0, max(2*size, firstReadBytes)), rest...)
	case s.taken > 0:
		s.in = append(s.in[:0], rest...)
	}
	s.taken = 0
}

// Input is what has been read and not yet taken.
func (s *Socket) Input() []byte { return s.in[s.taken:] }

// Take drops the first n bytes of Input. They stay in place until the next Fill.
func (s *Socket) Take(n int) {
	s.taken += n
	if rest := s.Input(); cap(s.in) > keptReadBytes && len(rest) == 0 {
		s.in, s.taken = nil, 0
	}
}

// InputBytes is the memory that the input buffer holds.
func (s *Socket) InputBytes() int { return cap(s.in) }

// Write takes as much of p as fits. If that is not all, the task runs when there is room.
func (s *Socket) Write(p []byte) (int, error) {
	if s.full || len(p) == 0 {
		return 0, nil
	}
	n, err := s.socket.Write(p)
	s.full = n < len(p)
	return n, err
}

// Close closes the connection.
func (s *Socket) Close() {
	l := s.task.loop
	l.sockets[s.token], l.free = nil, append(l.free, s.token)
	_ = s.socket.Close()
}
