package handover

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"example.com/baton/client"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/trail"
)

// An address that the gateway was given can pass to another cluster, which knows none of its writes.
func TestAnInquiryTakesNoAnswerFromAnotherCluster(t *testing.T) {
	inquireBesideAStranger(t, &busyNode{cluster: "own", replies: []string{":1"}})
}

func TestAnInquiryTakesTheAnswerOfAPromotedStandby(t *testing.T) {
	inquireBesideAStranger(t, &busyNode{cluster: "standby", reign: 1, replies: []string{":1"}})
}

func inquireBesideAStranger(t *testing.T, knowing *busyNode) {
	start := func(n *busyNode, delay time.Duration) string {
		l := must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = l.Close() })
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				time.AfterFunc(delay, func() { new(*n).serve(conn) })
			}
		}()
		return l.Addr().String()
	}
	addrs := []string{start(&busyNode{cluster: "other"}, 0), start(knowing, 50*time.Millisecond)}
	r := &trail.Remains{Replies: map[uint64][]byte{}, Unanswered: map[uint64]trail.Number{0: {ID: 7, Number: 1, Floor: 1}}}
	all := seriesOf([]orphan{{moved: &moving.Moved{Remains: r}}})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	newInquiry(Nodes{Addrs: addrs, Cluster: client.Identity{Cluster: "own", History: "h"}}).run(ctx, all)
	if all[0].conclude(); string(r.Replies[0]) != ":1" {
		t.Errorf("the write that ran has the reply %q, and %d are in doubt", r.Replies[0], len(r.Unanswered))
	}
}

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
