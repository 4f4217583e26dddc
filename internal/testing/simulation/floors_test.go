package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/testing/simhost"
)

// stopFirstSet stops partition 0's set, and starts two of it on their images. It returns the third node.
func (c *cluster) stopFirstSet(images map[*server]simhost.Image) (third *server) {
	set := c.membersOfFirst()
	c.crash("fault: old disk", true, set...)
	c.expect(c.pass(roleLimit)) // whichever is missed first may be dropped, and its disk would not count
	old := c.membersOfFirst()[:2]
	for _, s := range old {
		s.Disk().Restore(images[s])
		s.start()
	}
	c.expect(c.pass(roleLimit))
	return set[slices.IndexFunc(set, func(s *server) bool { return !slices.Contains(old, s) })]
}

// sellPastImages copies the disks of partition 0's set after a sale. The seat then goes to bob and to cat.
func (c *cluster) sellPastImages() map[*server]simhost.Image { return c.sellPastImagesTo("bob", "cat") }

func (c *cluster) sellPastImagesTo(buyers ...string) map[*server]simhost.Image {
	shopper := c.call(c.active()).send("SET seat ann").expect("+OK")
	images := map[*server]simhost.Image{}
	for _, s := range c.membersOfFirst() {
		images[s] = s.Disk().Clone()
	}
	for _, buyer := range buyers {
		shopper.send("SET seat " + buyer).expect("+OK")
	}
	return images
}

func (c *cluster) expectFirstToWait() {
	if e := c.latest.Entries[0]; slices.ContainsFunc(e.Set, c.latest.Live) {
		c.violate("partition 0 has restarted: %s", describeEntry(c.latest, e))
	}
}

func TestTwoOldDisksWaitForTheThird(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"under the same controller": func(*cluster) {},
		"after a power cut of all": func(c *cluster) {
			c.crash("fault: power cut", true, c.inService()...)
			for _, s := range c.inService() {
				s.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playDisaster(t, setAmongSeven, func(c *cluster) {
				images := c.sellPastImages()
				c.expect(c.pass(floorTime))
				set := c.membersOfFirst()
				c.crash("fault: old disk", true, set...)
				for _, s := range set[:2] {
					s.Disk().Restore(images[s])
				}
				set[2].Disk().Latency += time.Hour // it never gets as far as a report
				meanwhile(c)
				set[0].start()
				set[1].start()
				c.expect(c.pass(3 * roleLimit))
				c.expectFirstToWait()

				set[2].end(true)
				set[2].Disk().Latency -= time.Hour
				set[2].start()
				c.expect(c.pass(roleLimit))
				c.recoverUntil(c.rescued) // which is needed only if the third had left the set
				c.call(c.active()).send("GETDEL seat").expect(`$"cat"`)
			})
		})
	}
}

// electUntil pauses one controller after another, until the wanted kind of server is elected.
func (c *cluster) electUntil(wanted func(*server) bool) {
	for tries := 0; !wanted(c.controller()) && c.violation == nil; tries++ {
		if tries == 30 {
			c.violate("no wanted server has become the controller")
		}
		former := c.controller()
		former.Process().Pause()
		c.expect(c.await("an election", roleLimit, func() bool { return c.controller() != former }))
		former.Process().Resume()
		c.expect(c.pass(time.Second))
	}
}

// A voter that is cut off from the controller takes its map from an upstream, in place of the entries that it has missed.
func TestAVoterThatMissedTheirEntriesLearnsTheFloors(t *testing.T) {
	playDisaster(t, setAmongSeven, func(c *cluster) {
		outside := func(s *server) bool { return !slices.Contains(c.latest.Plan[0], s.id) }
		c.rescuing = false // so that elections are noted
		c.electUntil(outside)
		c.expect(c.settle())
		controller := c.controller()
		cutOff := slices.DeleteFunc(c.others(controller), func(s *server) bool { return !outside(s) })
		for _, s := range cutOff {
			c.world.Cut(s.Machine, controller.Machine)
		}
		c.expect(c.pass(time.Second))
		images := c.sellPastImages()
		c.expect(c.pass(floorTime))
		controller.ask(admin.Request{Op: admin.OpDrain, Node: controller.Name()}, func(_ any, err error) { c.expect(err) }) // for a new map
		c.expect(c.pass(2 * time.Second))
		c.world.HealAll()
		c.expect(c.pass(2 * time.Second))
		c.electUntil(func(s *server) bool { return slices.Contains(cutOff, s) })
		c.expect(c.settle())

		c.rescuing = true
		c.stopFirstSet(images).start()
		c.expect(c.pass(roleLimit))
		c.recoverUntil(c.rescued) // which is needed only if the third had left the set
		c.expect(c.settle())
		c.call(c.active()).send("GETDEL seat").expect(`$"cat"`)
	})
}

