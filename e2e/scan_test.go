package e2e_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

// A page is answered by the worker if it is short and all saved, and else by another thread.
func TestScanGivesEachKeyOnceWhateverThePageAndTheWrites(t *testing.T) {
	const keys = 5000
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 16})
	client := redis.NewClient(&redis.Options{Addr: c.Node(0).Addr})
	defer client.Close()
	fill := func(ctx context.Context) error {
		pipe := client.Pipeline()
		for i := range keys {
			pipe.Set(ctx, fmt.Sprint("key:", i), "v", 0)
		}
		_, err := pipe.Exec(ctx)
		return err
	}
	scan := func() {
		for _, count := range []int64{20, 500, keys} {
			seen, given := map[string]bool{}, 0
			pages := client.Scan(t.Context(), 0, "", count).Iterator()
			for key := range pages.Vals(t.Context()) {
				seen[key] = true
				given++
			}
			if pages.Err() != nil || len(seen) != keys || given != keys {
				t.Errorf("pages of %d gave %d keys, %d of them different: %v", count, given, len(seen), pages.Err())
			}
		}
	}
	if err := fill(t.Context()); err != nil {
		t.Fatal(err)
	}
	scan()

	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	writing.Go(func() {
		for ctx.Err() == nil {
			if err := fill(t.Context()); err != nil {
				t.Error(err)
				return
			}
		}
	})
	scan()
	stop()
	writing.Wait()
}

func TestAClientWithAnOldMapScansAndFlushesEveryKey(t *testing.T) {
	const keys = 3000
	c := testcluster.New(t, testcluster.Options{Partitions: 16})
	app := appOf(t, c)
	succeeds(app.Pipelined(t.Context(), func(pipe redis.Pipeliner) error {
		for i := range keys {
			pipe.Set(t.Context(), fmt.Sprint("key:", i), "v", 0)
		}
		return nil
	}))(t)
	noError(t, c.Node(3).Terminate())
	noError(t, c.Node(3).Restart(t.Context()))
	noError(t, c.WaitSettled(t.Context()))

	seen := map[string]bool{}
	for _, addr := range c.Addrs()[:3] { // as a map from the node's absence lists them
		node := redis.NewClient(&redis.Options{Addr: addr})
		defer node.Close()
		pages := node.Scan(t.Context(), 0, "", 50).Iterator()
		for key := range pages.Vals(t.Context()) {
			seen[key] = true
		}
		noError(t, pages.Err())
		noError(t, node.FlushAll(t.Context()).Err())
	}
	if left := succeeds(app.DBSize(t.Context()).Result())(t); len(seen) != keys || left != 0 {
		t.Errorf("the scan found %d keys of %d, and the flush left %d", len(seen), keys, left)
	}
}
