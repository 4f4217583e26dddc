package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/replica/partition"
)

var setOfThree = admin.Init{Nodes: 3, Copies: 3, MinCopies: 2}

// crowdOut has another program take so much of some disks that they trim their history, and still take writes.
func (c *cluster) crowdOut(servers ...*server) (makeRoom func()) {
	trims := c.counts["trims for disk"]
	for _, s := range servers {
		s.Disk().Capacity, s.diskShortUntil = s.Disk().Used()+3*c.shape.node.JournalBytes/2, c.world.Now()+time.Hour
	}
	c.expect(c.pass(5 * time.Second))
	if c.counts["trims for disk"] < trims+len(servers) {
		c.violate("the disks have not been trimmed")
	}
	return func() {
		for _, s := range servers {
			s.Disk().Capacity = 1 << 40
		}
	}
}

func (c *cluster) awaitActive(s *server) {
	c.expect(c.await(s.Name()+" to be the active", settleTime, func() bool { return c.active() == s }))
}

func TestHistoryThatOneFullDiskTrimmedIsFetchedBack(t *testing.T) {
	playWithAName(t, setOfThree, 1<<30, func(c *cluster) {
		first := c.active()
		c.crowdOut(first)()
		c.expect(c.settle())
		c.awaitActive(first)
		c.readFromTheStart()
	})
}

func TestAnActiveWithNoRoomForANamesHistoryHandsOver(t *testing.T) {
	for name, full := range map[string]int{"one disk is full": 1, "two are": 2} {
		t.Run(name, func(t *testing.T) {
			playWithAName(t, setOfThree, 1<<30, func(c *cluster) {
				first := c.active()
				defer c.crowdOut(c.membersOfFirst()[:full]...)()
				c.readFromTheStart()

				epoch, trims := c.latest.Entries[0].Epoch, c.counts["trims for disk"]
				c.expect(c.pass(20 * time.Second))
				if c.latest.Entries[0].Epoch != epoch || c.counts["trims for disk"] != trims {
					c.violate("the roles or the history have not come to rest")
				}
				c.pipeline(c.active(), "CHANGES.FORGET 0 audit\r\n").expect("+OK")
				c.awaitActive(first)
			})
		})
	}
}

func TestARestartedCopyStillWantsWhatItsFullDiskTrimmed(t *testing.T) {
	playWithAName(t, setOfThree, 1<<30, func(c *cluster) {
		first := c.active()
		makeRoom := c.crowdOut(first)
		c.crash("fault: power cut", true, c.inService()...)
		c.heal()
		c.expect(c.pass(10 * time.Second))
		c.readFromTheStart()
		makeRoom()
		c.awaitActive(first)
		c.readFromTheStart()
	})
}

func TestANameIsToldOnceEveryFullDiskHasTrimmedItsHistory(t *testing.T) {
	playWithAName(t, setOfThree, 1<<30, func(c *cluster) {
		defer c.crowdOut(c.inService()...)()
		s := c.active()
		_, o, _, _ := s.copyOf(0).OpenStream(new(partition.StreamRequest), partition.NewReady[*partition.Stream](nobody{}),
			&partition.Request{Now: s.Process().Now(), Waker: nobody{}})
		if o == nil || !o.Snapshot {
			c.violate("a consumer waits for history that no copy has")
		}
		for _, s := range c.inService() {
			if s.copyOf(0).LacksHistory() {
				c.violate("%s still searches", s)
			}
		}
	})
}
