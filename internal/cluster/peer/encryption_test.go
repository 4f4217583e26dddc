package peer

import (
	"errors"
	"io"
	"strings"
	"sync"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
)

// distant is a real connection over loopback that passes for one between machines.
type distant struct {
	host.Conn
	encrypted bool
}

func (d *distant) Exposed() bool { return !d.encrypted }

func (d *distant) Encrypt(end host.End) ([]byte, error) {
	d.encrypted = true
	return d.Conn.Encrypt(end)
}

type stampedAt struct{ level format.Level }

func (s *stampedAt) Level() format.Level            { return s.level }
func (s *stampedAt) Stamp(level format.Level) error { s.level = level; return nil }

func endpointAt(id partmap.NodeID, level format.Level) *Endpoint {
	return &Endpoint{
		Host: new(system.Host), Secrets: secrets("secret"), Folder: &stampedAt{level},
		Identity: Identity{Cluster: 7, Member: partmap.Member{Node: id, Boot: 1}},
	}
}

func realConns(t *testing.T) (dialled, accepted host.Conn) {
	port := must(system.Listen("127.0.0.1:0", nil))
	defer port.Close()
	dialled, accepted = must(new(system.Host).Dial(port.Addr().String(), host.Forever)), must(port.Accept())
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
	return dialled, accepted
}

func helloFrom(e *Endpoint) hello {
	mine := e.newHello()
	mine.Purpose, mine.From, mine.To = Control, e.Identity, 1
	return mine
}

func shakeOver(near, far host.Conn, level format.Level) (dialled, accepted *Conn, err error) {
	var listening sync.WaitGroup
	var refusal error
	listening.Go(func() { accepted, _, refusal = endpointAt(1, level).Accept(far, func() {}) })
	dialler := endpointAt(2, level)
	dialled, err = shake(near, handshakeTimeout, func(c *Conn) error { return dialler.introduce(c, addr, helloFrom(dialler)) })
	listening.Wait()
	return dialled, accepted, errors.Join(err, refusal)
}

func TestALinkIsEncryptedIfEitherEndFindsItExposed(t *testing.T) {
	for _, level := range []format.Level{format.Level3, format.Level4} {
		for _, exposed := range [][2]bool{{false, false}, {true, false}, {false, true}, {true, true}} {
			var ends [2]host.Conn
			ends[0], ends[1] = realConns(t)
			for i := range ends {
				if exposed[i] {
					ends[i] = &distant{Conn: ends[i]}
				}
			}
			dialled, accepted, err := shakeOver(ends[0], ends[1], level)
			if err != nil {
				t.Fatal(level, exposed, err)
			}
			must(0, dialled.Send([]byte("cart")))
			got, encrypted := must(accepted.Receive()), dialled.binding != nil
			if string(got) != "cart" || encrypted != (exposed[0] || exposed[1]) {
				t.Errorf("level %d, exposed %v: got %q, encrypted %t", level, exposed, got, encrypted)
			}
		}
	}
}

func TestARelayCanNeitherReadALinkNorTakeItsEncryptionAway(t *testing.T) {
	endTLS := func(toDialler *Conn) {
		must(toDialler.Receive())
		must(toDialler.Encrypt(host.Acceptor))
	}
	for name, c := range map[string]struct {
		offer   Purpose
		meddle  func(toDialler, toListener *Conn)
		refused bool
	}{
		"passing all on":       {mustEncrypt, func(_, _ *Conn) {}, false},
		"taking out the offer": {0, func(_, _ *Conn) {}, true},
		"TLS with the dialler": {mustEncrypt, func(toDialler, _ *Conn) { endTLS(toDialler) }, true},
		"TLS with each": {mustEncrypt, func(toDialler, toListener *Conn) {
			endTLS(toDialler)
			must(0, toListener.takeOffer(mustEncrypt))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			near, front := realConns(t)
			back, far := realConns(t)
			go func() {
				toDialler, toListener := &Conn{Conn: front, limit: handshakeBytes}, &Conn{Conn: back, limit: handshakeBytes}
				var answer hello
				must(0, errors.Join(toListener.Send(must(toDialler.Receive())), toListener.ReceiveValue(&answer)))
				answer.Purpose = c.offer
				must(0, toDialler.SendValue(answer))
				c.meddle(toDialler, toListener)
				go func() { _, _ = io.Copy(back, front) }()
				_, _ = io.Copy(front, back)
			}()
			_, _, err := shakeOver(&distant{Conn: near}, &distant{Conn: far}, format.Level3)
			if c.refused != (err != nil) || c.refused && !strings.Contains(err.Error(), "wrong cluster secret") {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestALinkInTheClearServesOnlyAtLevelThree(t *testing.T) {
	// It ignores the offer, as release 0.3 does, and yet says that it knows level 4.
	acceptStubborn := func(listener *Endpoint) (*Conn, error) {
		near, far := realConns(t)
		go func() {
			c, mine := &Conn{Conn: near, limit: handshakeBytes}, helloFrom(endpointAt(2, format.Level3))
			var theirs hello
			must(0, errors.Join(c.SendValue(mine), c.ReceiveValue(&theirs)))
			macs := sign([]string{"secret"}, "dialler", mine, theirs)
			must(0, c.SendValue(proof{MACs: macs, levels: levels{Ceiling: format.Level4}}))
		}()
		c, _, err := listener.Accept(&distant{Conn: far}, func() {})
		return c, err
	}
	listener := endpointAt(1, format.Level3)
	link := must(acceptStubborn(listener))
	must(0, errors.Join(link.Check(), listener.Folder.Stamp(format.Level4)))
	if link.Check() == nil {
		t.Error("the link outlasts the raise")
	}
	if _, err := acceptStubborn(listener); !errors.Is(err, ErrRefused) {
		t.Errorf("at level 4, got %v", err)
	}
}
