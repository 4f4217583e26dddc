package system

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/poison"
	"example.com/baton/internal/platform/sealing"
)

const (
	// sealBytes is how much plaintext is encrypted for one system call.
	sealBytes = host.SealedBytes
	// maxBacklogBytes stops a peer that asks for key updates and never reads the answers.
	maxBacklogBytes = 4 * sealBytes
)

var (
	// errWouldBlock is a temporary net.Error, after which crypto/tls can resume a read.
	errWouldBlock error = syscall.EAGAIN
	errBacklog          = errors.New("tls: the peer does not read what it asks for")
)

// ciphertexts is scratch space that all TLS sockets share.
var ciphertexts = sync.Pool{New: func() any { return new([]byte) }}

// tlsSocket is a connection with TLS.
//
// crypto/tls cannot resume a write, so the transport takes all ciphertext and
// keeps what the kernel refuses. Write does not count the plaintext behind that
// backlog as taken. The caller therefore offers it again at the next event, when
// it is counted without being encrypted twice. So, as without TLS, whatever Write
// has taken is with the kernel, and survives Close.
type tlsSocket struct {
	stream    *tls.Conn
	transport *transport
	sealed    int // bytes that are encrypted but not yet counted as taken

	closing sync.Mutex // keeps the goodbye out of another thread's Write
}

func (s *tlsSocket) Read(p []byte) (int, bool, error) {
	if s.transport.socket.fd < 0 {
		return 0, false, net.ErrClosed
	}
	s.transport.drained = false
	total := 0
	for total < len(p) {
		n, err := s.stream.Read(p[total:])
		total += n
		switch {
		case err == nil:
		case errors.Is(err, errWouldBlock):
			return total, false, nil
		case total > 0:
			return total, true, nil // crypto/tls repeats the error
		default:
			return 0, false, err
		}
	}
	return total, true, nil
}

func (s *tlsSocket) Write(p []byte) (int, error) {
	s.closing.Lock()
	defer s.closing.Unlock()
	t, total := s.transport, 0
	for {
		if err := t.flush(); err != nil || len(t.backlog) > 0 {
			return total, err
		}
		n := min(s.sealed, len(p)-total)
		s.sealed -= n
		if total += n; total == len(p) {
			return total, nil
		}
		s.sealed = min(len(p)-total, sealBytes)
		if err := s.seal(p[total:][:s.sealed]); err != nil || len(t.backlog) > 0 {
			return total, err
		}
	}
}

// seal encrypts and sends p. Only ciphertext that the kernel refuses takes memory of the socket's own.
func (s *tlsSocket) seal(p []byte) error {
	t := s.transport
	scratch := ciphertexts.Get().(*[]byte)
	defer ciphertexts.Put(scratch)
	t.backlog = (*scratch)[:0]
	_, err := s.stream.Write(p)
	*scratch = t.backlog
	if err == nil {
		err = t.flush()
	}
	t.backlog = append([]byte(nil), t.backlog...)
	poison.Fill(*scratch)
	return err
}

func (s *tlsSocket) Undelivered() int { return s.transport.socket.Undelivered() }

func (s *tlsSocket) Hush(hushed bool) { s.transport.socket.Hush(hushed) }

func (s *tlsSocket) Origin() uint8 { return s.transport.socket.Origin() }

func (s *tlsSocket) Stuck() bool { return s.transport.socket.Stuck() }

func (s *tlsSocket) Silence() time.Duration { return s.transport.socket.Silence() }

// sayGoodbye is a courtesy, sent if it fits.
func (s *tlsSocket) sayGoodbye() {
	_ = s.stream.CloseWrite()
	_ = s.transport.flush()
}

func (s *tlsSocket) CloseWrite() {
	s.sayGoodbye()
	s.transport.socket.CloseWrite()
}

func (s *tlsSocket) Close() error {
	s.closing.Lock()
	defer s.closing.Unlock()
	s.sayGoodbye()
	return s.transport.socket.Close()
}

// transport carries ciphertext: over a blocking connection at first, and over a socket once attached.
type transport struct {
	net.Conn
	socket  *socket
	drained bool         // the kernel had no more during this tlsSocket.Read
	backlog []byte       // not yet with the kernel
	turn    *turns       // of which its handshake holds one, or nil
	entrant *entrant     // during a listener's handshake
	tap     *sealing.Tap // until it is attached, if its port is Lasting
	early   []byte       // what the tap had not passed on by then
}

func (t *transport) endTurn() {
	if t.turn != nil {
		t.turn.give()
		t.turn = nil
	}
}

func (t *transport) Read(p []byte) (int, error) {
	switch {
	case t.tap != nil:
		return t.tap.Read(p)
	case t.socket == nil:
		return blockingInput{t}.Read(p)
	case len(t.early) > 0:
		n := copy(p, t.early)
		t.early = t.early[n:]
		return n, nil
	case t.drained:
		return 0, errWouldBlock
	}
	n, more, err := t.socket.Read(p)
	t.drained = !more
	if n == 0 && err == nil {
		err = errWouldBlock
	}
	return n, err
}

// blockingInput is that of a transport before it is attached.
type blockingInput struct{ *transport }

func (t blockingInput) Read(p []byte) (int, error) {
	if t.entrant != nil {
		t.entrant.awaitByte()
	}
	return t.Conn.Read(p)
}

func (t *transport) Write(p []byte) (int, error) {
	if t.tap != nil {
		t.tap.NoteOutput(p)
	}
	if t.socket == nil {
		t.endTurn()
		t.entrant.setListed(true)
		return t.Conn.Write(p)
	}
	if len(t.backlog) > maxBacklogBytes {
		return 0, errBacklog
	}
	t.backlog = append(t.backlog, p...)
	return len(p), nil
}

func (t *transport) flush() error {
	n, err := t.socket.Write(t.backlog)
	if t.backlog = t.backlog[n:]; len(t.backlog) == 0 {
		t.backlog = nil
	}
	return err
}
