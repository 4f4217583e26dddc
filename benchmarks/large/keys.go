package large

// These events go through many keys.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/client"
)

// snapshotBy times a snapshot of all keys, whose partitions so many consumers share.
func snapshotBy(consumers int) func(subject, context.Context) (outcome, error) {
	return func(s subject, ctx context.Context) (outcome, error) {
		var keys atomic.Int64
		var group errgroup.Group
		began := time.Now()
		for i := range consumers {
			cfg := changes.Config{Addrs: s.Addrs(), From: changes.Snapshot, UntilNow: true}
			for p := i; p < *partitions; p += consumers {
				cfg.Partitions = append(cfg.Partitions, p)
			}
			group.Go(func() error { return countChanges(ctx, cfg, &keys) })
		}
		err := group.Wait()
		if got := keys.Load(); err == nil && got < int64(s.ballast) {
			err = fmt.Errorf("the consumers got %d changes for %d keys", got, s.ballast)
		}
		return outcome{took: time.Since(began), bytes: int64(s.ballast) * keyBytes, speed: s.disk.read}, err
	}
}

func countChanges(ctx context.Context, cfg changes.Config, count *atomic.Int64) error {
	c, err := changes.Follow(ctx, cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	for {
		events, err := c.Poll(ctx)
		for _, e := range events {
			count.Add(int64(len(e.Changes)))
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// doomed is how many keys expire at once.
func (s subject) doomed() int { return s.ballast / 5 }

// setDoomed writes those, and returns shortly before their deadline.
func (s subject) setDoomed(ctx context.Context) error {
	const writers, batch, leastRate = 8, 4096, 200_000
	cluster := redis.NewClusterClient(&redis.ClusterOptions{Addrs: s.Addrs()})
	defer cluster.Close()
	lasting, err := cluster.DBSize(ctx).Result()
	if err != nil {
		return err
	}
	s.lasting.Store(lasting)
	deadline := time.Now().Add(2*lead + time.Duration(s.doomed())*time.Second/leastRate)
	var group errgroup.Group
	group.SetLimit(writers)
	for first := 0; first < s.doomed(); first += batch {
		group.Go(func() error {
			pipe := cluster.Pipeline()
			for i := first; i < min(first+batch, s.doomed()); i++ {
				key := "doomed:" + strconv.Itoa(i)
				pipe.Do(ctx, "SET", key, fmt.Sprintf("%-256s", key), "PXAT", deadline.UnixMilli())
			}
			_, err := pipe.Exec(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if time.Until(deadline) < lead {
		return errors.New("the keys could not be written before their deadline")
	}
	return client.Pause(ctx, time.Until(deadline)-lead)
}

// expire times their expiry, to within the hundredth that the on-sale's own keys may hide. Each is logged with its value,
// in each copy's journal and history.
func (s subject) expire(ctx context.Context) (outcome, error) {
	cluster := redis.NewClusterClient(&redis.ClusterOptions{Addrs: s.Addrs()})
	defer cluster.Close()
	o, began := outcome{bytes: int64(s.doomed()) * keyBytes * copies * 2, speed: s.disk.write}, time.Now()
	for {
		left, err := cluster.DBSize(ctx).Result()
		if o.took = time.Since(began); err != nil || left <= s.lasting.Load()+int64(s.doomed()/100) {
			return o, err
		}
		if err := client.Pause(ctx, 100*time.Millisecond); err != nil {
			return o, err
		}
	}
}
