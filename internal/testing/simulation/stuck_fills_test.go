package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

var everyCopyNeeded = admin.Init{Nodes: 5, Partitions: 1, Copies: 3, MinCopies: 3}

// loseANeededCopy kills a replica of a partition whose fills start with a snapshot, and returns once a spare is chosen.
func (c *cluster) loseANeededCopy() (active, spare *server) { return c.loseACopy(roleLimit) }

// outgrowTheJournal writes so much that fills start with a snapshot.
func (c *cluster) outgrowTheJournal() (active *server) {
	active = c.activeFor("k")
	k := c.call(active)
	for i := range 120 {
		k.send(fmt.Sprint(`EVAL "redis.call('SET', KEYS[1], string.rep('x', 50000))" 1 k`, i)).expect("_")
	}
	c.expect(c.pass(3 * time.Second))
	return active
}

func (c *cluster) loseACopy(spareWithin time.Duration) (active, spare *server) {
	active = c.outgrowTheJournal()
	e := c.latest.Entries[0]
	replica := c.serverOf(e.Set[(slices.Index(e.Set, e.Active)+1)%len(e.Set)].Node)
	kill(c, replica)
	c.expect(c.await("a spare", spareWithin, func() bool { return len(c.latest.Entries[0].Pending) > 0 }))
	if pending := c.latest.Entries[0].Pending; len(pending) > 0 {
		return active, c.serverOf(pending[0])
	}
	return active, replica // the run has failed
}

func (c *cluster) awaitFullSet(limit time.Duration) {
	c.expect(c.await("a full set", limit, func() bool {
		return !slices.ContainsFunc(c.latest.Entries[0].Set, func(m partmap.Member) bool { return !c.latest.Live(m) })
	}))
}

func TestAnotherSpareIsFilledBesideOneThatHangs(t *testing.T) {
	play(t, everyCopyNeeded, func(c *cluster) {
		_, spare := c.loseANeededCopy()
		defer spare.ail("its folder's syncs hang")()
		spare.Disk().FolderSyncLatency = 15 * time.Second
		c.awaitFullSet(4 * time.Second)
		spare.Disk().FolderSyncLatency = 0
		c.expect(c.pass(15 * time.Second))
	})
}

func TestAnActiveThatCanFillNoSpareIsReplaced(t *testing.T) {
	play(t, everyCopyNeeded, func(c *cluster) {
		active, _ := c.loseANeededCopy()
		defer active.ail("its new connections all but hang")()
		active.ByteTime = 100 * time.Microsecond
		c.awaitFullSet(9 * time.Second)
		active.ByteTime = 0
		active.Process().ResetConnections(1)
	})
}

func TestAFillThatIsOnlySlowIsLeftAlone(t *testing.T) {
	play(t, everyCopyNeeded, func(c *cluster) {
		active, _ := c.loseANeededCopy()
		defer active.ail("its new connections are slow")()
		began, epoch := c.world.Now(), c.latest.Entries[0].Epoch
		active.ByteTime = 1500 * time.Nanosecond
		c.awaitFullSet(2 * time.Minute)
		active.ByteTime = 0
		if took, epochs := c.world.Now()-began, c.latest.Entries[0].Epoch-epoch; took < 6*time.Second || epochs != 1 {
			c.violate("the fill took %v and %d epochs", took, epochs)
		}
	})
}

var oneCopySpare = admin.Init{Nodes: 5, Partitions: 1, Copies: 3, MinCopies: 2}

func (c *cluster) awaitThreeCopies(limit time.Duration) {
	c.expect(c.await("three copies", limit, func() bool { return len(c.latest.Entries[0].Set) == 3 }))
}

func TestAPartitionThatServesDoesNotWaitForAFillThatHangs(t *testing.T) {
	playDisaster(t, oneCopySpare, func(c *cluster) {
		_, spare := c.loseACopy(time.Minute)
		defer spare.ail("its folder's syncs hang")()
		spare.Disk().FolderSyncLatency = 15 * time.Second
		c.awaitThreeCopies(10 * time.Second)
		spare.Disk().FolderSyncLatency = 0
		c.expect(c.pass(15 * time.Second))
	})
}

func TestAnActiveThatServesButCanFillNoSpareIsReplaced(t *testing.T) {
	playDisaster(t, oneCopySpare, func(c *cluster) {
		active, _ := c.loseACopy(time.Minute)
		defer active.ail("its new connections all but hang")()
		active.ByteTime = 100 * time.Microsecond
		c.awaitThreeCopies(25 * time.Second)
		active.ByteTime = 0
		active.Process().ResetConnections(1)
		c.expect(c.pass(20 * time.Second))
	})
}

func TestAFillThatIsOnlySlowGetsNoRivalWhileItsPartitionServes(t *testing.T) {
	playDisaster(t, oneCopySpare, func(c *cluster) {
		active, _ := c.loseACopy(time.Minute)
		defer active.ail("its new connections are slow")()
		began, epoch := c.world.Now(), c.latest.Entries[0].Epoch
		active.ByteTime = 2 * time.Microsecond
		c.awaitThreeCopies(2 * time.Minute)
		active.ByteTime = 0
		if took, epochs := c.world.Now()-began, c.latest.Entries[0].Epoch-epoch; took < 10*time.Second || epochs != 1 {
			c.violate("the fill took %v and %d epochs", took, epochs)
		}
	})
}
