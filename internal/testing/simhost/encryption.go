package simhost

import (
	"io"

	"example.com/baton/internal/platform/host"
)

// Exposed implements host.Conn. Nobody listens in on a simulated network, so that is so only where handshakes are to cost.
func (c *conn) Exposed() bool { return c.exposed }

// Encrypt implements host.Conn. It takes the three flights of TLS 1.3 and the time for its keys, and encrypts nothing.
func (c *conn) Encrypt(end host.End) (binding []byte, err error) {
	p, flight := c.endpoint.process, make([]byte, 1)
	c.exposed = false
	for i, sender := range [...]host.End{host.Dialler, host.Acceptor, host.Dialler} {
		if sender != end {
			_, err = io.ReadFull(c, flight)
		} else {
			if port := p.machine.Port; i > 0 && port != nil {
				port.hold(port.PerHandshake, p.world.now)
			}
			_, err = c.Write(flight)
		}
		if err != nil {
			return nil, err
		}
	}
	return flight, nil
}
