package system

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/baton/internal/platform/host"
)

// serveNames makes every lookup in the process go to a name server of the test's own, over pipes.
func serveNames(t *testing.T, answer func() [][4]byte) {
	usual := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = usual })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			var size uint16
			var m dnsmessage.Message
			if binary.Read(server, binary.BigEndian, &size) != nil || m.Unpack(must(io.ReadAll(io.LimitReader(server, int64(size))))) != nil {
				return
			}
			ips, q := answer(), m.Questions[0]
			if m.Response, m.Authoritative, m.Additionals = true, true, nil; len(ips) == 0 {
				m.RCode = dnsmessage.RCodeNameError
			}
			for _, ip := range ips {
				if q.Type == dnsmessage.TypeA {
					m.Answers = append(m.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: ip}})
				}
			}
			reply := must(m.Pack())
			_, _ = server.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
		}()
		return client, nil
	}}
}

func byName(addr string) string { return "peer.baton.test." + addr[strings.LastIndex(addr, ":"):] }

func TestASlowLookupHoldsUpOnlyTheFirstDial(t *testing.T) {
	var hung atomic.Bool
	asked := make(chan struct{}, 8)
	serveNames(t, func() [][4]byte {
		if hung.Load() {
			asked <- struct{}{}
			<-t.Context().Done()
		} else {
			time.Sleep(2 * time.Second)
		}
		return [][4]byte{{127, 0, 0, 1}}
	})
	h, addr := must(Open(t.TempDir(), nil)), byName(systemRig(t, nil).addr)
	defer h.Close()
	for _, lookup := range []string{"takes 2 s", "never ends"} {
		c, err := h.Dial(addr, time.Second)
		if err != nil {
			t.Fatalf("with a lookup that %s: %v", lookup, err)
		}
		c.Close()
		hung.Store(true)
	}
	<-asked // for the next dial
}

func TestANameLeadsToEachOfItsAddressesInTurn(t *testing.T) {
	serveNames(t, func() [][4]byte { return [][4]byte{{127, 0, 0, 1}, {127, 0, 0, 2}, {127, 0, 0, 3}} })
	var ns names
	first := map[string]bool{}
	for range 3 {
		first[must(ns.resolve("peer.baton.test."))[0].String()] = true
	}
	if len(first) != 3 {
		t.Errorf("three dials began with %v", first)
	}
}

func TestAFailedLookupIsNamed(t *testing.T) {
	serveNames(t, func() [][4]byte { return nil })
	h := must(Open(t.TempDir(), nil))
	defer h.Close()
	if _, err := h.Dial(byName(":1"), time.Second); !errors.Is(err, host.ErrLookup) || !strings.Contains(err.Error(), "no such host") {
		t.Errorf("got %v", err)
	}
}

func TestABadCertificateIsNamedOnEitherSide(t *testing.T) {
	strict := testTLS()
	for want, dialler := range map[string]*tls.Config{"the peer's certificate is bad": {}, "does not accept this node's certificate": {RootCAs: strict.RootCAs}} {
		h := must(Open(t.TempDir(), dialler))
		defer h.Close()
		c, err := h.Dial(systemRig(t, strict).addr, patience)
		if err == nil {
			defer c.Close()
			c.SetTimeout(patience)
			_, err = c.Read(make([]byte, 1))
		}
		if !errors.Is(err, host.ErrTLS) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
