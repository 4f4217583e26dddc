package client

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
)

// droppedConn loses all that comes once it is dropped, as when a firewall has forgotten it.
type droppedConn struct {
	net.Conn
	dropped  *atomic.Bool
	lostPing chan<- struct{}
}

func (c droppedConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if err != nil || !c.dropped.Load() {
			return n, err
		}
		if bytes.Contains(p[:n], []byte("PING")) {
			c.lostPing <- struct{}{}
		}
	}
}

func TestAPingThatIsLostHoldsUpNoCaller(t *testing.T) {
	for name, wait := range map[string]func(ctx context.Context, c *Conn, stop func()){
		"a call":     func(ctx context.Context, c *Conn, _ func()) { _, _ = c.Call(ctx, "ECHO") },
		"a pipeline": func(ctx context.Context, c *Conn, _ func()) { _, _ = c.CallAll(ctx, [][]any{{"ECHO"}}) },
		"its end":    func(_ context.Context, _ *Conn, stop func()) { stop() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			port, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer port.Close()
			dropped, lostPing := new(atomic.Bool), make(chan struct{}, 1)
			go func() {
				for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
					go clienttest.Serve(droppedConn{conn, dropped, lostPing}, "", func(admin.Request) (any, error) { return admin.Node{Cluster: "c"}, nil })
				}
			}()
			addr := port.Addr().String()
			conn, err := New(Options{Addrs: []string{addr}}).Dial(t.Context(), addr)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			dropped.Store(true)
			stop, ended := conn.KeepAlive(t.Context(), time.Millisecond), make(chan struct{})
			<-lostPing
			brief, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			defer cancel()
			go func() { wait(brief, conn, stop); close(ended) }()
			select {
			case <-ended:
			case <-time.After(5 * requestTimeout):
				t.Error("it still waits for the ping")
			}
		})
	}
}
