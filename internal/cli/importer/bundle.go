package importer

import (
	"container/list"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/redisio"
)

const (
	// lanes is how many connections carry one snapshot. While some wait for their replies, the others send.
	lanes = 6
	// A bundle is sent once it has bundleBytes, or if it is the oldest when all have heldBytes.
	bundleBytes, heldBytes = 32 << 10, 32 << 20
	// One that held less than spareBytes is used again.
	spareBytes = 8 << 10
	// A lane sends bundles when it has this many bytes of them.
	laneBytes = 512 << 10
)

type place struct{ database, slot int }

// A bundle is commands on one slot.
type bundle struct {
	place
	redisio.Queue
	keys int64 // that it completes
	age  *list.Element
}

// spareBundles saves growing each bundle from nothing, on the one goroutine that reads the snapshot.
var spareBundles = sync.Pool{New: func() any { return new(bundle) }}

// A bundler gathers a load's commands by slot, and sends each bundle as a transaction. That is one request and one record,
// whose cost to the nodes is most of what a small key's would be. A slot keeps to one lane, so a key's parts stay in order.
type bundler struct {
	asides
	ctx  context.Context
	at   place   // of the commands that are added
	last *bundle // that one was added to

	open  map[place]*bundle
	order list.List // the same, oldest first
	held  int       // bytes, in those
	lanes [lanes]struct {
		batch []*bundle
		bytes int
		queue chan []*bundle
	}
}

func newBundler(ctx context.Context, group *errgroup.Group, j *job) *bundler {
	b := &bundler{asides: j.asides, ctx: ctx, open: map[place]*bundle{}}
	for i := range b.lanes {
		queue := make(chan []*bundle, 1)
		b.lanes[i].queue = queue
		group.Go(func() error { return j.carry(ctx, queue) })
	}
	return b
}

func (j *job) carry(ctx context.Context, queue <-chan []*bundle) error {
	c, err := j.target.dial(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	for batch := range queue {
		var keys int64
		for _, b := range batch {
			c.Select(b.database)
			c.AddTransaction(&b.Queue)
			if keys += b.keys; b.Bytes() < spareBytes {
				spareBundles.Put(b)
			}
		}
		if err := finish(c, len(j.caches) > 0); err != nil {
			return err
		}
		j.loaded.Add(keys)
	}
	return nil
}

// Add makes room first, so that the last bundle is still open afterwards.
func (b *bundler) Add(name string, args ...[]byte) {
	if full := b.open[b.at]; full != nil && full.Bytes() >= bundleBytes {
		b.send(full)
	}
	for b.held > heldBytes {
		b.sendOldest()
	}
	if b.last = b.open[b.at]; b.last == nil {
		b.last = spareBundles.Get().(*bundle)
		b.last.place, b.last.keys = b.at, 0
		b.last.Reset()
		b.open[b.at] = b.last
		b.last.age = b.order.PushBack(b.last)
	}
	b.held -= b.last.Bytes()
	b.last.Add(name, args...)
	b.held += b.last.Bytes()
}

// Commit starts a new bundle in a new batch. A lane takes that only if the last has succeeded.
func (b *bundler) Commit(add func()) {
	b.send(b.last)
	b.pass(b.at.slot % lanes)
	add()
}

func (b *bundler) sendOldest() { b.send(b.order.Front().Value.(*bundle)) }

func (b *bundler) send(full *bundle) {
	delete(b.open, full.place)
	b.order.Remove(full.age)
	b.held -= full.Bytes()
	i := full.slot % lanes
	l := &b.lanes[i]
	if l.batch, l.bytes = append(l.batch, full), l.bytes+full.Bytes(); l.bytes >= laneBytes {
		b.pass(i)
	}
}

func (b *bundler) pass(lane int) {
	l := &b.lanes[lane]
	select {
	case l.queue <- l.batch:
	case <-b.ctx.Done():
	}
	l.batch, l.bytes = nil, 0
}

// close sends all that is left, or else drops it.
func (b *bundler) close(send bool) {
	for send && b.order.Len() > 0 {
		b.sendOldest()
	}
	for i := range b.lanes {
		if send {
			b.pass(i)
		}
		close(b.lanes[i].queue)
	}
}
