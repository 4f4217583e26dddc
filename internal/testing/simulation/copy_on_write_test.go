package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/testing/known"
	"example.com/baton/internal/testing/simhost"
)

// playOnDisksThatCopy starts with the secret in the key k, and in every snapshot, on file systems that copy on write.
// The plot's fill gives each disk a capacity.
func playOnDisksThatCopy(t *testing.T, capacity func(*simhost.Disk) int64, plot func(c *cluster, fill func())) {
	playWithAge(t, threeCopies, func(c *cluster) {
		resize := func(to func(*simhost.Disk) int64) {
			for _, s := range c.inService() {
				s.Disk().CopyOnWrite, s.Disk().Capacity = true, to(s.Disk())
			}
		}
		c.call(c.active()).send("SET k "+secret, "SET kept precious").expect("+OK", "+OK")
		c.expect(c.pass(2 * time.Second))
		c.snapshotAll()
		plot(c, func() { resize(capacity) })
		cutAllPower(c, nil)
		resize(func(*simhost.Disk) int64 { return 1 << 40 })
		c.heal()
		c.expect(c.settle())
		c.call(c.active()).send("GET kept", "EXISTS k").expect(`$"precious"`, ":0")
		c.expect(c.awaitForgotten(secret))
		if c.active().node.Keeper().Pool.Free() == 0 {
			c.violate("no room is held, though the disk has plenty again")
		}
	})
}

func TestADeletedValueLeavesFullDisksThatCopyOnWrite(t *testing.T) {
	for name, fillsAfter := range map[string]time.Duration{"before the delete": 0, "before its checkpoint": ms, "before its trim": testAge / 2} {
		t.Run("they fill "+name, func(t *testing.T) {
			t.Parallel()
			playOnDisksThatCopy(t, (*simhost.Disk).Used, func(c *cluster, fill func()) {
				if fillsAfter == 0 {
					fill()
				}
				c.call(c.active()).send("DEL k").expect(":1")
				if fillsAfter > 0 {
					c.expect(c.pass(fillsAfter))
					fill()
				}
				c.expect(c.pass(testAge - fillsAfter))
				if files := c.filesWith(secret); len(files) > 0 {
					c.violate("the value is still in %s", files)
				}
			})
		})
	}
}

func TestKnownIssueADeletedValueStaysOnDisksThatCopyOnWriteAndAreKeptFull(t *testing.T) {
	playOnDisksThatCopy(t, func(*simhost.Disk) int64 { return 0 }, func(c *cluster, fill func()) {
		c.call(c.active()).send("DEL k").expect(":1")
		fill()
		c.expect(c.pass(2 * testAge))
		files := c.filesWith(secret)
		known.Issue(t, len(files) > 0, "after twice the age, the value is in %s", files)
	})
}
