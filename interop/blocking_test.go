//go:build interop

package interop

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
	"example.com/baton/internal/testing/valkey"
)

// BenchmarkBlockingPops times a job from its push until a blocked worker has it, beside a Valkey that syncs every write.
func BenchmarkBlockingPops(b *testing.B) {
	c := testcluster.New(b, testcluster.Options{Partitions: 64})
	gateway, err := c.StartGateway(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	status, err := c.Status(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	for _, server := range [][2]string{
		{"valkey", valkey.New(b, "--appendonly", "yes", "--appendfsync", "always", "--maxclients", "16000").Addr},
		{"node", c.Named(wire.PartitionOf(status, "jobs").Active).Addr},
		{"gateway", gateway.Addr},
	} {
		for _, shape := range []struct{ waiters, batch, bytes int }{{1, 1, 16}, {1, 1, 64 << 10}, {10_000, 1, 16}, {10_000, 1000, 16}} {
			b.Run(fmt.Sprintf("%s/waiters=%d/batch=%d/bytes=%d", server[0], shape.waiters, shape.batch, shape.bytes), func(b *testing.B) {
				handOutJobs(b, server[1], shape.waiters, shape.batch, strings.Repeat("x", shape.bytes))
			})
		}
	}
}

// handOutJobs pushes a batch of jobs at a time, and waits until workers have them all.
func handOutJobs(b *testing.B, addr string, waiters, batch int, job string) {
	client, taken := redis.NewClient(&redis.Options{Addr: addr, PoolSize: waiters + 1, ReadBufferSize: 4 << 10, WriteBufferSize: 4 << 10}), make(chan error, waiters)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer client.Close()
	for range waiters {
		workers.Go(func() {
			for err := error(nil); err == nil; taken <- err {
				err = client.BLPop(b.Context(), 0, "jobs").Err()
			}
		})
	}
	for !strings.Contains(client.Info(b.Context(), "clients").Val(), fmt.Sprintf("blocked_clients:%d\r", waiters)) && len(taken) == 0 {
		time.Sleep(50 * time.Millisecond)
	}
	for jobs := slices.Repeat([]string{job}, batch); b.Loop(); {
		err := client.RPush(b.Context(), "jobs", jobs).Err()
		for i := 0; i < batch && err == nil; i++ {
			err = <-taken
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
