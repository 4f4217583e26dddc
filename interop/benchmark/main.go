// Command benchmark kills and freezes nodes under each stock client, and prints a Markdown table
// of how long it took until commands, transactions and scripts succeeded again on every key.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/interop/drivers"
)

var (
	clients    = pflag.StringSlice("clients", drivers.Tuned, "the clients to run, side by side")
	trials     = pflag.Int("trials", 8, "trials of each fault; they take the four nodes in turn")
	defaults   = pflag.Bool("defaults", false, "use default options instead of the recommended settings")
	patience   = pflag.Duration("patience", 20*time.Second, "when to give a client up")
	partitions = pflag.Int("partitions", 1024, "partitions")
)

const nodes = 4

var faults = []struct {
	name   string
	strike func(*testcluster.Node)
}{{"kill", (*testcluster.Node).Kill}, {"freeze", (*testcluster.Node).Freeze}}

func main() {
	pflag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	if *trials < 1 {
		return errors.New("there must be a trial")
	}
	if err := drivers.Npm("ci"); err != nil {
		return err
	}
	fmt.Println("| Client | Fault | Trials | Median, s | Worst, s | Gave up |\n|---|---|---|---|---|---|")
	for _, fault := range faults {
		waits := map[string][]time.Duration{}
		for i := range *trials {
			if err := trial(ctx, i%nodes, fault.strike, waits); err != nil {
				return err
			}
		}
		for _, name := range *clients {
			w := slices.Sorted(slices.Values(waits[name]))
			inTime, _ := slices.BinarySearch(w, *patience)
			fmt.Printf("| %s | %s | %d | %.2f | %.2f | %d |\n", name, fault.name, len(w), w[len(w)/2].Seconds(), w[len(w)-1].Seconds(), len(w)-inTime)
		}
	}
	return nil
}

// trial has a cluster of its own, since a node that keeps failing is readmitted ever more slowly.
func trial(ctx context.Context, victim int, strike func(*testcluster.Node), waits map[string][]time.Duration) (err error) {
	c, err := testcluster.Start(ctx, testcluster.Options{Nodes: nodes, Partitions: *partitions})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	var loads []*drivers.Load
	for _, name := range *clients {
		client, err := drivers.Connect(name, drivers.Options{Addrs: c.Addrs(), Cluster: true, Recommended: !*defaults})
		if err != nil {
			return err
		}
		defer client.Close()
		load := drivers.Start(client, name)
		defer load.Stop()
		if _, err := load.Await(time.Now(), *patience); err != nil {
			return fmt.Errorf("%s, before any fault: %w", name, err)
		}
		loads = append(loads, load)
	}
	time.Sleep(time.Second + rand.N(time.Second)) // so that the fault is in step with no refresh
	strike(c.Node(victim))
	struck := time.Now()
	for i, load := range loads {
		wait, err := load.Await(struck, *patience)
		if err != nil {
			log.Printf("%s: %.300s", (*clients)[i], err)
		}
		load.Stop()
		waits[(*clients)[i]] = append(waits[(*clients)[i]], wait)
	}
	live := slices.Delete(c.Addrs(), victim, victim+1)
	for _, load := range loads {
		if err := load.Verify(ctx, live); err != nil {
			return err
		}
	}
	return nil
}
