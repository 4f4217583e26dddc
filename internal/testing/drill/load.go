package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/testing/faults"
	"example.com/baton/internal/testing/workload"
)

// Outcome is what clients saw.
type Outcome struct {
	*bench.Report
	// StockErrors counts what go-redis, with its default options, passed on to its caller.
	StockErrors map[string]int
}

// UnderLoad calls act during `baton bench onsale`. Beside that run a stock go-redis client, and a
// recorded workload for the independent checker. It fails if any of the three sees a promise broken.
func (d *Drill) UnderLoad(ctx context.Context, act func() error) (*Outcome, error) {
	const margin = time.Second // of plain load, before and after
	cfg := bench.Defaults()
	cfg.Target.Addrs, cfg.Workload = d.Addrs(), bench.Onsale{Mix: "full"}
	cfg.Keys, cfg.Probe, cfg.Consumers, cfg.Threads, cfg.Timeout = d.Options.Keys, true, 2, 1, 30*time.Second
	b, err := bench.Open(cfg)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	if err := b.Preload(ctx); err != nil {
		return nil, err
	}

	if d.record, err = newRecord(d.Options.Long); err != nil {
		return nil, err
	}
	defer d.record.close()
	d.record.Watch(d.Addrs()...)
	calls := workload.Default(d.Addrs())
	calls.Run, calls.Pause, calls.Groups = "r"+strconv.Itoa(rand.IntN(1<<30)), 100*time.Millisecond, 32
	calls.Shared = d.Options.Long
	recorded := workload.Start(&system.Host{}, d.record.Recorder, calls)

	o := &Outcome{}
	running, stop := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() (err error) {
		o.Report, err = b.Run(running, load.Shape{Rate: d.Options.Rate, Connections: 64, Pipeline: 64, Duration: time.Hour})
		return err
	})
	group.Go(func() (err error) {
		o.StockErrors, err = d.shop(running, calls.Run)
		return err
	})
	sleep(ctx, margin)
	err = act()
	sleep(ctx, margin)
	stop()
	if err = errors.Join(err, group.Wait(), recorded.Finish()); err != nil {
		return nil, err
	}
	err = b.ReadBack(ctx)
	for _, v := range b.Violations() {
		err = errors.Join(err, fmt.Errorf("the on-sale found %s %d times: %s", v.Kind, v.Count, strings.Join(v.Examples, "; ")))
	}
	faults.RecordTrims(d.record.Recorder, d.Cluster)
	verdict, unchecked := d.record.check()
	if err = errors.Join(err, unchecked); unchecked == nil && !verdict.OK() {
		err = errors.Join(err, errors.New(verdict.String()))
	}
	d.Logf("on-sale: %.0f ops/s for %.0f s; write p99 %.1f ms; longest wait %.3f s for a write (partition %d, from %s), %.3f s for a stream; failed attempts %v",
		o.OpsPerSecond, o.Seconds, o.Write.P99, o.WriteWait.Seconds, o.WriteWait.Partition, o.WriteWait.Began.Format("15:04:05.000"),
		o.StreamWait.Seconds, o.Errors)
	d.Logf("checker: %d calls, %d streams, %d ends; go-redis errors: %v", verdict.Answered, verdict.Streams, verdict.Ends, o.StockErrors)
	return o, err
}

// Unnoticed is UnderLoad for planned work, of which go-redis must see no error at all.
func (d *Drill) Unnoticed(ctx context.Context, act func() error) error {
	o, err := d.UnderLoad(ctx, act)
	if err == nil && len(o.StockErrors) > 0 {
		err = fmt.Errorf("go-redis returned errors: %v", o.StockErrors)
	}
	return errors.Join(err, o.late())
}

// Timely is UnderLoad, and fails if any write or stream waited for longer than the Limit.
func (d *Drill) Timely(ctx context.Context, act func() error) error {
	o, err := d.UnderLoad(ctx, act)
	return errors.Join(err, o.late())
}

func (o *Outcome) late() error {
	if o == nil || max(o.WriteWait.Seconds, o.StreamWait.Seconds) <= Limit.Seconds() {
		return nil
	}
	return fmt.Errorf("a write waited %.1f s, and a stream %.1f s", o.WriteWait.Seconds, o.StreamWait.Seconds)
}

func (d *Drill) stockClient() *redis.ClusterClient {
	return redis.NewClusterClient(&redis.ClusterOptions{Addrs: d.Addrs()})
}

// shop writes keys and reads them back through go-redis, singly and in pipelines, until running ends.
func (d *Drill) shop(running context.Context, run string) (failures map[string]int, err error) {
	const shoppers, keys = 8, 4096
	ctx, stock := context.WithoutCancel(running), d.stockClient()
	defer stock.Close()
	failures = map[string]int{}
	var mu sync.Mutex
	var group errgroup.Group
	for shopper := range shoppers {
		group.Go(func() error {
			for n := 0; running.Err() == nil; n++ {
				key, value := fmt.Sprintf("%s:shopper:%d:%d", run, shopper, rand.IntN(keys)), strconv.Itoa(n)
				var via redis.Cmdable = stock
				pipe := stock.Pipeline()
				if shopper%2 == 1 {
					via = pipe
				}
				set, get := via.Set(ctx, key, value, time.Hour), via.Get(ctx, key)
				_, err := pipe.Exec(ctx)
				if err = errors.Join(err, set.Err(), get.Err()); err != nil {
					mu.Lock()
					failures[strings.SplitN(err.Error(), "\n", 2)[0]]++
					mu.Unlock()
				} else if get.Val() != value {
					return fmt.Errorf("go-redis wrote %s to %s, and read %s", value, key, get.Val())
				}
				sleep(running, 5*time.Millisecond)
			}
			return nil
		})
	}
	err = group.Wait()
	return failures, err
}

// failoverExplains reports whether err is one that a role change may cause.
func failoverExplains(err error) bool {
	var reply redis.Error
	if !errors.As(err, &reply) {
		return err != nil
	}
	code, _, _ := strings.Cut(reply.Error(), " ")
	return code == "UNKNOWN" || code == "MOVED" || code == "UNAVAILABLE" || code == "CLUSTERDOWN_UNAVAILABLE" || code == "CLUSTERDOWN"
}

const ballastBytes = 1024 // of a value

// Ballast writes about so many bytes of changes, spread over at most so many keys. It goes flat
// out, which on few cores can cause a failover, so it sends again a batch that one has cut short.
func (d *Drill) Ballast(ctx context.Context, bytes int64, keys int) error {
	const batch, writers, attempts = 512, 8, 5
	stock := d.stockClient()
	defer stock.Close()
	value, writes := strings.Repeat("ballast.", ballastBytes/8), int(bytes/ballastBytes)
	var group errgroup.Group
	group.SetLimit(writers)
	for first := 0; first < writes; first += batch {
		group.Go(func() (err error) {
			for range attempts {
				pipe := stock.Pipeline()
				for i := first; i < first+batch; i++ {
					pipe.Set(ctx, "ballast:"+strconv.Itoa(i%keys), value, 0)
				}
				if _, err = pipe.Exec(ctx); !failoverExplains(err) {
					break
				}
				d.Logf("ballast: sending a batch again after: %v", err)
				sleep(ctx, time.Second)
			}
			return err
		})
	}
	return group.Wait()
}
