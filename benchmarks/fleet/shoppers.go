package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/spf13/cobra"

	"example.com/baton/internal/cli/client"
)

// A second sums up the requests that began in it.
type second struct {
	Unix      int64  `json:"unix"`
	Requests  int    `json:"requests"`
	SlowestMs int64  `json:"slowest_ms"`
	Errors    int    `json:"errors"`
	Error     string `json:"error,omitempty"` // one of them
	Lost      int64  `json:"lost"`
	Doubled   int64  `json:"doubled"`
}

// A counter is what its only writer knows of a key.
type counter struct {
	confirmed int64 // the last reply
	inDoubt   int64 // increments since then that ended in an error
}

// judge takes the counter's value after so many more increments. It returns how many confirmed
// ones are missing, and how many more were applied than were asked for.
func (c *counter) judge(value, increments int64) (lost, doubled int64) {
	least := c.confirmed + increments
	lost, doubled = max(least-value, 0), max(value-least-c.inDoubt, 0)
	// One that is in doubt may still arrive.
	c.confirmed, c.inDoubt = value, max(c.inDoubt-max(value-least, 0), 0)
	return lost, doubled
}

type tally struct {
	mu      sync.Mutex
	seconds map[int64]*second
}

// Shoppers returns the benchmark that shows what an application sees while someone else causes faults.
func Shoppers() *cobra.Command {
	cmd := &cobra.Command{Use: "shoppers", Short: "Count with stock clients on a running cluster, and print each second's waits, errors, losses and double counts", Args: cobra.NoArgs}
	addrs := cmd.Flags().StringSlice("addr", []string{"127.0.0.1:6379"}, "a gateway, or with --cluster some nodes; BATON_PASSWORD holds the password")
	cluster := cmd.Flags().Bool("cluster", false, "use the cluster client")
	shoppers := cmd.Flags().Int("shoppers", 100, "clients, each with one request in flight")
	pause := cmd.Flags().Duration("pause", 25*time.Millisecond, "a shopper's mean wait between requests")
	duration := cmd.Flags().Duration("duration", time.Minute, "how long to run, before every counter is read back")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		running, stop := context.WithTimeout(cmd.Context(), *duration)
		defer stop()
		t := &tally{seconds: map[int64]*second{}}
		var all sync.WaitGroup
		for range *shoppers {
			all.Go(func() {
				c := stockClient(*addrs, *cluster)
				defer c.Close()
				t.shop(running, c, *pause)
			})
		}
		all.Wait()
		for _, unix := range slices.Sorted(maps.Keys(t.seconds)) {
			if err := json.NewEncoder(cmd.OutOrStdout()).Encode(t.seconds[unix]); err != nil {
				return err
			}
		}
		return nil
	}
	return cmd
}

// shop increments counters of its own until running ends, and then reads each back.
func (t *tally) shop(running context.Context, c redis.UniversalClient, pause time.Duration) {
	ctx, id, counters := context.WithoutCancel(running), rand.Uint64(), make([]counter, 64)
	add := func(i int, increments int64) {
		began := time.Now()
		value, err := c.IncrBy(ctx, fmt.Sprintf("shopper:%x:%d", id, i), increments).Result()
		t.note(began, &counters[i], value, increments, err)
	}
	for client.Pause(running, rand.N(2*pause+1)) == nil {
		add(rand.N(len(counters)), 1)
	}
	for i := range counters {
		add(i, 0)
	}
}

func (t *tally) note(began time.Time, c *counter, value, increments int64, err error) {
	took := time.Since(began)
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.seconds[began.Unix()]
	if s == nil {
		s = &second{Unix: began.Unix()}
		t.seconds[s.Unix] = s
	}
	s.Requests, s.SlowestMs = s.Requests+1, max(s.SlowestMs, took.Milliseconds())
	if err != nil {
		s.Errors, s.Error, c.inDoubt = s.Errors+1, err.Error(), c.inDoubt+increments
		return
	}
	lost, doubled := c.judge(value, increments)
	s.Lost, s.Doubled = s.Lost+lost, s.Doubled+doubled
}
