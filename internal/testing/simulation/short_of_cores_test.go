//go:build !race

package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/testing/known"
)

// starve has a server wait for a core, for up to longest, after each 20 ms that it has run. That outlasts a restart.
func (c *cluster) starve(s *server, longest time.Duration) (end func()) {
	ended, endFault := false, s.ail("starved")
	var wait func()
	wait = func() {
		p := s.Process()
		if ended {
			return
		}
		if p == nil {
			c.world.After(20*ms, wait)
			return
		}
		p.Pause()
		c.world.After(c.upTo(longest), func() {
			p.Resume()
			c.world.After(20*ms, wait)
		})
	}
	wait()
	return func() {
		ended = true
		c.expect(c.pass(longest))
		endFault()
	}
}

func TestKnownIssueARollingRestartOfStarvedNodesGivesErrors(t *testing.T) {
	play(t, admin.Init{Nodes: 3, Partitions: 4, Copies: 3, MinCopies: 2}, func(c *cluster) {
		c.addGateway("g")
		c.expect(c.pass(time.Second))
		k := c.callAddr(c.relays[0].addr).send("DEL a b c").expect(":0")
		errorsUntil := func(done func() bool) (failed int) {
			for began := c.world.Now(); !done() && c.world.Now()-began < 20*time.Second; c.expect(c.pass(20 * ms)) {
				k.send("INCR a", "INCR b", "INCR c")
				for range 3 {
					if strings.HasPrefix(k.next().String(), "-") {
						failed++
					}
				}
			}
			return failed
		}
		never := func() bool { return false }
		var ends []func()
		for _, s := range c.inService() {
			ends = append(ends, c.starve(s, 350*ms))
		}
		errorsUntil(never) // while the timeouts rise
		before, during := errorsUntil(never), 0
		whole := func() bool {
			return !slices.ContainsFunc(c.latest.Entries[:4], func(e *partmap.Entry) bool { return len(e.Set) < 3 })
		}
		for i := 0; i < 30 && during == 0; i++ {
			if s := c.inService()[i%3]; whole() {
				stop(c, s)
				during += errorsUntil(func() bool { return s.node == nil })
				s.start()
			}
			during += errorsUntil(never)
		}
		known.Issue(t, before == 0 && during > 0, "%d writes failed before the restarts, and %d during them", before, during)
		for _, end := range ends {
			end()
		}
		c.heal()
		c.expect(c.settle())
		k.send("DEL a", "DEL b", "DEL c").expect(":", ":", ":") // behind any that is still in doubt
	})
}

func TestKnownIssueANodeThatSuddenlyGetsSlowLeavesWritesInDoubt(t *testing.T) {
	playGateway(t, 1800*ms, func(c *cluster, s *server, _ *relay, k *caller) {
		s.Disk().SyncLatency = 30 * ms // so a write needs several turns on the core
		end := c.starve(s, 1500*ms)
		doubts := 0
		for range 20 {
			k.send("INCR n")
			if strings.HasPrefix(k.next().String(), "-UNKNOWN") {
				doubts++
			}
		}
		known.Issue(t, doubts > 0, "%d of 20 writes got UNKNOWN", doubts)
		end()
		c.expect(c.settle())
		k.send("DEL n").expect(":")
	})
}
