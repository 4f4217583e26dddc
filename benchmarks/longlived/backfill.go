package longlived

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/bench"
)

const backfillTime = 3 * time.Second

// backfill reads one node's partitions from their first change, over and over, beside an on-sale at --share of its peak.
func backfill(ctx context.Context) error {
	// A fast machine writes more history in all the rounds than one cluster keeps.
	const clusters, roundsEach = 3, 3
	var speeds, rises []float64
	met := 0
	for range clusters {
		err := with(ctx, 4, *keys, bench.Onsale{Mix: "basic"}, []string{"--history-budget", "16GiB"}, func(s subject) error {
			if err := s.Preload(ctx); err != nil {
				return err
			}
			peak, err := s.peak(ctx, 100_000, 1.5)
			if err != nil {
				return err
			}
			speed, err := s.rebuild(ctx, backfillTime)
			if err != nil {
				return err
			}
			fmt.Printf("with no load: %.0f MB/s of keys and values\n", speed)
			for range roundsEach {
				// A shared machine's speed drifts, so each round finds the peak again.
				if peak, err = s.peak(ctx, peak, 1.05); err != nil {
					return err
				}
				speed, rise, err := s.backfillRound(ctx, *share*peak)
				if err != nil {
					return err
				}
				if speeds, rises = append(speeds, speed), append(rises, rise); speed >= 200 && rise < 50 {
					met++
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	slices.Sort(speeds)
	slices.Sort(rises)
	rounds := len(speeds)
	fmt.Printf("medians: %.0f MB/s and %+.0f%%; %d rounds of %d met both targets\n", speeds[rounds/2], rises[rounds/2], met, rounds)
	return nil
}

// backfillRound returns the indexer's MB/s, and by how many percent write p99 beside it exceeds the mean of the runs just before and after.
func (s subject) backfillRound(ctx context.Context, rate float64) (speed, rise float64, err error) {
	before, beforeErr := s.traced(ctx, "alone", rate, backfillTime)
	var beside *bench.Report
	var group errgroup.Group
	group.Go(func() (err error) { beside, err = s.traced(ctx, "beside", rate, backfillTime); return err })
	group.Go(func() (err error) { speed, err = s.rebuild(ctx, backfillTime); return err })
	besideErr := group.Wait()
	after, err := s.run(ctx, rate, backfillTime)
	if err := errors.Join(beforeErr, besideErr, err); err != nil {
		return 0, 0, err
	}
	rise = 100 * (2*beside.Write.P99/(before.Write.P99+after.Write.P99) - 1)
	fmt.Printf("at %.0f operations/s: %.0f MB/s; write p99 %.1f ms beside it, %.1f before and %.1f after (%+.0f%%)\n",
		rate, speed, beside.Write.P99, before.Write.P99, after.Write.P99, rise)
	return speed, rise, nil
}

// A rebuilding is the indexer's task.
type rebuilding struct {
	Addrs []string
	Dir   string         // of the node that it reads
	Until map[int]uint64 // each partition's last change
	For   time.Duration

	Connections int
}

// rebuild has an indexer read n0's history until d has passed, and returns the MB/s. In this
// process, the indexer's garbage and threads would hold up the load that times the writes.
func (s subject) rebuild(ctx context.Context, d time.Duration) (speed float64, err error) {
	status, err := s.Status(ctx)
	if err != nil {
		return 0, err
	}
	task, err := json.Marshal(rebuilding{s.Addrs(), s.Node(0).Dir, sequences(status, "n0"), d, *connections})
	self, selfErr := os.Executable()
	if err := errors.Join(err, selfErr); err != nil {
		return 0, err
	}
	cmd := exec.CommandContext(ctx, "taskset", "-c", *indexerCPUs, self, "longlived", "indexer", string(task))
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return 0, fmt.Errorf("indexer: %w", err)
	}
	_, err = fmt.Sscan(string(out), &speed)
	return speed, err
}

// indexer starts each pass with a cold page cache, and prints its MB/s. Emptying the cache is not timed.
func indexer(ctx context.Context, arg string) error {
	var task rebuilding
	if err := json.Unmarshal([]byte(arg), &task); err != nil {
		return err
	}
	cfg := changes.Config{Addrs: task.Addrs, Partitions: slices.Collect(maps.Keys(task.Until)), Connections: task.Connections}
	total, took := 0.0, time.Duration(0)
	for took < task.For {
		if err := dropCache(task.Dir); err != nil {
			return err
		}
		began := time.Now()
		c, err := changes.Follow(ctx, cfg)
		if err != nil {
			return err
		}
		timed, cancel := context.WithDeadline(ctx, began.Add(task.For-took))
		bytes, err := drain(timed, c, maps.Clone(task.Until))
		cancel()
		if c.Close(); err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		total, took = total+bytes, took+time.Since(began)
	}
	fmt.Println(total / mb / took.Seconds())
	return nil
}
