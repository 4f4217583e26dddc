package system

import (
	"net"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/sealing"
)

// sealedSocket is a connection with TLS whose state can outlive the process. Only its owner may write to it.
type sealedSocket struct {
	*socket
	stream *sealing.Stream
	shut   bool
}

// StreamOf returns a connection's state of TLS, if that can outlive the process, or else nil.
func StreamOf(s host.Socket) *sealing.Stream {
	if sealed, is := s.(*sealedSocket); is {
		return sealed.stream
	}
	return nil
}

func (s *sealedSocket) Read(p []byte) (int, bool, error) {
	if s.fd < 0 {
		return 0, false, net.ErrClosed
	}
	return s.stream.Read(p)
}

func (s *sealedSocket) Write(p []byte) (int, error) {
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	return s.stream.Write(p)
}

func (s *sealedSocket) sayGoodbye() {
	if !s.shut {
		s.shut = true
		s.stream.SayGoodbye()
	}
}

func (s *sealedSocket) CloseWrite() {
	s.sayGoodbye()
	s.socket.CloseWrite()
}

func (s *sealedSocket) Close() error {
	s.sayGoodbye()
	s.stream.Close()
	return s.socket.Close()
}
