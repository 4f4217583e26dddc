package system

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/baton/internal/platform/host"
)

// synRetry is when the kernel repeats a SYN.
const synRetry = time.Second

// dials counts those that this process has under way.
var dials atomic.Int64

type dialFunc func(ctx context.Context, network, addr string) (net.Conn, error)

// insist dials addr, and again from a spare socket after each host.DialGap with no answer. The first to connect wins.
//
// No try is given up for a later one, so a long round trip does no harm. The losers are closed before their
// own answers arrive, so the listener's kernel sees a reset, and the listener nothing.
func insist(ctx context.Context, dial dialFunc, addr string) (net.Conn, error) {
	dials.Add(1)
	defer dials.Add(-1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, over := make(chan result), make(chan struct{})
	defer close(over)
	report := func(conn net.Conn, err error) {
		select {
		case results <- result{conn, err}:
		case <-over:
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	go func() { report(dial(ctx, "tcp", addr)) }()
	for {
		select {
		case r := <-results:
			return r.conn, r.err
		case <-time.After(host.DialGap(int(dials.Load()))):
		}
		go func() {
			spare, cancel := context.WithTimeout(ctx, synRetry)
			defer cancel()
			// Only the listener's answer counts. A spare that expires, or gets no descriptor, leaves the dial to the first try.
			if conn, err := dial(spare, "tcp", addr); err == nil || errors.Is(err, syscall.ECONNREFUSED) {
				report(conn, err)
			}
		}()
	}
}
