package check

import "slices"

// sort is given each call in the record's order. It notes the little that other partitions' rules need of the call,
// and puts it on the shelves where it is judged.
func (k *checker) sort(c *call) {
	if c = k.timed(c); c.Kind == KindCached {
		if c.Turn.Began = c.Sent; c.hasCommands() && len(c.args()) == 2 {
			k.shelves.put(shelf{topic: ofCaches}, c)
		}
		return
	}
	if c.Kind != KindCall {
		if c.Turn.Began = c.Sent; c.Kind == KindPublish {
			k.noteNeeds(c, k.partitionsOfMessage(c))
		}
		k.shelves.put(shelf{topic: ofMessages}, c)
		return
	}
	if !k.classify(c) {
		return
	}
	k.noteMark(c)
	k.noteForwardable(c)
	k.noteTimedKeys(c)
	k.noteNamed(c)
	k.noteTurn(c)
	k.noteRun(c)
	k.noteRead(c)
	k.checkRoom(c)
	switch {
	case k.mayBeEvicted(c):
		needs := []int{PartitionOf(Tag(c.args()[1]), k.count)}
		k.noteNeeds(c, needs)
		k.noteSilence(c, needs)
		k.shelves.put(shelf{topic: ofCaches}, c)
	case isStreamCall(c):
		k.checkTimely(c)
		k.sortStreamCall(c)
	case flushes(c), sweeps(c):
		if k.noteNeeds(c, k.sweptBy(c)); flushes(c) {
			k.noteFlush(c)
		}
		k.noteSilence(c, k.sweptBy(c))
		k.shelves.put(shelf{topic: ofSweeps}, c)
	case spansSlots(c):
		k.sortCommand(c, k.markedParts(c))
	default:
		k.sortCommand(c, k.split(c))
	}
	if c.Relayed {
		k.noteOutcome(c)
		if blocksFor(c) <= 0 {
			k.shelves.put(shelf{topic: ofGateways}, c)
		}
	}
}

// classify settles what became of a call, and reports whether it is well formed.
func (k *checker) classify(c *call) bool {
	if !c.hasCommands() || c.Sent < 0 || c.Got < c.Sent || c.got >= forever {
		k.violate(RuleRecord, "a call is empty, or its times are impossible").by(c)
		return false
	}
	code, refusals := Code(c.Reply), refusals
	if _, c.Relayed = k.gateways.timeouts[c.Node]; c.Relayed {
		refusals = gatewayRefusals
	}
	switch {
	case c.Answered() && (c.Reply != nil || len(c.Commands) == 1):
		k.report.Answered++
	case c.Answered(), c.Broken == "" && slices.Contains(refusals, code): // the first is an EXEC that WATCH stopped
		c.Fate = refused
		k.report.Refused++
	default:
		if c.Broken == "" && code != "UNKNOWN" {
			k.violate(RuleReply, "a well-formed request got an error that is neither a refusal nor UNKNOWN").by(c)
		}
		c.Fate = doubtful
		k.report.Doubtful++
	}
	return true
}

// markWriter is the call that may write a mark.
type markWriter struct {
	serial int
	sent   int64
}

func (k *checker) noteMark(c *call) {
	if other, taken := k.marked[c.Mark]; taken {
		k.violate(RuleRecord, "two calls have one mark").by(k.recall(other.serial), c)
	} else if c.Mark != "" {
		k.marked[c.Mark] = markWriter{c.Serial, c.sent}
	}
}

func (k *checker) shelve(partition int, c *call) {
	k.partitions[partition] = true
	k.shelves.put(shelf{topic: ofPartition, partition: partition}, c)
}

// sortCommand is given a call's parts, or just the call. The rules for blocking pops need a divided call too.
func (k *checker) sortCommand(c *call, parts []*call) {
	var all, told []int
	for _, part := range parts {
		tag, _, _ := shape(part)
		all = append(all, PartitionOf(tag, k.count))
	}
	k.noteDoubts(c, all)
	k.noteNeeds(c, all)
	k.noteSilence(c, all)
	k.noteMember(c, all)
	for _, part := range parts {
		tag, _, known := shape(part)
		if !known {
			k.violate(RuleRecord, "the model does not know this call").by(part)
			continue
		}
		id := PartitionOf(tag, k.count)
		if part != c {
			c.Role, part.Role = divided, portion
		}
		if part != c && !slices.Contains(told, id) {
			told = append(told, id)
			k.shelve(id, c)
		}
		k.shelve(id, part)
	}
}

func (k *checker) sortStreamCall(c *call) {
	switch args := c.args(); {
	case args[0] == "CHANGES.INFO":
	case args[0] == "CHANGES.READ":
		k.sortRead(c)
	case len(args) < 2:
		k.violate(RuleRecord, "the call names no partition").by(c)
	default:
		id := int(number(args[1]))
		if args[0] == "CHANGES.OPEN" {
			if k.opened[c.conn] == nil {
				k.opened[c.conn] = map[int]bool{}
			}
			k.opened[c.conn][id] = true
		}
		k.shelve(id, c)
	}
}

// sortRead gives each partition its own events. A read that has none concerns all of its connection's streams.
func (k *checker) sortRead(c *call) {
	events, err := ParseRead(c.Reply)
	if c.Fate == answered && err != nil {
		k.violate(RuleReply, "%v", err).by(c)
		return
	}
	if c.Fate != answered || len(events) == 0 {
		for id := range k.opened[c.conn] {
			k.shelve(id, c)
		}
		return
	}
	shares := map[int][]any{}
	for i, e := range events {
		shares[e.Partition] = append(shares[e.Partition], c.Reply.([]any)[i])
	}
	for id, share := range shares {
		event := *c.Event
		event.Reply = share
		k.shelve(id, newCall(&event, c.notes))
	}
}
