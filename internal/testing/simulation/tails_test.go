package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// journal/bugs/last-writes-dropped-after-a-restart.md

// setAside returns how many keys' blocks the files of one kind on a server have, and the values that their records put.
func (c *cluster) setAside(s *server, kind func(name string) bool) (keyBlocks int, values []string) {
	image := s.Disk().Clone()
	for _, name := range image.Files() {
		if !kind(name) {
			continue
		}
		file := append(image.Read(name), make([]byte, 16)...) // which leaves out the zeros that may end a checksum
		r, err := history.NewOrphanReader(bytes.NewReader(file), name)
		if err == nil {
			err = r.Visit(func([]byte) error { keyBlocks++; return nil }, func(_ record.Index, rec record.Record) error {
				if rec.Kind() != record.KindChanges || rec.Seq() <= r.Kept || len(rec.Body()) == 0 {
					return nil
				}
				var change record.Change
				_, err := change.Cut(rec.Body())
				values = append(values, string(change.Value))
				return err
			})
		}
		c.expect(err)
	}
	return keyBlocks, values
}

func orphanOrTail(name string) bool { return history.IsOrphan(name) || history.IsTail(name) }

func (c *cluster) expectSetAside(s *server, kind func(string) bool, want ...string) {
	if _, got := c.setAside(s, kind); !slices.Equal(got, want) {
		c.violate("%s has set aside %q, not %q", s, got, want)
	}
}

func playTails(t *testing.T, layout admin.Init, seeds uint64, age time.Duration, plot func(*cluster)) {
	t.Parallel()
	for seed := uint64(1); seed <= seeds; seed++ {
		r := newRun(seed, nil)
		shape := shape{Init: layout, node: newShape(r).node, zones: 1}
		shape.node.HistoryAge = age
		if err := runDisasterIn(r, shape, plot); err != nil {
			t.Fatalf("seed %d: %.600v", seed, err)
		}
	}
}

func TestTheLastCurrentDiskSetsAsideWritesThatItDoesNotKnowToBeSaved(t *testing.T) {
	for name, tc := range map[string]struct {
		buyers []string
		drain  bool
		age    time.Duration
		seeds  uint64
	}{
		"two":                       {buyers: []string{"bob", "cat"}, seeds: 20},
		"one":                       {buyers: []string{"cat"}, seeds: 4},
		"one, before it is removed": {buyers: []string{"cat"}, drain: true, seeds: 4},
		"one, with a limit on age":  {buyers: []string{"cat"}, age: 8 * roleLimit, seeds: 4},
	} {
		t.Run(name, func(t *testing.T) {
			playTails(t, setAmongSeven, tc.seeds, tc.age, func(c *cluster) {
				third := c.stopFirstSet(c.sellPastImagesTo(tc.buyers...))
				if tc.drain {
					c.membersOfFirst()[0].ask(admin.Request{Op: admin.OpDrain, Node: third.Name()}, func(_ any, err error) { c.expect(err) })
					c.expect(c.pass(roleLimit))
				}
				third.start()
				c.expect(c.pass(roleLimit))
				c.expectSetAside(third, orphanOrTail, tc.buyers...)
			})
		})
	}
}

// logAlone has partition 0's active log a write that reaches no other node. It leaves the active's links cut.
func (c *cluster) logAlone(value string) (active *server) {
	active = c.active()
	shopper := c.call(active).send("SET seat free").expect("+OK")
	seq := active.copyOf(0).Marks().Seq
	c.eachLink(active, c.world.Cut)
	shopper.send("SET seat " + value)
	c.expect(c.await("the write to be logged", time.Second, func() bool { return active.copyOf(0).Marks().Seq > seq }))
	c.expect(c.pass(30 * ms))
	return active
}

// threeNeeded has a set that cannot shrink to the last node to start and one other, which would have to wait for it.
var threeNeeded = admin.Init{Nodes: 7, Partitions: 1, Copies: 3, MinCopies: 3}

