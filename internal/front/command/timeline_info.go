package command

import (
	"cmp"
	"math"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/timeline"
)

// XINFO.

func (c *Call) describedTimeline() (timeline.View, bool) {
	v, ok := c.timeline(c.Args[2])
	return v, ok && (v.Exists() || c.fail(errNoSuchKey))
}

func countReaders(v timeline.View) int {
	return v.OfKind(timeline.Group).Len() + v.OfKind(timeline.Consumer).Len()
}

func byReaders(c *Call) int { return countReaders(c.anyTimeline(c.Args[2])) * rowCost }

const defaultFullCount = 10

func byDescription(c *Call) int {
	v, count := c.anyTimeline(c.Args[2]), defaultFullCount
	switch len(c.Args) {
	case 3:
		return partSize(v.Value, 2)
	case 6:
		if n, _ := resp.ParseInt(c.Args[5]); n == 0 || n > defaultFullCount {
			count = min(cmp.Or(int(n), v.Len()), v.Len())
		}
	}
	return byReaders(c) + 2*partSize(v.Value, min((1+countReaders(v))*count, v.Len()))
}

func idField(w *resp.Writer, name string, id timeline.ID) {
	w.BulkString(name)
	writeID(w, id)
}

func nameField(w *resp.Writer, name []byte) {
	w.BulkString("name")
	w.Bulk(name)
}

func optionalField(w *resp.Writer, name string, n int64, known bool) {
	if w.BulkString(name); known {
		w.Int(n)
	} else {
		w.Null()
	}
}

func progressFields(w *resp.Writer, p *timeline.Progress, group *timeline.Row) {
	idField(w, "last-delivered-id", group.ID)
	optionalField(w, "entries-read", group.Count, group.Count != timeline.None)
	lag, known := p.Lag(group)
	optionalField(w, "lag", lag, known)
}

func xinfoGroups(c *Call) {
	v, ok := c.describedTimeline()
	if !ok {
		return
	}
	w, groups, progress := c.Out, v.OfKind(timeline.Group), v.Progress()
	w.Array(groups.Len())
	for group := range v.Rows(groups) {
		w.Map(6)
		nameField(w, group.Group)
		intField(w, "consumers", v.InGroup(timeline.Consumer, group.Group).Len())
		intField(w, "pending", v.InGroup(timeline.Pending, group.Group).Len())
		progressFields(w, &progress, &group)
	}
}

func xinfoConsumers(c *Call) {
	v, ok := c.describedTimeline()
	if !ok {
		return
	}
	group, ok := c.groupOfSubcommand(v)
	if !ok {
		return
	}
	since := func(ms int64) int {
		if ms == timeline.None {
			return timeline.None
		}
		return int(max(c.Tx.Now()-ms, 0))
	}
	w, consumers := c.Out, v.InGroup(timeline.Consumer, group.Group)
	w.Array(consumers.Len())
	for consumer := range v.Rows(consumers) {
		w.Map(4)
		nameField(w, consumer.Consumer)
		intField(w, "pending", v.OwnedBy(&consumer).Len())
		intField(w, "idle", since(consumer.SeenMs))
		intField(w, "inactive", since(consumer.ActiveMs))
	}
}

// fullCount returns how many items of each list XINFO STREAM FULL is to give.
func (c *Call) fullCount(args [][]byte) (int, bool) {
	switch {
	case !Is(args[0], "full") || len(args) > 1 && (len(args) != 3 || !Is(args[1], "count")):
		return 0, c.badSubcommand()
	case len(args) == 1:
		return defaultFullCount, true
	}
	n, ok := c.integer(args[2])
	if n < 0 {
		n = defaultFullCount
	}
	return cmp.Or(int(n), math.MaxInt), ok
}

func xinfoStream(c *Call) {
	v, ok := c.describedTimeline()
	if !ok {
		return
	}
	w, entries := c.Out, v.OfKind(timeline.Entry)
	if len(c.Args) > 3 {
		if count, ok := c.fullCount(c.Args[3:]); ok {
			c.describeFully(v, count)
		}
		return
	}
	w.Map(10)
	headFields(w, v.Progress())
	intField(w, "groups", v.OfKind(timeline.Group).Len())
	for i, s := range [...]timeline.Span{entries.First(1), entries.Last(1)} {
		if w.BulkString([...]string{"first-entry", "last-entry"}[i]); s.Len() == 0 {
			w.Null()
		}
		for entry := range v.Rows(s) {
			writeEntry(w, entry.ID, entry.Fields)
		}
	}
}

// headFields gives the two figures of Redis's own structure as if it had full blocks, since clients expect them.
func headFields(w *resp.Writer, p timeline.Progress) {
	blocks := (int(p.Length) + blockEntries - 1) / blockEntries
	intField(w, "length", int(p.Length))
	intField(w, "radix-tree-keys", blocks)
	intField(w, "radix-tree-nodes", blocks+1)
	idField(w, "last-generated-id", p.Head.ID)
	idField(w, "max-deleted-entry-id", p.Head.MaxDeleted)
	intField(w, "entries-added", int(p.Head.Count))
	idField(w, "recorded-first-entry-id", p.First)
}

func (c *Call) describeFully(v timeline.View, count int) {
	w, groups, progress := c.Out, v.OfKind(timeline.Group), v.Progress()
	w.Map(9)
	headFields(w, progress)
	w.BulkString("entries")
	writeEntries(w, v, v.OfKind(timeline.Entry).First(count), false)
	w.BulkString("groups")
	w.Array(groups.Len())
	for group := range v.Rows(groups) {
		w.Map(7)
		nameField(w, group.Group)
		progressFields(w, &progress, &group)
		c.pendingFields(v, v.InGroup(timeline.Pending, group.Group), count, true)
		consumers := v.InGroup(timeline.Consumer, group.Group)
		w.BulkString("consumers")
		w.Array(consumers.Len())
		for consumer := range v.Rows(consumers) {
			w.Map(5)
			nameField(w, consumer.Consumer)
			intField(w, "seen-time", int(c.dateOf(c.Args[2], consumer.SeenMs)))
			intField(w, "active-time", int(c.dateOf(c.Args[2], consumer.ActiveMs)))
			c.pendingFields(v, v.OwnedBy(&consumer), count, false)
		}
	}
}

func (c *Call) pendingFields(v timeline.View, s timeline.Span, count int, withOwner bool) {
	w := c.Out
	intField(w, "pel-count", s.Len())
	w.BulkString("pending")
	w.Array(s.First(count).Len())
	for pending := range v.Pendings(s.First(count)) {
		if withOwner {
			w.Array(4)
			writeID(w, pending.ID)
			w.Bulk(pending.Consumer)
		} else {
			w.Array(3)
			writeID(w, pending.ID)
		}
		w.Int(c.dateOf(c.Args[2], pending.SeenMs))
		w.Int(pending.Count)
	}
}
