package system

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The kernel cuts usualBacklog down to its own limit, which is what package net asks for.
	usualBacklog, stormBacklog = math.MaxUint16, 128
	// stormTime is how long after the last client gave up a storm counts as over.
	stormTime = 10 * time.Second

	// The first bytes of TLS records.
	alertRecord, handshakeRecord = 21, 22
)

var errGaveUp = errors.New("the client hung up before its handshake")

// greeter agrees TLS with one port's clients.
//
// Answering a client's hello takes up to milliseconds of processor time. In a storm of connections, a plain queue grows
// until each client gives up just as it is served, and then their retries keep it that long. Three rules prevent that:
//
//   - Few hellos are answered at once, the newest first, so a client that is answered has the time to finish.
//   - A client that has hung up is not answered.
//   - Once clients hang up, the kernel's queue is kept short, since that one is served oldest first. Those who find it
//     full are not refused: TCP tries again for them.
type greeter struct {
	port    *net.TCPListener
	config  *tls.Config
	timeout time.Duration // for each of the client's two steps
	turns   turns
	calm    *time.Timer // restores the backlog
}

func newGreeter(port *net.TCPListener, config *tls.Config, timeout time.Duration) *greeter {
	g := &greeter{port: port, config: config.Clone(), timeout: timeout}
	g.turns.free = max(1, min(runtime.NumCPU(), runtime.GOMAXPROCS(0))/2) // the rest serve those who are in
	g.calm = time.AfterFunc(math.MaxInt64, func() { g.setBacklog(usualBacklog) })
	g.calm.Stop()
	g.config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (own *tls.Config, err error) {
		t := hello.Conn.(*transport)
		if err = g.awaitTurn(t); err == nil && config.GetConfigForClient != nil {
			own, err = config.GetConfigForClient(hello)
		}
		if t.tap != nil {
			own = t.tap.Watch(cmp.Or(own, config), hello)
		}
		return own, err
	}
	return g
}

// greet agrees TLS, or closes c.
func (g *greeter) greet(ctx context.Context, c *conn) error {
	c.entrant.setListed(false)                       // until its hello is answered
	_ = c.tcp.SetDeadline(time.Now().Add(g.timeout)) // if c is closed, the handshake says so
	return c.secure(ctx, tls.Server, g.config)
}

// awaitTurn runs once the whole hello has come. The turn ends before the answer is sent, so no client can hold it.
func (g *greeter) awaitTurn(t *transport) error {
	g.turns.take()
	t.turn = &g.turns
	if hungUp(t.Conn.(*net.TCPConn)) {
		g.calm.Reset(stormTime)
		g.setBacklog(stormBacklog)
		return errGaveUp
	}
	return t.SetDeadline(time.Now().Add(g.timeout))
}

// setBacklog drops none that wait already. It fails only once the port is closed.
func (g *greeter) setBacklog(n int) {
	_ = withDescriptor(g.port, func(fd int) error { return unix.Listen(fd, n) })
}

// hungUp reports whether a client has followed its hello with an alert, or with the end of the connection.
func hungUp(c *net.TCPConn) bool {
	var next byte
	err := withDescriptor(c, func(fd int) (err error) {
		next, err = peek(fd)
		return err
	})
	return next == alertRecord || err != nil && !errors.Is(err, unix.EAGAIN)
}

// beginsTLS waits for a client's first byte. A silent client is no TLS client, since those speak first.
func (g *greeter) beginsTLS(c *conn) bool {
	_ = c.tcp.SetReadDeadline(time.Now().Add(g.timeout)) // whoever reads next meets any error again
	return c.entrant.awaitByte() == handshakeRecord
}

// peek returns the next byte that has arrived, and leaves it to be read.
func peek(fd int) (byte, error) {
	var b [1]byte
	n, _, err := unix.Recvfrom(fd, b[:], unix.MSG_PEEK)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return b[0], err
}
