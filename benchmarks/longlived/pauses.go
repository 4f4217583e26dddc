package longlived

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
)

const pausesTime = 15 * time.Second

// pauses times writes on a lone node while it grows, while it writes and trims whole segments, and while it takes snapshots all the time.
func pauses(ctx context.Context) error {
	floor, err := bareSyncs(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("no node: longest bare sync %.1f ms\n", floor)
	for _, c := range []struct {
		name, budget string
		preload      bool
	}{{"growing", "8GiB", false}, {"trims", "256MiB", true}, {"snapshots", "1MiB", true}} {
		err := with(ctx, 1, *keys, onlyWrites, []string{"--history-budget", c.budget, "--log-level", "debug"}, func(s subject) error {
			if c.preload {
				if err := s.Preload(ctx); err != nil {
					return err
				}
			}
			before, err := s.Node(0).Log()
			began := time.Now()
			r, runErr := s.traced(ctx, c.name, cmp.Or(*rate, 50_000), pausesTime)
			after, logErr := s.Node(0).Log()
			if err := errors.Join(err, runErr, logErr); err != nil {
				return err
			}
			fmt.Printf("%s: %.0f writes/s, %d snapshots: p99 %.1f ms, p99.9 %.1f ms, longest %.1f ms, at %.2f s\n",
				c.name, r.OpsPerSecond, strings.Count(after[len(before):], "took a snapshot"), r.Write.P99, r.Write.P999, r.Write.Max, r.WriteWait.Began.Sub(began).Seconds())
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// bareSyncs is the control: it writes and syncs as a journal does, and does nothing else.
// It returns the longest time from one sync to the next, in ms.
func bareSyncs(ctx context.Context) (float64, error) {
	const fileBytes, batchBytes = 256 << 20, 16 << 10
	dir, err := os.MkdirTemp("", "baton-syncs")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	h, err := system.Open(dir, nil)
	if err != nil {
		return 0, err
	}
	defer h.Close()
	f, err := h.Disk().Open("ring", host.Direct)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	if err := errors.Join(f.Allocate(fileBytes), f.Sync()); err != nil {
		return 0, err
	}
	var longest time.Duration
	batch := host.AlignedBuffer(batchBytes)[:batchBytes]
	for at, began := int64(0), time.Now(); time.Since(began) < pausesTime; at = (at + batchBytes) % fileBytes {
		start := time.Now()
		_, err := f.WriteAt(batch, at)
		if err := errors.Join(err, f.Sync(), ctx.Err()); err != nil {
			return 0, err
		}
		longest = max(longest, time.Since(start))
	}
	return 1000 * longest.Seconds(), nil
}
