package check

import (
	"slices"
	"strings"
	"time"
)

// A value that a client keeps is stale once a later read has given another. Its invalidation is then due.
//
// A database that evicts is not in the model. Each of its keys is written once, and may go at any time, but for good.
// Any other database that loses a key fails the model.

const (
	// invalidationTime is how long one may take while its partition is well, and lostTouchTime while it is not.
	invalidationTime = int64(500 * time.Millisecond)
	lostTouchTime    = int64(4*time.Second) + invalidationTime
)

// caches is what the record says of both.
type caches struct {
	database int                // that evicts, or 0
	reads    map[string][]*call // of each key that is cached or may be evicted, if they were answered
}

func (k *checker) mayBeEvicted(c *call) bool {
	return k.caches.database != 0 && len(c.args()) > 1 && DatabaseOf(Tag(c.args()[1])) == k.caches.database
}

// noteRead is given every call.
func (k *checker) noteRead(c *call) {
	if args := c.args(); len(args) == 2 && args[0] == "GET" && c.Fate == answered && k.caches.database != 0 {
		k.caches.reads[args[1]] = append(k.caches.reads[args[1]], c)
	}
}

func (k *checker) checkCaches() {
	for c := range k.shelves.all(shelf{topic: ofCaches}) {
		switch key := c.args()[1]; {
		case c.Kind == KindCached:
			k.checkKept(c, key)
		case c.args()[0] == "SET" && len(c.args()) == 3:
			k.checkPage(c, key)
		}
	}
}

func (k *checker) checkKept(kept *call, key string) {
	k.report.Cached++
	var frozen []span
	for _, f := range k.faults.spans {
		if slices.Contains(f.Nodes, kept.Node) {
			frozen = append(frozen, f.span())
		}
	}
	out := k.outagesFor(kept, []int{PartitionOf(Tag(key), k.count)})
	for _, later := range k.caches.reads[key] {
		if later.sent <= kept.got || later.got >= kept.Ended-kept.Margin || equalReplies(later.Reply, kept.Reply) {
			continue
		}
		stale := span{later.got, kept.Ended - kept.Margin}
		took := int64(float64(stale.to-stale.from)*(1-k.ClockDrift)) - k.stalledFor(&call{sent: stale.from, got: stale.to})
		if took-out.cover(stale) > invalidationTime || took-union(frozen).cover(stale) > lostTouchTime {
			k.violate(RuleStale, "a client still had a value %v after another had seen it change", time.Duration(stale.to-stale.from)).by(kept, later)
			return
		}
	}
}

// checkPage is given the one write of a key that may be evicted.
func (k *checker) checkPage(write *call, key string) {
	losses := k.lossesOf(PartitionOf(Tag(key), k.count))
	var gone *call // the first read to show that
	for _, read := range k.caches.reads[key] {
		if read.Reply == nil && write.Fate == answered && write.got < read.sent && (gone == nil || read.got < gone.got) {
			gone = read
		}
	}
	if gone != nil {
		k.report.Evicted++
	}
	for _, read := range k.caches.reads[key] {
		switch {
		case read.Reply == nil:
		case read.Reply != write.args()[2] || write.Fate == refused && losses == nil:
			k.violate(RuleEvicted, "a cache gave a value that was never written").by(write, read)
		case gone != nil && gone.got < read.sent && losses.within(span{gone.sent, read.got}) == nil:
			k.violate(RuleEvicted, "an evicted key came back").by(gone, read)
		}
	}
}

// checkRoom is given every call. The other databases of a workload with a cache need little memory, which that must leave them.
func (k *checker) checkRoom(c *call) {
	if reply, _ := c.Reply.(Error); k.caches.database != 0 && strings.HasPrefix(reply.Text, errNodeFull) && !k.mayBeEvicted(c) {
		k.violate(RuleEvicted, "a write was refused for memory that a cache had").by(c)
	}
}

const errNodeFull = "OOM command not allowed when used memory"