func TestAForcedRecoveryFromOldDisksEndsTheFloor(t *testing.T) {
	playDisaster(t, setAmongSeven, func(c *cluster) {
		images := c.sellPastImages()
		c.expect(c.pass(floorTime))
		third := c.stopFirstSet(images)
		c.expectFirstToWait()
		third.endAbsence = third.ail("away")
		c.recoverFirst()
		c.call(c.active()).send("GET seat").expect(`$"ann"`)

		forced, set := c.latest.ForcedEpoch(0), c.membersOfFirst()
		c.crash("fault: power cut", true, set...)
		for _, s := range set {
			s.start()
		}
		c.expect(c.pass(time.Second))
		c.expect(c.await("the set to restart by itself", roleLimit, c.rescued))
		if c.latest.ForcedEpoch(0) != forced {
			c.violate("the partition was forced again")
		}
		third.comeBack()
		c.expect(c.awaitOrphan("the sales to be set aside", third, 0, 3))
	})
}

func TestAForcedRecoveryRevivesNoRefusedWrite(t *testing.T) {
	for _, moves := range []int{0, partmap.KeptTurns} {
		t.Run(fmt.Sprint(moves, " more changes of active"), func(t *testing.T) { recoverAfterARefusal(t, moves) })
	}
}

func recoverAfterARefusal(t *testing.T, moves int) {
	playDisaster(t, setAmongSeven, func(c *cluster) {
		old := c.active()
		shopper := c.call(old).send("SET seat free").expect("+OK")
		c.eachLink(old, c.world.Cut)
		shopper.send("SET seat sold")
		c.expect(c.await("the write to be synced", time.Second, func() bool { m := old.copyOf(0).Marks(); return m.Seq == 2 }))
		c.expect(c.pass(100 * ms))
		image := old.Disk().Clone()
		c.expect(c.await("a failover", roleLimit, func() bool { return c.active() != old }))
		c.expect(c.pass(50 * ms)) // for the replicas to seal, or the write may still reach them
		c.eachLink(old, c.world.Heal)
		shopper.expect("-MOVED")
		c.expect(c.settle())
		for range moves {
			to := c.membersOfFirst()[1]
			c.call(c.active()).send("INCR sold").expect(":")
			to.ask(admin.Request{Op: admin.OpMove, Node: to.Name()}, func(_ any, err error) { c.expect(err) })
			c.expect(c.await("the move", roleLimit, func() bool { return c.active() == to && to.answersReads(0) }))
		}
		c.expect(c.pass(floorTime))

		for _, s := range c.membersOfFirst() {
			if s.end(true); s != old {
				s.endAbsence = s.ail("away")
			}
		}
		old.Disk().Restore(image)
		old.start()
		c.recoverFirst()
		c.call(c.active()).send("GETDEL seat").expect(`$"free"`)
	})
}

// entriesSince counts the Raft entries since a map, by the index of one more. It fails if any of them made a map.
func (c *cluster) entriesSince(m *partmap.Map) uint64 {
	if c.latest != m {
		c.violate("the map went from %d to %d", m.Index, c.latest.Index)
	}
	spare := c.inService()[slices.IndexFunc(c.inService(), func(s *server) bool { return !m.Entries[0].Holds(s.id) && !m.Node(s.id).Drained })]
	spare.ask(admin.Request{Op: admin.OpDrain, Node: spare.Name()}, func(_ any, err error) { c.expect(err) })
	c.expect(c.await("the drain", roleLimit, func() bool { return c.latest != m }))
	return c.next[m.Index] - m.Index - 1
}

func TestFloorsCostAnIdleClusterNothingAndABusyOneNoMaps(t *testing.T) {
	play(t, setAmongSeven, func(c *cluster) {
		c.expect(c.settle())
		c.expect(c.pass(floorTime))
		c.entriesSince(c.latest)
		m := c.latest
		c.expect(c.pass(10 * time.Second))
		if entries := c.entriesSince(m); entries != 0 {
			c.violate("an idle cluster logged %d entries", entries)
		}

		m = c.latest
		shopper := c.call(c.active())
		for range 100 {
			shopper.send("INCR sold").expect(":")
			c.expect(c.pass(100 * ms))
		}
		if entries := c.entriesSince(m); entries < 5 || entries > 13 {
			c.violate("10 s of writes took %d entries", entries)
		}
		shopper.send("DEL sold").expect(":1")
	})
}
