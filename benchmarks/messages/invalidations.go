package messages

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/front/command/commandtest"
)

var (
	cacheFlags = pflag.NewFlagSet("invalidations", pflag.ContinueOnError)

	cachers      = cacheFlags.Int("connections", 5000, "tracking connections")
	cacheTime    = cacheFlags.Duration("duration", 3*time.Second, "how long each measurement lasts")
	cacheCore    = cacheFlags.Int("gateway-core", 20, "the first of the gateway's cores")
	cacheWorkers = cacheFlags.Int("gateway-cores", 4, "how many it has")
)

// Invalidations returns the benchmark of client-side caching.
func Invalidations() *cobra.Command {
	return rig.Benchmark{Name: "invalidations", Short: "Time a write's invalidations", Flags: cacheFlags, Nodes: 3, Valkey: true, Run: timeInvalidations}.Command()
}

func timeInvalidations(ctx context.Context, r *rig.Rig) error {
	fmt.Printf("%d tracking connections and one writer; times in ms, from a write's reply to each of its invalidations.\n\n", *cachers)
	rig.Header("System", "Readers of each key", "Median", "p99")
	for _, s := range append(r.Batons(), r.Valkeys(rig.Volatile, 1)...) {
		err := r.Run(ctx, s, func(c rig.Cluster) error {
			addr := c.Addrs()[0]
			if baton, ok := c.(rig.Baton); ok {
				g, err := baton.StartGateway(ctx, rig.Cores{First: *cacheCore, Count: *cacheWorkers})
				if err != nil {
					return err
				}
				addr = g.Addr
			}
			for _, readers := range []int{1, min(100, *cachers), min(1000, *cachers), *cachers} {
				times, err := invalidate(addr, *cachers/readers, readers)
				if err != nil {
					return err
				}
				rig.Row(s.Name, fmt.Sprint(readers), fmt.Sprintf("%.2f", times.P50), fmt.Sprintf("%.2f", times.P99))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// cacher is a connection that tracks one key.
type cacher struct {
	*commandtest.Conn
	key string
}

// told is when an invalidation came.
type told struct {
	at  time.Time
	err error
}

// read passes over needless invalidations.
func (c cacher) read() (reply commandtest.Reply, err error) {
	reply, err = c.Do("GET", c.key)
	for err == nil && reply.Kind == '>' {
		reply, err = c.Receive()
	}
	return reply, err
}

// await has the client read its key, and then wait for the write of a value.
func (c cacher) await(value string, pause time.Duration, ready chan<- error, done chan<- told) {
	_, err := c.read()
	ready <- err
	for err == nil {
		_, err = c.Receive()
		at := time.Now()
		time.Sleep(pause)
		var reply commandtest.Reply
		if err == nil {
			reply, err = c.read()
		}
		if err != nil || reply.Text == value {
			done <- told{at, err}
			return
		}
	}
}

// rereadPause, for each reader of a key, keeps the first ones' next reads from taking the cores that the last need to hear.
const rereadPause = 20 * time.Microsecond

// invalidate writes each key in turn, once its readers have it again.
func invalidate(addr string, keys, readers int) (_ load.Latency, err error) {
	writer, err := commandtest.Dial(addr, 3)
	if err != nil {
		return load.Latency{}, err
	}
	defer writer.Close()
	var all []cacher
	for i := range keys * readers {
		conn, err := commandtest.Dial(addr, 3)
		if err != nil {
			return load.Latency{}, err
		}
		defer conn.Close()
		c := cacher{conn, fmt.Sprint("map:", readers, ":", i/readers)}
		if reply, err := c.Do("CLIENT", "TRACKING", "ON"); reply.Text != "OK" {
			return load.Latency{}, fmt.Errorf("CLIENT TRACKING gave %v, %w", reply, err)
		}
		if _, err := c.read(); err != nil {
			return load.Latency{}, err
		}
		all = append(all, c)
	}
	times, ready, done := load.NewHistogram(), make(chan error, readers), make(chan told, readers)
	for i, began := 0, time.Now(); time.Since(began) < *cacheTime; i++ {
		group, value := all[i%keys*readers:][:readers], fmt.Sprint(i)
		for _, c := range group {
			go c.await(value, time.Duration(readers)*rereadPause, ready, done)
		}
		for range group {
			err = cmp.Or(err, <-ready)
		}
		if err == nil {
			_, err = writer.Do("SET", group[0].key, value)
		}
		for answered, left := time.Now(), readers; err == nil && left > 0; left-- {
			t := <-done
			times.Record(int64(max(t.at.Sub(answered), time.Microsecond)))
			err = t.err
		}
		if err != nil {
			return load.Latency{}, err
		}
	}
	return times.Latency(), nil
}
