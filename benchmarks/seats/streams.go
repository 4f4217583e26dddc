package seats

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/changes"
	"example.com/baton/internal/cli/bench/load"
)

var measurements = []struct {
	name string
	run  func(context.Context, rig.Cluster, *redis.Client) error
}{
	{"expiry", expiry(20_000, 1, 2*time.Second, 5*time.Second)},
	{"expiry", expiry(20_000, 1000, 2*time.Second, 0)},
	{"expiry", expiry(2_000_000, 100, 40*time.Second, 20*time.Second)},
	{"expiry", expiry(2_000_000, 1000, 40*time.Second, 0)},
	{"stream", hotBitmap},
}

// follow passes a consumer's changes to take, until that returns false.
func follow(ctx context.Context, c *changes.Consumer, take func(*changes.Change) bool) error {
	for {
		events, err := c.Poll(ctx)
		if err != nil {
			return err
		}
		for _, e := range events {
			for i := range e.Changes {
				if !take(&e.Changes[i]) {
					return nil
				}
			}
		}
	}
}

// expiry holds the fields of one hash, with deadlines that start after lead and are spread over a time. It measures how
// late a consumer hears of each, and how long a command on that hash waits meanwhile.
func expiry(fields, group int, lead, spread time.Duration) func(context.Context, rig.Cluster, *redis.Client) error {
	return func(ctx context.Context, cluster rig.Cluster, node *redis.Client) error {
		first := time.Now().Add(lead)
		err := hold(ctx, node, "{s}hash", fields, group, func(i int) time.Time { return first.Add(spread * time.Duration(i) / time.Duration(fields)) })
		if err != nil {
			return err
		}
		c, err := changes.Follow(ctx, changes.Config{Addrs: cluster.Addrs(), From: changes.Now, Accept: []changes.Op{changes.OpExpireFields}})
		if err != nil {
			return err
		}
		defer c.Close()
		if time.Until(first) < time.Second { // which the streams have for opening
			return errors.New("the fields were not all held in time")
		}
		late, waits, heard := load.NewHistogram(), load.NewHistogram(), make(chan struct{})
		var tasks errgroup.Group
		tasks.Go(func() error {
			defer close(heard)
			left := fields
			return follow(ctx, c, func(change *changes.Change) bool {
				for i := 0; change.Op == changes.OpExpireFields && i < len(change.Members); i, left = i+1, left-1 {
					late.Record(int64(time.Since(time.UnixMilli(change.DeadlineMs))))
				}
				return left > 0
			})
		})
		for pause := time.Until(first); err == nil; pause = time.Millisecond {
			select {
			case <-time.After(pause):
				began := time.Now()
				err = node.HIncrBy(ctx, "{s}hash", "views", 1).Err()
				waits.Record(int64(time.Since(began)))
			case <-heard:
				l, w := late.Latency(), waits.Latency()
				fmt.Printf("%d fields of one hash, due over %v, reached a consumer late by p50 %.0f ms and at most %.0f. A write to that hash took p99 %.1f ms, and at most %.1f.\n",
					fields, spread, l.P50, l.Max, w.P99, w.Max)
				return tasks.Wait()
			}
		}
		return err
	}
}

// hotBitmap times consumers that start behind the writes to a seat map, with and without the op that logs them.
func hotBitmap(ctx context.Context, cluster rig.Cluster, node *redis.Client) error {
	const writes, patience = 200_000, 30 * time.Second
	z := sizes[0]
	pipe := node.Pipeline()
	pipe.SetBit(ctx, "{s}bits", int64(z.bits), 0)
	for i := range writes {
		if z.queue(ctx, pipe, "BITFIELD BITS INCRBY u1 BIT 1"); pipe.Len() == 4096 || i == writes-1 {
			if _, err := pipe.Exec(ctx); err != nil {
				return err
			}
		}
	}
	fmt.Printf("a consumer that is %d writes behind a bitmap of %d bits reads, each second:", writes, z.bits)
	for _, op := range []changes.Op{changes.OpOverwrite, changes.OpPut} {
		began, seen := time.Now(), 0
		c, err := changes.Follow(ctx, changes.Config{Addrs: cluster.Addrs(), From: changes.Start, Accept: []changes.Op{op}})
		if err != nil {
			return err
		}
		err = follow(ctx, c, func(*changes.Change) bool { seen++; return seen <= writes && time.Since(began) < patience })
		if c.Close(); err != nil {
			return err
		}
		fmt.Printf(" %.0f as %v;", float64(seen)/time.Since(began).Seconds(), op)
	}
	fmt.Println()
	return nil
}
