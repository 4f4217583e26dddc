package system

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// farPort loses the SYNs that are sent before healsAt, and answers the rest after a round trip.
type farPort struct {
	healsAt    time.Time
	roundTrip  time.Duration
	refuses    bool
	syns, open atomic.Int64
}

type farConn struct {
	net.Conn
	port *farPort
}

func (c farConn) Close() error { c.port.open.Add(-1); return nil }

func (p *farPort) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	p.syns.Add(1)
	var answer <-chan time.Time
	if !time.Now().Before(p.healsAt) {
		answer = time.After(p.roundTrip)
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-answer:
	}
	if p.refuses {
		return nil, syscall.ECONNREFUSED
	}
	p.open.Add(1)
	return farConn{port: p}, nil
}

func TestADialEndsARoundTripAfterTheFirstSYNThatPasses(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		cut, roundTrip, took time.Duration
		err                  error
		syns                 int64
	}{
		"a near node":            {0, ms, ms, nil, 1},
		"a far node":             {0, 310 * ms, 310 * ms, nil, 4},
		"a cut":                  {250 * ms, ms, 301 * ms, nil, 4},
		"a cut from a far node":  {250 * ms, 310 * ms, 610 * ms, nil, 7},
		"a cut that outlasts 1s": {1450 * ms, ms, 1501 * ms, nil, 16},
		"a cut from a dead node": {250 * ms, ms, 301 * ms, syscall.ECONNREFUSED, 4},
		"a cut that goes on":     {time.Hour, ms, 1950 * ms, context.DeadlineExceeded, 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			p := &farPort{healsAt: began.Add(c.cut), roundTrip: c.roundTrip, refuses: errors.Is(c.err, syscall.ECONNREFUSED)}
			ctx, cancel := context.WithTimeout(t.Context(), 1950*ms)
			defer cancel()
			conn, err := insist(ctx, p.dial, "")
			if took := time.Since(began); took != c.took || !errors.Is(err, c.err) || p.syns.Load() != c.syns {
				t.Errorf("%s: %v after %v and %d SYNs, want %v, %v and %d", name, err, took, p.syns.Load(), c.err, c.took, c.syns)
			}
			if err == nil {
				_ = conn.Close()
			}
			if time.Sleep(synRetry); p.open.Load() != 0 {
				t.Errorf("%s: %d spare connections are left", name, p.open.Load())
			}
		})
	}
}

func TestDialsToManySilentNodesAreNoFlood(t *testing.T) {
	for _, nodes := range []int64{50, 300, 2000} {
		synctest.Test(t, func(t *testing.T) {
			p := &farPort{healsAt: time.Now().Add(time.Hour)}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second-time.Millisecond)
			defer cancel()
			var all sync.WaitGroup
			for range nodes {
				all.Go(func() { _, _ = insist(ctx, p.dial, "") })
			}
			// The dials that began first reckoned with fewer, so each may be one SYN ahead.
			if all.Wait(); p.syns.Load() > 2*nodes+3000 {
				t.Errorf("%d dials sent %d SYNs in 3 s", nodes, p.syns.Load())
			}
		})
	}
}
