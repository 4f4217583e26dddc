// Package e2e_test tests real clusters, one process a node, as users meet them.
package e2e_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/testing/drill"
	"example.com/baton/internal/testing/testcluster"
)

var fullOnSale = flag.Bool("full-onsale", false, "run the on-sale for 60 s, in a closed loop on 1M keys")

func TestOnSaleSurvivesAKillAndAFreeze(t *testing.T) {
	duration, freeze, load := 20*time.Second, 3*time.Second, []string{"--keys", "20000", "--rate", "3000", "--connections", "16"}
	if *fullOnSale {
		duration, freeze, load = time.Minute, 10*time.Second, nil
	}
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{})
	var stdout, stderr bytes.Buffer
	cmd := c.Command(ctx, append([]string{"bench", "onsale", "--json", "--duration", duration.String()}, load...)...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	noError(t, cmd.Start())
	time.Sleep(duration / 5)
	c.Node(0).Kill()
	time.Sleep(time.Second)
	noError(t, c.Node(0).Restart(ctx))
	noError(t, c.WaitHealthy(ctx))
	c.Node(2).Freeze()
	time.Sleep(freeze)
	c.Node(2).Thaw()
	if err := cmd.Wait(); err != nil {
		t.Fatalf("%v\n%s%s", err, &stdout, &stderr)
	}
	var report bench.Report
	noError(t, json.Unmarshal(stdout.Bytes(), &report))
	t.Log(&stdout)
	if len(report.Violations) > 0 || report.Ops == 0 || report.StreamEnds == 0 {
		t.Errorf("want operations, ended streams and no violation")
	}
	if wait := max(report.WriteWait.Seconds, report.StreamWait.Seconds); wait > drill.Limit.Seconds() {
		t.Errorf("a partition waited %.1f s", wait)
	}
	if err := c.WaitSettled(ctx); err != nil {
		t.Fatalf("the nodes did not get their roles back: %v", err)
	}
}

func TestKillingEveryNodeLosesNothingAndRollsNobodyBack(t *testing.T) {
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{})
	connect := func() *redis.ClusterClient {
		client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs()})
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	positions, streamed := filepath.Join(t.TempDir(), "positions"), map[string]int{}
	follow := func() {
		for _, line := range printedLines(t, operate(t, c).cli("follow", "--from", "start", "--until", "now", "--json", "--position-file", positions)) {
			if line.Type == "rollback" || line.Type == "snapshot" {
				t.Fatalf("got %+v", line)
			}
			streamed[line.Key]++
		}
	}

	client, acknowledged := connect(), make([][]string, 8)
	var writers sync.WaitGroup
	for w := range acknowledged {
		writers.Go(func() {
			for i := 0; ; i++ {
				key := fmt.Sprintf("key:%d:%d", w, i)
				if client.SetNX(ctx, key, key, 0).Err() != nil {
					return
				}
				acknowledged[w] = append(acknowledged[w], key)
			}
		})
	}
	time.Sleep(time.Second)
	follow()
	var nodes sync.WaitGroup
	for _, n := range c.Nodes() {
		nodes.Go(n.Kill)
	}
	nodes.Wait()
	writers.Wait()
	operate(t, c).bounceAll()

	follow()
	client = connect()
	for w, keys := range acknowledged {
		if len(keys) == 0 {
			t.Fatalf("writer %d had nothing acknowledged", w)
		}
		for _, key := range keys {
			if value, err := client.Get(ctx, key).Result(); value != key || streamed[key] != 1 {
				t.Fatalf("%s reads %q (%v), and was streamed %d times", key, value, err, streamed[key])
			}
		}
	}
}

func TestBenchWaitsForItsStartAndReportsEachRate(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 16})
	start := time.Now().Add(3 * time.Second).Truncate(time.Second)
	out, err := c.Command(t.Context(), "bench", "onsale", "--json", "--keys", "1000", "--connections", "4", "--duration", "500ms", "--warmup", "0s",
		"--rate", "500,1000", "--own-keys", "--start-at", start.Format(time.RFC3339)).Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	var rates []float64
	for line := range bytes.Lines(out) {
		var report bench.Report
		if err := json.Unmarshal(line, &report); err != nil {
			t.Fatal(err)
		}
		if report.WriteWait.Began.Before(start) {
			t.Errorf("a write began at %v, before the start at %v", report.WriteWait.Began, start)
		}
		rates = append(rates, report.Rate)
	}
	if !slices.Equal(rates, []float64{500, 1000}) {
		t.Errorf("got reports for the rates %v", rates)
	}
}

func TestConsumersOfABenchsOwnKeysGetThoseOfEverySection(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 16})
	out, err := c.Command(t.Context(), "bench", "onsale", "--mix", "sections", "--own-keys", "--keys", "1000", "--connections", "4",
		"--rate", "1000", "--duration", "500ms", "--warmup", "0s").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
