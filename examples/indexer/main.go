// Indexer keeps a search index of the keys with some prefixes, and answers GET /search?q=WORDS.
//
// Start any number under one name, and they share the partitions. Each indexes in memory those that it
// owns or stands by for. It answers for those that it owns, so a search asks every process.
package main

import (
	"context"
	"runtime"
	"sync"

	"example.com/baton/changes"
	"example.com/baton/examples/internal/example"
)

var (
	mu     sync.RWMutex
	shards []*shard // by partition
)

func main() { example.Main("indexer", "cart:,order:", run) }

func run(ctx context.Context, cfg changes.Config) error {
	cfg.InMemory = true
	cfg.Resync = true // an index cannot undo, so a rollback brings a new snapshot
	consumer, err := changes.Follow(ctx, cfg)
	if err != nil {
		return err
	}
	defer consumer.Close()
	shards = make([]*shard, consumer.PartitionCount())
	example.Serve(consumer, "/search", search)
	for {
		events, err := consumer.Poll(ctx)
		if err != nil {
			return err
		}
		applyAll(events)
		consumer.Acknowledge(events...)
		example.NoteLag(events)
	}
}

// applyAll shares a large batch among the cores. Each partition goes to one, so its events stay in order.
func applyAll(events []changes.Event) {
	const eventsEach = 256
	mu.Lock()
	defer mu.Unlock()
	var all sync.WaitGroup
	threads := min(runtime.GOMAXPROCS(0), 1+len(events)/eventsEach)
	for thread := range threads {
		all.Go(func() {
			for i := range events {
				if events[i].Partition%threads == thread {
					apply(&events[i])
				}
			}
		})
	}
	all.Wait()
}

func apply(e *changes.Event) {
	switch {
	case e.Kind == changes.KindSnapshotBegin:
		shards[e.Partition] = newShard()
	case e.Kind == changes.KindRollback || e.Reason == changes.Deposed:
		shards[e.Partition] = nil
	}
	for i := range e.Changes {
		shards[e.Partition].apply(&e.Changes[i])
	}
}

func search(partition int, query string) []changes.Change {
	mu.RLock()
	defer mu.RUnlock()
	if s := shards[partition]; s != nil {
		return s.search(appendWords(nil, []byte(query)))
	}
	return nil
}
