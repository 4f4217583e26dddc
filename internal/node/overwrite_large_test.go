//go:build !race

package node_test

import (
	"testing"

	"example.com/baton/internal/node"
)

// Past its first MiB, a record has overwrites of strings that began in it as puts.
func TestARecordOfPutsAndThenOverwritesIsStreamed(t *testing.T) {
	f := newFleet(t, 3, 1, func(_ int, cfg *node.Config) { cfg.JournalBytes = 16 << 20 }) // the record must fit
	f.world.ShortIO = 0
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		writer := f.dial(active, active)
		live := f.dial(active, active).follow("START")
		script := `for i = 1, 100 do redis.call('setbit', '{k}bits', i * 10003, 1) end
			for i = 1, 300 do redis.call('append', '{k}text', i) end return 1`
		if reply := writer.call("EVAL", script, "1", "k"); reply != 1 {
			t.Errorf("the script got %v", reply)
			return
		}
		check := func(name string, c *follower, seq int, accepts bool) {
			for try := 0; c.seq < seq && try < 100; try++ {
				c.drain()
			}
			if c.seq != seq || len(c.states) != seq || c.ended != "" || c.ops["overwrite"] > 0 != accepts {
				t.Errorf("the %s consumer got %v up to %d, and ended as %q", name, c.ops, c.seq, c.ended)
			}
			for _, key := range []string{"{k}bits", "{k}text"} {
				if c.keys[key] != writer.call("GET", key) {
					t.Errorf("the %s consumer has another %s", name, key)
				}
			}
		}
		check("live", live, 400, false)
		writer.call("SETBIT", "{k}bits", "3", "1")
		check("live", live, 401, false)
		check("late", f.dial(active, active).follow("START"), 401, false)
		check("accepting", f.dial(active, active).follow("START", "ACCEPT", "overwrite"), 401, true)
	})()
}

// To give an overwrite as a put, a node may have to search its record. Doing so for each of thousands would stop the stream.
func TestOneWriteToEachOfManyShortStringsIsLoggedAsPuts(t *testing.T) {
	f := newFleet(t, 3, 1, func(_ int, cfg *node.Config) { cfg.JournalBytes = 16 << 20 })
	f.world.ShortIO = 0
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		const keys = 1200
		writer := f.dial(active, active)
		writer.call("EVAL", "for i = 1, 1200 do redis.call('set', '{k}' .. i, ('x'):rep(1000)) end", "1", "k")
		writer.call("EVAL", "for i = 1, 1200 do redis.call('append', '{k}' .. i, 'y') end", "1", "k")
		c := f.dial(active, active).follow("START", "ACCEPT", "overwrite")
		for try := 0; c.seq < 2*keys && try < 100; try++ {
			c.drain()
		}
		if c.ops["put"] != 2*keys {
			t.Errorf("the consumer got %v", c.ops)
		}
	})()
}
