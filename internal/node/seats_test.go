//go:build !race

package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/baton/internal/node"
)

// changes returns those that have come, in any kind of event.
func (c *follower) changes() (all [][]any) {
	for events := []any{nil}; len(events) > 0; {
		events, _ = c.call("CHANGES.READ", "BLOCK", "100").([]any)
		for _, event := range events {
			changes, _ := event.([]any)[4].([]any)
			for _, change := range changes {
				all = append(all, change.([]any))
			}
		}
	}
	return all
}

// roomyJournal takes the record of holdSeats, as any real node's does.
func roomyJournal(_ int, cfg *node.Config) { cfg.JournalBytes = 16 << 20 }

func (l *line) holdSeats(seats int, ms string) {
	args := []string{"HSETEX", "seats", "PX", ms, "FIELDS", strconv.Itoa(seats)}
	for i := range seats {
		args = append(args, strconv.Itoa(i), "ada")
	}
	l.call(args...)
}

func TestHoldsExpireOnTimeAfterAFailover(t *testing.T) {
	const seats = 20_000
	f := newFleet(t, 4, 1, roomyJournal)
	f.world.ShortIO = 0
	first := f.named(f.awaitSettled().Partitions[0].Active)
	var deadline int
	f.clients(first, 1, func(int) {
		writer := f.dial(first, first)
		writer.holdSeats(seats, "60000")
		writer.call("HPERSIST", "seats", "FIELDS", "1", "0")
		deadline = writer.call("HPEXPIRETIME", "seats", "FIELDS", "1", "1").([]any)[0].(int)
	})()
	f.lose("the active", func(n *fleetNode) bool { return n == first })
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		accepting := f.dial(active, active).follow("SNAPSHOT", "ACCEPT", "touch-fields", "ACCEPT", "expire-fields")
		other := f.dial(active, active).follow("SNAPSHOT")
		count := func(c *follower) map[string]int {
			members := map[string]int{}
			for _, change := range c.changes() {
				op, value := change[1].(string), change[4].([]any)
				for pair := range slices.Chunk(value, 2) {
					members[op+" "+pair[1].(string)]++
				}
				if late := change[6].(int) - deadline; op == "expire-fields" && (change[5] != deadline || late < 0 || late > 250) {
					t.Errorf("fields of deadline %v, which should be %d, expired at %v", change[5], deadline, change[6])
				}
			}
			return members
		}
		if got := count(accepting); got[fmt.Sprint("touch-fields ", deadline)] < seats-1 {
			t.Errorf("the stream gave %v", got)
		}
		if got := count(other); got["put ada"]+got["patch ada"] != seats || len(got) > 2 {
			t.Errorf("a consumer that does not accept deadlines got %v", got)
		}
		active.process.Sleep(time.Duration(int64(deadline)-active.process.Wall().UnixMilli())*time.Millisecond + time.Second)
		if got := count(accepting); len(got) != 1 || got["expire-fields ada"] != seats-1 {
			t.Errorf("after the deadline, the stream gave %v", got)
		}
		if got := count(other); len(got) != 1 || got["patch $-1"] != seats-1 {
			t.Errorf("after the deadline, the other got %v", got)
		}
	})()
}

// A reader polls across the deadline, and so comes before the node's own expiry.
func TestNoCommandShowsAFieldPastItsDeadline(t *testing.T) {
	const seats = 40_000
	f := newFleet(t, 3, 1, roomyJournal)
	f.world.ShortIO = 0
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		c, watcher := f.dial(active, active), f.dial(active, active)
		for _, script := range []string{ // each gives 0 once the fields have gone
			"redis.call('HLEN', KEYS[1])", "redis.call('EXISTS', KEYS[1])", "redis.call('HEXISTS', KEYS[1], '39999')",
			"#redis.call('HSCAN', KEYS[1], 0)[2]", "redis.call('HTTL', KEYS[1], 'FIELDS', 1, '39999')[1] + 2",
		} {
			c.holdSeats(seats, "30")
			deadline := c.call("HPEXPIRETIME", "seats", "FIELDS", "1", "1").([]any)[0].(int)
			watcher.call("WATCH", "seats")
			for now := 0; now < deadline; {
				reply := c.call("EVAL", "local t = redis.call('TIME') return {t[1] * 1000 + math.floor(t[2] / 1000), "+script+"}", "1", "seats").([]any)
				if now = reply[0].(int); (reply[1] == 0) != (now >= deadline) {
					t.Fatalf("%s gave %v, %d ms after the deadline", script, reply[1], now-deadline)
				}
			}
			watcher.call("MULTI")
			watcher.call("PING")
			if reply := watcher.call("EXEC").([]any); len(reply) > 0 {
				t.Errorf("a watch outlived the fields: %v", reply)
			}
		}
	})()
}

func TestAConsumerBehindABitmapGetsEveryStateOfIt(t *testing.T) {
	f := newFleet(t, 3, 1)
	f.world.ShortIO = 0
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		dice, writer := rand.New(rand.NewPCG(1, 1)), f.dial(active, active)
		before := active.Keeper().Journal.Written()
		for i := range 2000 {
			switch key := fmt.Sprint("{k}", dice.IntN(2)); {
			case i%700 == 699:
				writer.call("DEL", key)
			case i%500 == 499:
				writer.call("BITOP", "NOT", key, key)
			case i%50 == 49:
				writer.call("EXPIRE", key, "1000")
			default:
				writer.call("BITFIELD", key, "INCRBY", "u3", strconv.Itoa(dice.IntN(20_000)), "1")
			}
		}
		if bytes := active.Keeper().Journal.Written() - before; bytes > 2000*200 {
			t.Errorf("2,000 writes of three bits put %d bytes in the journal", bytes)
		}
		accepting, other := f.dial(active, active).follow("START", "ACCEPT", "overwrite"), f.dial(active, active).follow("START")
		accepting.drain()
		if other.drain(); other.ops["overwrite"] > 0 || accepting.ops["overwrite"] < 1800 || !slices.Equal(other.states, accepting.states) {
			t.Errorf("one consumer got %v, and the other %v and then %q", accepting.ops, other.ops, other.ended)
		}

		writer.call("EVAL", "for i = 0, 19999 do redis.call('BITFIELD', KEYS[1], 'INCRBY', 'u1', i, 1) end", "1", "{k}0") // 48 MiB, as puts
		if other.drain(); other.ended != "" || other.keys["{k}0"] != writer.call("GET", "{k}0") {
			t.Errorf("after a script that wrote every bit, the stream ended as %q, with %v", other.ended, other.ops)
		}
	})()
}
