package simhost

import (
	"io"

	"example.com/baton/internal/platform/host"
)

func (s *socket) CloseWrite() { s.endpoint.peer.expect(0, io.EOF) }

// CloseWrite shuts the sending side of a simulated connection, which can still be read.
func CloseWrite(c host.Conn) { c.(*conn).endpoint.peer.expect(0, io.EOF) }
