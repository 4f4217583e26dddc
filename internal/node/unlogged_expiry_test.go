//go:build !race

package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/node"
	"example.com/baton/internal/testing/known"
)

const unloggedKeys = 3000

// newChokedFleet returns one whose disks and journals are full, and when its keys fall due.
func newChokedFleet(t *testing.T, adjust ...func(int, *node.Config)) (f *fleet, due time.Duration) {
	const lifetime = 30 * time.Second
	f = newFleet(t, 3, 1, adjust...)
	f.awaitSettled()
	due = f.world.Now() + lifetime
	f.want("$-1", "EVAL", "for i = 1, ARGV[1] do redis.call('SET', KEYS[1] .. i, 'v', 'PX', ARGV[2]) end", "1", "{a}",
		fmt.Sprint(unloggedKeys), fmt.Sprint(lifetime.Milliseconds()))
	f.want("$-1", "EVAL", "for i = 1, 300 do redis.call('SET', KEYS[1] .. i, 'v') end", "1", "{spare}")
	f.run(3 * time.Second)
	for _, n := range f.nodes {
		n.fillDisk()
	}
	for i := 1; f.ask("DEL", fmt.Sprint("{spare}", i)) == ":1"; i++ {
		f.run(50 * ms)
	}
	f.want("-CLUSTERDOWN_UNAVAILABLE", "DEL", "{spare}300")
	f.want("v", "GET", "{a}1")
	return f, due
}

func TestAReadLeavesAnExpiryUnloggedOnlyOnceNoActiveCouldShowTheKey(t *testing.T) {
	f, due := newChokedFleet(t)
	f.run(due + 20*ms - f.world.Now())
	if f.want("$-1", "GET", "{a}1"); f.world.Now() < due+500*ms {
		t.Errorf("it was shown gone %v after its deadline, and a new active's time can be earlier than that", f.world.Now()-due)
	}
}

func TestExpiriesThatReadsLeftComeBeforeTheNextWrite(t *testing.T) {
	for _, failsOver := range []bool{false, true} {
		t.Run(fmt.Sprint("failover ", failsOver), func(t *testing.T) {
			f, due := newChokedFleet(t)
			f.run(due + 2*time.Second - f.world.Now())
			f.want("$-1", "GET", "{a}1")
			if failsOver {
				active := f.controller().Map().Entries[0].Active.Node
				f.lose("the active", func(n *fleetNode) bool { return n.Self() == active })
			}
			to := f.nodes[0]
			join := f.clients(to, 50, func(i int) { // so one of them asks as soon as there is room
				to.process.Sleep(time.Duration(i) * ms)
				reply, expired := f.call(to, "DEL", fmt.Sprint("{spare}", 300-i)), uint64(0)
				for _, n := range f.nodes {
					expired += n.arena.Expired()
				}
				if reply != ":1" || expired != unloggedKeys {
					t.Errorf("a delete gave %s after %d of %d expiries", reply, expired, unloggedKeys)
				}
			})
			for _, n := range f.nodes {
				n.freeDisk()
			}
			join()
		})
	}
}

func TestExpiriesThatReadsLeftComeBeforeTheFirstWriteAfterARestartOfAllNodes(t *testing.T) {
	f, due := newChokedFleet(t)
	f.run(due + 2*time.Second - f.world.Now())
	f.want("$-1", "GET", "{a}1")
	for i, n := range f.nodes {
		n.process.Kill()
		n.freeDisk()
		f.boot(i, n, false)
	}
	f.run(ms)
	f.clients(f.nodes[0], 30, func(i int) { // so that some are parked at the new active
		for f.call(f.nodes[i%3], "DEL", fmt.Sprint("{spare}", 300-i)) != ":1" {
			f.nodes[0].process.Sleep(ms / 10)
		}
		if expired := f.expired(); expired != unloggedKeys {
			t.Errorf("a delete came after %d of %d expiries", expired, unloggedKeys)
		}
	})()
}

func TestKnownIssueADeleteThatHasRoomPassesExpiriesThatHaveNone(t *testing.T) {
	f, due := newChokedFleet(t, func(i int, cfg *node.Config) { cfg.JournalBytes += int64(min(i, 1)) << 18 })
	f.run(due + 2*time.Second - f.world.Now())
	f.want("$-1", "GET", "{a}1")
	f.nodes[0].freeDisk() // the others' journals are larger, and have room for deletes
	f.run(3 * time.Second)
	f.want(":1", "DEL", "{spare}300")
	known.Issue(t, f.expired() == 0, "a delete came after %d of %d expiries", f.expired(), unloggedKeys)
}

func (f *fleet) expired() (keys uint64) {
	for _, n := range f.nodes {
		keys += n.arena.Expired()
	}
	return keys
}
