package simulation

import (
	"slices"
	"strings"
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

// Between commits the name lags by more than the full disk can keep, and at each it needs nothing that was trimmed.
func TestRolesStayPutWhileAFullDiskKeepsTrimmingANamesHistory(t *testing.T) {
	playWithAName(t, setOfThree, 1<<30, func(c *cluster) {
		first := c.active()
		makeRoom := c.crowdOut(first)
		for range 3 { // the other program takes what each trim has freed
			first.Disk().Capacity = first.Disk().Used() + 3*c.shape.node.JournalBytes/2
			c.expect(c.pass(3 * time.Second))
		}
		epoch, trims, write := c.latest.Entries[0].Epoch, c.counts["trims for disk"], "SET ballast "+strings.Repeat("x", 8000)+"\r\n"
		for range 10 {
			c.pipeline(c.active(), "CHANGES.FORGET 0 audit\r\nCHANGES.BIND 0 audit NOW\r\n")
			for range 300 {
				c.pipeline(c.active(), write)
				c.expect(c.pass(10 * ms))
			}
		}
		if changes := c.latest.Entries[0].Epoch - epoch; changes > 0 || c.counts["trims for disk"] < trims+10 {
			c.violate("%d changes of roles in %d trims", changes, c.counts["trims for disk"]-trims)
		}
		makeRoom()
		c.awaitActive(first)
	})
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

// Otherwise a stream from before its history would wait until it has room.
func TestARestartedCopyStopsWantingThatOnceNoNameDoes(t *testing.T) {
	playWithAName(t, setOfThree, 1<<30, func(c *cluster) {
		first := c.active()
		defer c.crowdOut(first)()
		for range 5 { // until it has nothing more to trim
			first.Disk().Capacity = first.Disk().Used() + c.shape.node.JournalBytes
			c.expect(c.pass(time.Second))
		}
		c.crash("fault: power cut", true, c.inService()...)
		c.heal()
		c.expect(c.pass(10 * time.Second))
		if !first.copyOf(0).LacksHistory() {
			c.violate("it has given up what the name needs")
		}
		c.pipeline(c.active(), "CHANGES.FORGET 0 audit\r\n").expect("+OK")
		c.expect(c.await("the end of its search", 5*time.Second, func() bool { return !first.copyOf(0).LacksHistory() }))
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

// The name is behind every copy's history, so all refuse the new copy's question. They do hold later changes.
func TestANewCopyWithNoRoomDoesNotTakeHistoryForLost(t *testing.T) {
	playWithAName(t, admin.Init{Nodes: 4, Copies: 3, MinCopies: 2}, 2<<20, func(c *cluster) {
		set := c.membersOfFirst()
		spare := c.inService()[slices.IndexFunc(c.inService(), func(s *server) bool { return !slices.Contains(set, s) })]
		set[2].ask(admin.Request{Op: admin.OpDrain, Node: set[2].Name()}, func(_ any, err error) { c.expect(err) })
		c.expect(c.await("the plan", settleTime, func() bool { return slices.Contains(c.latest.Plan[0], spare.id) }))
		spare.Disk().Capacity, spare.diskShortUntil = spare.Disk().Used()+c.shape.node.JournalBytes/2, c.world.Now()+time.Hour
		c.expect(c.pass(5 * time.Second))
		if !spare.copyOf(0).LacksHistory() || !c.latest.Entries[0].Names(set[2].id) {
			c.violate("the move has ended without the history")
		}
		spare.Disk().Capacity = 1 << 40
		c.expect(c.await("the move", settleTime, func() bool { return !c.latest.Entries[0].Names(set[2].id) }))
	})
}
