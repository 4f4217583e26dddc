package e2e_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/testcluster"
)

var sinkFaults = flag.Int("sink-faults", 4, "how many nodes fail while the sinks are killed at random")

// A transcript is the JSON lines that a sink has stored, in the order that it stored them.
type transcript struct {
	mu   sync.Mutex
	text []byte
}

func (t *transcript) add(lines []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.text = append(t.text, lines...)
}

func (t *transcript) read() []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text
}

// checkDelivery compares a sink's lines with each partition's keys, by sequence. A line may repeat
// a change, but may not run ahead of one that has not come yet.
func checkDelivery(text []byte, want map[int][]string) (repeats int, err error) {
	highest := map[int]int{}
	for line := range bytes.Lines(text) {
		var l struct {
			Type, Key      string
			Partition, Seq int
		}
		switch err := json.Unmarshal(line, &l); {
		case err == nil && (l.Type == "end" || l.Type == "rejoin"):
		case err != nil || l.Type != "change" || l.Seq > len(want[l.Partition]) || want[l.Partition][l.Seq-1] != l.Key:
			return 0, fmt.Errorf("the cluster has no such change: %s", line)
		case l.Seq > highest[l.Partition]+1:
			return 0, fmt.Errorf("after change %d came %s", highest[l.Partition], line)
		case l.Seq <= highest[l.Partition]:
			repeats++
		default:
			highest[l.Partition] = l.Seq
		}
	}
	for p, keys := range want {
		if highest[p] != len(keys) {
			return 0, fmt.Errorf("%w: partition %d has come to change %d of %d", errUnfinished, p, highest[p], len(keys))
		}
	}
	return repeats, nil
}

var errUnfinished = errors.New("not everything was delivered")

// wantDelivery waits until a sink has all that the cluster has.
func (d *depot) wantDelivery(name string, stored func() []byte, want map[int][]string) {
	d.t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		repeats, err := checkDelivery(stored(), want)
		if err == nil {
			d.t.Logf("%s: all were delivered, and %d again", name, repeats)
			return
		}
		if !errors.Is(err, errUnfinished) || time.Since(began) > time.Minute {
			d.t.Errorf("%s: %v", name, err)
			return
		}
	}
}

// writeThroughFaults sets new keys while nodes are killed and frozen in turn. It returns each partition's keys, by sequence.
func (d *depot) writeThroughFaults(faults int) map[int][]string {
	ctx, stop := context.WithCancel(d.ctx)
	defer stop()
	var writers sync.WaitGroup
	var saved sync.Map
	for w := range 8 {
		writers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				if key := fmt.Sprint(w, ":", i); d.client.Set(d.ctx, key, i, 0).Err() == nil {
					saved.Store(key, true)
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	for i := range faults {
		time.Sleep(time.Second)
		victim := d.Node(rand.IntN(len(d.Nodes())))
		if i%2 == 0 {
			victim.Kill()
		} else {
			victim.Freeze()
		}
		time.Sleep(time.Second)
		d.must(victim.Restart(d.ctx))
		d.must(d.WaitHealthy(d.ctx))
	}
	stop()
	writers.Wait()

	keys, count, witness := map[int][]string{}, 0, d.follow(changes.Config{UntilNow: true})
	for {
		events, err := witness.Poll(d.ctx)
		if errors.Is(err, io.EOF) {
			break
		}
		d.must(err)
		for _, e := range events {
			for _, c := range e.Changes {
				keys[e.Partition], count = append(keys[e.Partition], string(c.Key)), count+1
				saved.Delete(string(c.Key))
			}
		}
	}
	for key := range saved.Range {
		d.t.Fatalf("%s was saved, and is in no stream", key)
	}
	if d.t.Logf("%d changes", count); count == 0 {
		d.t.Fatal("nothing was written")
	}
	return keys
}

// keepKilling runs a command again and again, each time for a random while. The returned function leaves the last one alive.
func (d *depot) keepKilling(command func() *exec.Cmd) (spare func()) {
	killing, spare := context.WithCancel(d.t.Context())
	done := make(chan struct{})
	d.t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for d.t.Context().Err() == nil {
			cmd, log := command(), new(bytes.Buffer)
			if cmd.Stderr = log; cmd.Start() != nil {
				d.t.Errorf("cannot start %v", cmd)
				return
			}
			exited := make(chan error, 1)
			go func() { exited <- cmd.Wait() }()
			if time.Sleep(50*time.Millisecond + rand.N(1500*time.Millisecond)); killing.Err() != nil {
				<-d.t.Context().Done()
			}
			_ = cmd.Process.Kill()
			if err := <-exited; cmd.ProcessState.Exited() {
				d.t.Errorf("%v stopped by itself (%v): %s", cmd, err, log)
			}
		}
	}()
	return spare
}

// flakyEndpoint fails some requests before it stores them, and some after.
func flakyEndpoint(t *testing.T, stored *transcript) string {
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil || rand.IntN(10) == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if stored.add(body); rand.IntN(20) == 0 {
			panic(http.ErrAbortHandler)
		}
	}))
	t.Cleanup(endpoint.Close)
	return endpoint.URL
}

