package check

import "slices"

// At format level 4, a gateway may run a command such as MGET as one part for each slot. So the checker takes such a call apart, and judges
// each part as a transaction. If the call had to be atomic, the parts are then put together as a crossing's are.

// anyReply stands for a part's share of a sum, where the sum does not give it away.
type anyReply struct{}

// single names the command that does to one key what each of these does to many.
var single = map[string]string{"MGET": "GET", "MSET": "SET", "DEL": "DEL", "EXISTS": "EXISTS"}

func spansSlots(c *call) bool {
	name := c.args()[0]
	return c.Relayed && single[name] != "" && (len(c.args()) > 2 || single[name] != name)
}

// keysOfBare returns each key of a bare command, with its value if it has one.
func keysOfBare(c *call) [][]string {
	width := 1
	if c.args()[0] == "MSET" {
		width = 2
	}
	return slices.Collect(slices.Chunk(c.args()[1:], width))
}

func hasSeveralGroups(c *call) bool {
	return slices.ContainsFunc(keysOfBare(c), func(args []string) bool { return Tag(args[0]) != Tag(c.args()[1]) })
}

// markedParts is called once for each such call.
func (k *checker) markedParts(c *call) []*call {
	if c.Crosses = c.Atomic; c.Crosses {
		k.report.Crossings++
		k.crossings.all[c.Serial] = &crossing{run: k.gateways.runs[c.conn]}
	}
	parts := k.takeApart(c)
	for _, part := range parts {
		if c.args()[0] == "MSET" {
			k.noteMark(part)
		}
	}
	return parts
}

// takeApart returns a call for each group among the keys, in the order in which they are first named.
func (k *checker) takeApart(c *call) (parts []*call) {
	name, keys := c.args()[0], keysOfBare(c)
	replies := k.repliesByKey(c, len(keys))
	partOf := map[string]*call{}
	for i, args := range keys {
		part := partOf[Tag(args[0])]
		if part == nil {
			event, copied := *c.Event, *c
			event.Who, event.Commands = c.Who+", part of "+name, nil
			if replies != nil {
				event.Reply = []any{}
			}
			if part, copied.Event = &copied, &event; name == "MSET" {
				part.Mark = args[len(args)-1]
			}
			partOf[Tag(args[0])], parts = part, append(parts, part)
		}
		if part.Commands = append(part.Commands, slices.Concat([]string{single[name]}, args)); replies != nil {
			part.Reply = append(part.Reply.([]any), replies[i])
		}
	}
	for _, part := range parts {
		part.Commands = slices.Concat([][]string{{"MULTI"}}, part.Commands, [][]string{{"EXEC"}})
	}
	return parts
}

// repliesByKey returns what each key would have answered by itself, or nil if the call failed.
func (k *checker) repliesByKey(c *call, keys int) []any {
	if c.Fate != answered {
		return nil
	}
	var each any = anyReply{}
	values, _ := c.Reply.([]any)
	sum, isSum := c.Reply.(int64)
	switch name := c.args()[0]; {
	case name == "MGET" && len(values) == keys:
		return values
	case name == "MSET" && c.Reply == "OK":
		each = c.Reply
	case single[name] != name || !isSum || sum < 0 || sum > int64(keys):
		k.violate(RuleReply, "the reply does not fit the %d keys", keys).by(c)
	case sum == 0 || sum == int64(keys):
		each = count(sum > 0)
	}
	return slices.Repeat([]any{each}, keys)
}
