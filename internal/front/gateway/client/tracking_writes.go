package client

import (
	"bytes"
	"slices"

	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/gateway/tracking"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// A write's reply waits until the gateway's other connections have their invalidations (tracking/written.go). It waits in
// the output, as for a slow socket, so that trails need to know nothing of it.

// telling is such a wait, which holds back the output from some place on.
type telling struct {
	tracking.Written
	start int64 // among all the bytes that the client is sent
	until host.Instant
}

// tellReaders is given a write that a node has just answered, on a gateway where somebody tracks.
func (c *client) tellReaders(r *queue.Request) {
	w := c.worker
	var keys [][]byte
	for _, args := range r.Commands() {
		if spec, _ := c.state.Lookup(args); spec != nil && spec.Write && !spec.Publishes() {
			for key := range spec.Keys(args) {
				if len(keys) < maxUses && w.Hall.tracked.MayHaveReaders(key) {
					keys = append(keys, bytes.Clone(key))
				}
			}
		}
	}
	if keys == nil {
		return
	}
	t := &telling{start: c.sentBytes + int64(c.out.Unsent()), until: w.Now.Add(tracking.WaitTime)}
	if c.head != nil { // whose reply it holds back too
		t.until = min(t.until, c.HeadDue())
	}
	q := r.LastQueue()
	t.Database, t.Keys, t.Then = q.Account.Nodes.Settings.DatabaseOf(record.PartitionID(q.Partition)), keys, c.task.Post
	if c.tracker != nil {
		t.By = c.tracker.reader
	}
	c.tellings = append(c.tellings, t)
	w.Hall.tracked.Tell(&t.Written)
}

// isTelling reports, right after a write, that some output waits for that. The task runs again when it may go.
func (c *client) isTelling() bool { return c.tellings != nil && c.out.Unsent() > 0 }

// sendable returns how much of the output need not wait for that.
func (c *client) sendable(now host.Instant) int {
	first := slices.IndexFunc(c.tellings, func(t *telling) bool { return !t.Told() && now < t.until })
	if first < 0 || c.gone {
		c.tellings = nil
		return c.out.Unsent()
	}
	c.tellings = c.tellings[first:]
	c.task.RunBy(c.tellings[0].until)
	return min(max(int(c.tellings[0].start-c.sentBytes), 0), c.out.Unsent()) // dropping replies moves the places
}
