package check

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// To the model, a blocking pop is a pop at some moment of its call, which gives null if it finds nothing.
// That leaves one more thing to check: that it does not go on waiting while its key has an element.

// blockingPops are the forms that the workload sends, each on one key.
var blockingPops = map[string]command{
	"BLPOP": {3, true, "list", func(m *machine, e entry, _ []string) any { return withKey(e, m.pop(e, 0)) }},
	"BRPOP": {3, true, "list", func(m *machine, e entry, _ []string) any { return withKey(e, m.pop(e, len(e.items)-1)) }},
	// Only from a list to itself.
	"BRPOPLPUSH": {4, true, "list", func(m *machine, e entry, _ []string) any {
		if !e.exists() {
			return nil
		}
		last := len(e.items) - 1
		e.items = slices.Concat(e.items[last:], e.items[:last])
		return m.store(e, e.items[0])
	}},
	"BZPOPMIN": {3, true, "zset", func(m *machine, e entry, _ []string) any {
		if !e.exists() {
			return nil
		}
		least := e.byScore()[:2]
		m.remove(e, least)
		return []any{e.key, least[0], least[1]}
	}},
}

func init() {
	for name, c := range blockingPops {
		commands[name] = c
	}
}

func withKey(e entry, popped any) any {
	if popped == nil {
		return nil
	}
	return []any{e.key, popped}
}

// blocksFor is how long a call has asked to wait.
func blocksFor(c *call) int64 {
	args := c.args()
	if i := slices.Index(args, "BLOCK"); i > 0 && args[0] == "XREADGROUP" {
		return number(args[i+1]) * int64(time.Millisecond)
	}
	if _, blocks := blockingPops[args[0]]; !blocks {
		return 0
	}
	seconds, _ := strconv.ParseFloat(args[len(args)-1], 64)
	return int64(seconds * float64(time.Second))
}

// checkWoken is given a blocking pop that waited in calm times for longer than a gateway may take, and got null.
// No element may have been in its list for that long. One was there from its push until any call that shows it.
func (k *checker) checkWoken(waiter *call, allowed int64) {
	key := waiter.args()[1]
	for _, push := range k.calls {
		if args := push.args(); push.Fate != answered || args[0] != "LPUSH" && args[0] != "RPUSH" || args[1] != key {
			continue
		}
		due := max(push.got, waiter.sent) + allowed
		if due > waiter.Sent+blocksFor(waiter) {
			continue
		}
		for _, later := range k.calls {
			if args := later.args(); later.sent > due && len(args) > 1 && args[1] == key && strings.Contains(show(later.Reply), push.Mark) {
				k.violate(RulePrompt, "a blocking pop went on waiting while its list had an element").by(waiter, push, later)
				return
			}
		}
	}
}