// flakyKafka is franz-go's fake, with a topic "changes". It drops connections and moves leaders.
func (d *depot) flakyKafka(stored *transcript) string {
	brokers, err := kfake.NewCluster(kfake.NumBrokers(3), kfake.SeedTopics(5, "changes"))
	d.must(err)
	d.t.Cleanup(brokers.Close)
	brokers.ControlKey(int16(kmsg.Produce), func(kmsg.Request) (kmsg.Response, error, bool) {
		if brokers.KeepControl(); rand.IntN(50) == 0 {
			return nil, errors.New("the broker hangs up"), true
		}
		return nil, nil, false
	})
	reader, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.ConsumeTopics("changes"),
		kgo.FetchMaxWait(100*time.Millisecond), kgo.MetadataMinAge(100*time.Millisecond))
	d.must(err)
	var running sync.WaitGroup
	d.t.Cleanup(func() { running.Wait(); reader.Close() })
	running.Go(func() {
		next := map[int32]int64{} // when a leader moves, the reader may start again from offset 0
		for moved := time.Now(); d.t.Context().Err() == nil; {
			reader.PollFetches(d.t.Context()).EachRecord(func(r *kgo.Record) {
				if r.Offset >= next[r.Partition] {
					next[r.Partition] = r.Offset + 1
					stored.add(append(bytes.Clone(r.Value), '\n'))
				}
			})
			if time.Since(moved) > 3*time.Second {
				brokers.ShufflePartitionLeaders()
				moved = time.Now()
			}
		}
	})
	return strings.Join(brokers.ListenAddrs(), ",")
}

func TestSinksKilledAtRandomWhileNodesFailDeliverEveryChangeInOrder(t *testing.T) {
	dir := t.TempDir()
	store := filepath.Join(dir, "store")
	if out, err := exec.Command("go", "build", "-o", store, "./testdata/store").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	d := newDepot(t, testcluster.Options{Nodes: 4, Partitions: 16})
	d.ctx = t.Context()
	stored := map[string]func() []byte{}
	var spares []func()
	// Each sink runs twice: as two processes of a name, and as one with a position file.
	for keeper, processes := range map[string]int{"--name": 2, "--position-file": 1} {
		var posted, produced transcript
		file := filepath.Join(dir, "stored"+keeper)
		for sink, s := range map[string]struct {
			args []string
			read func() []byte
		}{
			"http":  {[]string{"--http", flakyEndpoint(t, &posted)}, posted.read},
			"kafka": {[]string{"--kafka", d.flakyKafka(&produced), "--kafka-topic", "changes"}, produced.read},
			"program": {[]string{"--", store, file}, func() []byte {
				text, _ := os.ReadFile(file)
				return text[:bytes.LastIndexByte(text, '\n')+1]
			}},
		} {
			stored[sink+" "+keeper] = s.read
			args := append([]string{"follow", "--batch-bytes", "20000", keeper, sink}, s.args...)
			for range processes {
				spares = append(spares, d.keepKilling(func() *exec.Cmd {
					cmd := d.Command(context.Background(), args...)
					cmd.Dir = dir
					return cmd
				}))
			}
		}
	}
	want := d.writeThroughFaults(*sinkFaults)
	for _, spare := range spares {
		spare()
	}
	for name, read := range stored {
		d.wantDelivery(name, read, want)
	}
}