// cutPowerUnderAWrite stops partition 0's set while only its active has a write, and starts that node last.
func (c *cluster) cutPowerUnderAWrite(value string) (last *server) {
	set := c.membersOfFirst()
	last = c.logAlone(value)
	c.crash("fault: power cut", true, set...)
	c.eachLink(last, c.world.Heal)
	for _, s := range set[1:] {
		s.start()
	}
	c.expect(c.await("a restart without it", roleLimit, func() bool {
		s := c.active()
		return s != last && s.view() != nil && s.answersReads(0)
	}))
	last.start()
	c.expect(c.pass(roleLimit))
	c.expect(c.settle())
	c.call(c.active()).send("GETDEL seat").expect(`$"free"`)
	return last
}

func TestAPowerCutLeavesOnlyASmallTailAndStatusNamesItUntilItIsMoved(t *testing.T) {
	playTails(t, threeNeeded, 3, 0, func(c *cluster) {
		last := c.cutPowerUnderAWrite("sold")
		c.expectSetAside(last, history.IsTail, "sold")
		if keyBlocks, values := c.setAside(last, orphanOrTail); keyBlocks > 0 || len(values) > 1 {
			c.violate("%s has set aside %d blocks of keys, and %q", last, keyBlocks, values)
		}
		c.expectWarningOfTails(last, true)
		for _, name := range slices.DeleteFunc(last.Disk().Files(), func(name string) bool { return !history.IsTail(name) }) {
			last.Disk().Lose(name)
		}
		c.expect(c.pass(3 * time.Second))
		c.expectWarningOfTails(last, false)
	})
}

func (c *cluster) expectWarningOfTails(on *server, want bool) {
	s := c.status(on)
	others := slices.DeleteFunc(slices.Clone(s.Warnings), func(w string) bool { return strings.Contains(w, on.Name()) && strings.Contains(w, "--tails") })
	if !s.Healthy || len(others) < len(s.Warnings) != want || len(others) > 0 && c.latest.Copies >= 3 {
		c.violate("the status has %q and %q", s.Problems, s.Warnings)
	}
}

func TestANodeKeepsAllTailsOfAPartition(t *testing.T) {
	playTails(t, threeNeeded, 1, 0, func(c *cluster) {
		s, values := c.active(), []string(nil)
		for i := range 10 {
			values = append(values, fmt.Sprint("sale", i))
			c.cutPowerUnderAWrite(values[i])
			s.ask(admin.Request{Op: admin.OpMove, Node: s.Name()}, func(_ any, err error) { c.expect(err) })
			if err := c.await("the role to return", roleLimit, func() bool { return c.active() == s && s.answersReads(0) }); err != nil {
				c.expect(err)
				return
			}
		}
		c.expectSetAside(s, history.IsTail, values...)
	})
}

func TestATailLeavesTheDiskWithinTheLimitOnAge(t *testing.T) {
	playTails(t, threeNeeded, 2, 8*roleLimit, func(c *cluster) {
		began := c.world.Now()
		last := c.cutPowerUnderAWrite("4111-1111")
		c.expectSetAside(last, history.IsTail, "4111-1111")
		c.expect(c.pass(began + c.shape.node.HistoryAge - c.world.Now()))
		if files := c.filesWith("4111-1111"); len(files) > 0 {
			c.violate("the value is still in %s", files)
		}
	})
}

func TestAFailoverSetsNoUnsavedWriteAside(t *testing.T) {
	for name, restart := range map[string]bool{"alone": false, "and a later restart of the set": true} {
		t.Run(name, func(t *testing.T) {
			playTails(t, setAmongSeven, 3, 0, func(c *cluster) {
				old := c.logAlone("sold")
				c.crash("fault: power cut", true, old)
				c.expect(c.pass(roleLimit))
				if restart {
					set := c.membersOfFirst()
					c.crash("fault: power cut", true, set...)
					for _, s := range set {
						s.start()
					}
					c.expect(c.pass(roleLimit))
				}
				c.eachLink(old, c.world.Heal)
				old.start()
				c.expect(c.pass(roleLimit))
				c.expect(c.settle())
				c.expectSetAside(old, orphanOrTail)
				c.call(c.active()).send("GETDEL seat").expect(`$"free"`)
			})
		})
	}
}
