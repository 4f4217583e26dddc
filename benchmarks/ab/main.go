// Command ab compares designs under one steady load. It turns the knobs every 50 ms, in random order, so that a change
// in the machine's speed reaches all the designs alike.
package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/platform/knob"
	"example.com/baton/internal/testing/testcluster"
)

var (
	flags    = pflag.NewFlagSet("ab", pflag.ContinueOnError)
	variants = flags.String("variants", "-", "designs, such as '- late=1,raw=500'")
	shapes   = flags.String("shapes", "100/36/64", "loads, as writes/connections/pipeline")
	rounds   = flags.Int("rounds", 40, "slices for each design")
	slice    = flags.Duration("slice", 50*time.Millisecond, "length of one, whose first fifth does not count")
)

func main() {
	knob.Deaf = true
	if (rig.Benchmark{Name: "ab", Flags: flags, Nodes: 3, Run: run}).Command().Execute() != nil {
		os.Exit(1)
	}
}

func number(s string) int { n, _ := strconv.Atoi(s); return n }

func requests() (n float64) {
	for i := range knob.Counts {
		n += float64(knob.Counts[i][0].Load())
	}
	return n
}

func turn(variant string) {
	var values [64]int32
	for _, setting := range strings.Split(variant, ",") {
		if k, n, ok := strings.Cut(setting, "="); ok {
			values[slices.Index(knob.Names, k)] = int32(number(n))
		}
	}
	copy(knob.Values[:], values[:])
}

// gain returns the ratio of two sums, and its standard error.
func gain(a, base []float64) (ratio, spread float64) {
	for i := range a {
		ratio, spread = ratio+a[i], spread+base[i]
	}
	total := spread
	ratio, spread = ratio/total, 0
	for i := range a {
		spread += math.Pow(a[i]-ratio*base[i], 2)
	}
	return ratio, math.Sqrt(spread) / total
}

func run(ctx context.Context, r *rig.Rig) error {
	cfg, names := bench.Defaults(), strings.Fields(*variants)
	cfg.Workload, cfg.Keys = bench.KV{Family: "string", Writes: 100}, r.Keys
	system := r.BatonsWith(testcluster.Options{Env: []string{"TRADE_OFF=" + os.Getenv("TRADE_OFF")}})[0]
	return r.With(ctx, system, cfg, func(c rig.Cluster, b *bench.Bench) error {
		for _, shape := range strings.Fields(*shapes) {
			f := strings.Split(shape, "/")
			if err := b.Remix(bench.KV{Family: "string", Writes: float64(number(f[0]))}); err != nil {
				return err
			}
			var loading errgroup.Group
			loading.Go(func() error {
				length := time.Duration(*rounds*len(names))*(*slice+time.Millisecond) + time.Second
				_, err := b.Run(ctx, load.Shape{Connections: number(f[1]), Pipeline: number(f[2]), Duration: length})
				return err
			})
			time.Sleep(700 * time.Millisecond)
			rates, cores := make([][]float64, len(names)), make([][]float64, len(names))
			for range *rounds {
				for _, i := range rand.Perm(len(names)) {
					turn(names[i])
					time.Sleep(*slice / 5)
					before, began := requests(), time.Now()
					busy, _ := rig.BusyCores(ctx, c, *slice*4/5)
					rates[i], cores[i] = append(rates[i], (requests()-before)/time.Since(began).Seconds()), append(cores[i], busy)
				}
			}
			if err := loading.Wait(); err != nil {
				return err
			}
			fmt.Println(shape, "k/s, gain, cores, µs")
			for i, name := range names {
				ratio, spread := gain(rates[i], rates[0])
				each, doubt := gain(cores[i], rates[i])
				fmt.Printf("%s %.1f %.3f±%.3f %.1f %.2f±%.2f\n", name, rig.Median(rates[i])/1000, ratio, spread, rig.Median(cores[i]), each*1e6, doubt*1e6)
			}
		}
		return nil
	})
}
