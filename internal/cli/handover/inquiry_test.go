package handover

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/trail"
)

func TestAnInquiryReachesANodeThatIsFarOrListedLast(t *testing.T) {
	for name, c := range map[string]struct {
		delay time.Duration
		down  int
	}{"far": {delay: firstPatience * 11 / 10}, "last": {down: 3 * mostGuides}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, dead := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
			defer l.Close()
			defer dead.Close()
			go func() {
				for conn, err := dead.Accept(); err == nil; conn, err = dead.Accept() {
					_ = conn.Close()
				}
			}()
			go func() {
				for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
					time.AfterFunc(c.delay, func() { (&busyNode{replies: []string{":1"}}).serve(conn) })
				}
			}()
			r := &trail.Remains{Unanswered: map[uint64]trail.Number{0: {ID: 7, Number: 1, Floor: 1}}}
			all := seriesOf([]orphan{{moved: &moving.Moved{Remains: r}}})
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			addrs := append(slices.Repeat([]string{dead.Addr().String()}, c.down), l.Addr().String())
			if newInquiry(Nodes{Addrs: addrs}).run(ctx, all); !all[0].settled() {
				t.Error("the write is still in doubt")
			}
		})
	}
}
