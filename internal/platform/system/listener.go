package system

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

const (
	handshakeTimeout = 5 * time.Second
	acceptPause      = 20 * time.Millisecond
)

// Listener is a host.Listener on a TCP port.
type Listener struct {
	tcp      net.Listener
	greeter  *greeter  // nil without TLS
	arrivals *arrivals // nil unless they are counted
	given    bool      // Accept has returned one, which counts until its next call
	entrant  *entrant  // of that one, or nil
	ready    chan *conn
	open     context.Context
	stop     context.CancelFunc

	handshakes chan struct{} // has an element for each that is under way
	undecided  atomic.Int64  // the connections that may do without TLS, and have neither a handshake nor been delivered
	stalled    atomic.Bool   // it is waiting for those
	entrants   entrants
	entered    atomic.Int64 // counts all that there have been
}

var _ host.Listener = (*Listener)(nil)

// Listen listens on addr, with TLS unless cfg is nil. Beyond MaxStrangers handshakes, clients wait in the kernel's backlog.
func Listen(addr string, cfg *tls.Config) (*Listener, error) {
	return Port{TLS: cfg}.Listen(addr)
}

// Port says what kinds of connection a listener takes.
type Port struct {
	TLS *tls.Config // nil for none
	// Plaintext lets clients do without the port's TLS.
	Plaintext bool
	// Lasting lets the state of TLS outlive the process. Its connections must be attached before they are read.
	Lasting bool
}

// Listen listens on addr.
func (p Port) Listen(addr string) (*Listener, error) {
	return p.listen(addr, MaxStrangers(), handshakeTimeout)
}

func (p Port) listen(addr string, handshakes int, timeout time.Duration) (*Listener, error) {
	tcp, err := Bind(addr)
	if err != nil {
		return nil, err
	}
	return p.serve(tcp, nil, handshakes, timeout), nil
}

// Bind opens a TCP port.
func Bind(addr string) (*net.TCPListener, error) {
	lc := net.ListenConfig{KeepAlive: -1} // a Listener sets it, also on a port that came from elsewhere
	lc.SetMultipathTCP(false)             // sockets rely on plain TCP's short reads and writes
	tcp, err := lc.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	return tcp.(*net.TCPListener), nil
}

// On is Listen for a TCP port that is open already. The listener also counts the connections that need no handshake.
func (p Port) On(tcp net.Listener) *Listener {
	var counted *arrivals
	if plain, isTCP := tcp.(*net.TCPListener); isTCP && (p.TLS == nil || p.Plaintext) {
		counted = newArrivals(plain)
	}
	return p.serve(tcp, counted, MaxStrangers(), handshakeTimeout)
}

func (p Port) serve(tcp net.Listener, counted *arrivals, handshakes int, timeout time.Duration) *Listener {
	l := &Listener{tcp: tcp, arrivals: counted, ready: make(chan *conn)}
	if p.TLS != nil {
		l.greeter = newGreeter(tcp.(*net.TCPListener), p.TLS, timeout)
		l.handshakes, l.entrants.all = make(chan struct{}, handshakes), map[*entrant]bool{}
	}
	l.open, l.stop = context.WithCancel(context.Background())
	go l.run(p)
	return l
}

func (l *Listener) run(p Port) {
	var greeting sync.WaitGroup
	defer l.stop()
	defer greeting.Wait()
	accept := l.tcp.Accept
	if l.arrivals != nil {
		accept = l.arrivals.accept
	}
	for {
		tcp, err := accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptPause) // out of descriptors or memory, which passes
			continue
		}
		c := newConn(tcp)
		_ = c.tcp.SetKeepAliveConfig(keepAlive) // whoever reads next meets any error again
		if l.greeter == nil {
			l.deliver(c)
			continue
		}
		c.entrant, c.lasting = l.entrants.newEntrant(c.tcp), p.Lasting
		l.awaitRoom(int(c.entrant.fd))
		c.entrant.setListed(p.Plaintext)
		if l.entered.Add(1); l.arrivals != nil {
			l.arrivals.taken.Add(-1)
		}
		if p.Plaintext {
			l.undecided.Add(1)
			<-l.handshakes
		}
		greeting.Go(func() {
			if p.Plaintext && !l.decide(c) {
				return
			}
			defer func() { <-l.handshakes }()
			if err := l.greeter.greet(l.open, c); err == nil {
				l.deliver(c)
			} else {
				c.entrant.setListed(false)
			}
		})
	}
}

// awaitRoom takes a handshake's place for a new connection. The undecided ones are mostly idle clients, so they count as
// handshakes only while descriptors are short. The kernel gives out the lowest that is free, so the new one shows that.
func (l *Listener) awaitRoom(fd int) {
	for l.undecided.Load() >= int64(max(cap(l.handshakes)-len(l.handshakes), 1)) && fd >= MaxClients(0) {
		l.stalled.Store(true)
		time.Sleep(acceptPause)
	}
	l.stalled.Store(false)
	l.handshakes <- struct{}{}
}

// decide delivers a connection that begins no TLS. For one that does, it takes a handshake's place.
func (l *Listener) decide(c *conn) (secure bool) {
	defer l.undecided.Add(-1)
	if !l.greeter.beginsTLS(c) {
		l.deliver(c)
		return false
	}
	c.entrant.setListed(false) // it may wait for strangers
	l.handshakes <- struct{}{}
	return true
}

func (l *Listener) deliver(c *conn) {
	select {
	case l.ready <- c:
	case <-l.open.Done():
		c.entrant.setListed(false)
		c.Close()
	}
}

// Accept implements host.Listener. Once closed it fails with net.ErrClosed.
func (l *Listener) Accept() (host.Conn, error) {
	rank.AssertNoneHeld()
	l.forgetGiven()
	select {
	case c := <-l.ready:
		if l.greeter != nil {
			l.entrant, c.entrant = c.entrant, nil
		} else if l.arrivals != nil {
			l.given = true
		}
		return c, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *Listener) forgetGiven() {
	l.entrant.setListed(false)
	if l.given {
		l.given = false
		l.arrivals.taken.Add(-1)
	}
}

// Arrivals implements host.Listener.
func (l *Listener) Arrivals() int {
	if l.arrivals == nil || l.greeter != nil || l.open.Err() != nil {
		return 0
	}
	return l.arrivals.count()
}

// Addr returns the address that is listened on.
func (l *Listener) Addr() net.Addr { return l.tcp.Addr() }

// Yield takes no more connections from the port. Unlike Close, it lets Accept return those that it has taken.
func (l *Listener) Yield() { _ = l.closePort() }

// Close implements host.Listener.
func (l *Listener) Close() error {
	l.stop()
	return l.closePort()
}

func (l *Listener) closePort() error {
	if l.arrivals != nil {
		_ = l.arrivals.file.Close()
	}
	return l.tcp.Close()
}
