package longlived

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/bench/load"
)

// expiry times seat holds' expire changes among long sessions, and then writes while as many keys expire at once.
func expiry(ctx context.Context) error {
	const holds, writeRate = 20_000, 10_000
	return with(ctx, 4, *keys, onlyWrites, nil, func(s subject) error {
		if err := s.Preload(ctx); err != nil {
			return err
		}
		client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: s.Addrs()})
		defer client.Close()
		c, err := changes.Follow(ctx, changes.Config{Addrs: s.Addrs(), From: changes.Now, Prefixes: []string{"seat:"}})
		if err != nil {
			return err
		}
		err = setAll(ctx, client, "seat:", holds, func(i int) time.Time { return time.Now().Add(2*time.Second + time.Duration(i)*250*time.Microsecond) })
		var group errgroup.Group
		group.Go(func() error { _, err := s.run(ctx, writeRate, 7*time.Second); return err })
		group.Go(func() error { defer c.Close(); return timeExpiries(ctx, c, holds) })
		if err := group.Wait(); err != nil {
			return err
		}
		if err != nil {
			return err
		}

		deadline := time.Now().Add(15 * time.Second)
		if err := setAll(ctx, client, "mass:", *keys, func(int) time.Time { return deadline }); err != nil {
			return err
		}
		time.Sleep(time.Until(deadline) - 4*time.Second)
		before, err := s.run(ctx, writeRate, 3*time.Second)
		if err != nil {
			return err
		}
		group.Go(func() error {
			time.Sleep(time.Until(deadline))
			for {
				left, err := client.DBSize(ctx).Result()
				if err != nil || left <= int64(*keys) {
					fmt.Printf("%d keys with one deadline were gone %.2f s after it\n", *keys, time.Since(deadline).Seconds())
					return err
				}
				time.Sleep(250 * time.Millisecond)
			}
		})
		during, err := s.run(ctx, writeRate, 8*time.Second)
		if err != nil {
			return err
		}
		fmt.Printf("write p99 and longest: %.1f and %.1f ms before, %.1f and %.1f ms meanwhile\n", before.Write.P99, before.Write.Max, during.Write.P99, during.Write.Max)
		return group.Wait()
	})
}

func setAll(ctx context.Context, client *redis.ClusterClient, prefix string, count int, deadline func(int) time.Time) error {
	pipe := client.Pipeline()
	for i := range count {
		key := prefix + strconv.Itoa(i)
		if pipe.Do(ctx, "SET", key, fmt.Sprintf("%-256s", key), "PXAT", deadline(i).UnixMilli()); pipe.Len() == 4096 || i == count-1 {
			if _, err := pipe.Exec(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func timeExpiries(ctx context.Context, c *changes.Consumer, count int) error {
	late := load.NewHistogram()
	for seen := 0; seen < count; {
		events, err := c.Poll(ctx)
		if err != nil {
			return err
		}
		for _, e := range events {
			for _, change := range e.Changes {
				if change.Op != changes.OpExpire {
					continue
				}
				if seen++; string(change.Value) != fmt.Sprintf("%-256s", change.Key) {
					return fmt.Errorf("%s expired with the value %q", change.Key, change.Value)
				}
				late.Record(int64(time.Since(time.UnixMilli(change.DeadlineMs))))
			}
		}
	}
	l := late.Latency()
	fmt.Printf("%d holds among %d sessions reached a consumer after their deadline by: p50 %.0f ms, p99 %.0f ms, at most %.0f ms\n", count, *keys, l.P50, l.P99, l.Max)
	return nil
}
