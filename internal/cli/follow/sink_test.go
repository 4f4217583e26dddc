package follow

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/changestest"
)

type sinkFunc func(Batch) error

func (f sinkFunc) Send(_ context.Context, b Batch) error { return f(b) }
func (sinkFunc) Close()                                  {}

// summary gives each line's key, or else its type.
func summary(text []byte) string {
	var words []string
	for line := range bytes.Lines(text) {
		var l struct{ Type, Key string }
		if err := json.Unmarshal(line, &l); err != nil {
			return err.Error()
		}
		if words = append(words, l.Key); l.Key == "" {
			words[len(words)-1] = l.Type
		}
	}
	return strings.Join(words, " ")
}

func runInto(t *testing.T, opts Options, sink Sink) error {
	opts.Sink = sink
	if opts.BatchBytes == 0 {
		opts.BatchBytes = DefaultBatchBytes
	}
	return Run(t.Context(), opts, io.Discard)
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("want %q, got %v", text, err)
	}
}

func puts(keys ...string) (all []changes.Change) {
	for _, key := range keys {
		all = append(all, changestest.Put(key, strings.Repeat("v", 1000)))
	}
	return all
}

func TestBatchesKeepToTheLimitAndSplitNoTransaction(t *testing.T) {
	cluster, opts := setUp(t)
	for _, keys := range []string{"a", "b", "c d", "e f g h", "i"} {
		cluster.Write(0, puts(strings.Fields(keys)...)...)
	}
	var got []string
	opts.BatchBytes = 3700
	err := runInto(t, opts, sinkFunc(func(b Batch) error {
		got = append(got, fmt.Sprint(b.Number, ":", summary(b.text())))
		return nil
	}))
	if want := []string{"1:a b", "2:c d", "3:e f g h", "4:i"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestAnEndpointIsRetriedAndOnlyWhatItAcceptsIsSaved(t *testing.T) {
	eachKeeper(t, func(t *testing.T, cluster *changestest.Cluster, opts Options) {
		var statuses []int
		var got, keys []string
		endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "Bearer b" || r.Method != http.MethodPost {
				t.Errorf("got %s with %v", r.Method, r.Header)
			}
			got, keys = append(got, summary(must(io.ReadAll(r.Body)))), append(keys, r.Header.Get("Idempotency-Key"))
			w.Header().Set("Location", "/login")
			w.WriteHeader(statuses[len(got)-1])
		}))
		defer endpoint.Close()
		var log bytes.Buffer
		opts.BatchBytes, opts.Logger = 1, slog.New(slog.NewTextHandler(&log, nil))
		run := func(want string, answers ...int) error {
			t.Helper()
			statuses, got, keys = answers, nil, nil
			err := runInto(t, opts, must(NewHTTP(endpoint.URL, "Bearer b")))
			if strings.Join(got, ",") != want {
				t.Errorf("the endpoint got %q, not %q", got, want)
			}
			return err
		}
		old := changestest.Put("a", "1")
		old.TimeMs = time.Now().Add(-time.Hour).UnixMilli()
		cluster.Write(0, old)
		wantError(t, run("a", 302), "302 Found")
		wantError(t, run("a,a", 503, 413), "--batch-bytes")
		if err := run("a,a,a", 500, 429, 204); err != nil || keys[0] != keys[2] || !strings.Contains(log.String(), "accepted=1 lag=1h0m") {
			t.Errorf("got %v, the keys %q and the log:\n%s", err, keys, &log)
		}
		cluster.Write(0, changestest.Put("b", "2"))
		cluster.Trim(0)
		opts.BatchBytes = DefaultBatchBytes
		statuses, got = slices.Repeat([]int{200}, 5), nil
		err := runInto(t, opts, must(NewHTTP(endpoint.URL, "Bearer b")))
		if all := strings.Replace(strings.Join(got, " "), "b a", "a b", 1); err != nil || all != "rollback snapshot-begin a b snapshot-end" {
			t.Errorf("got %q and %v", got, err)
		}
		if err := run(""); err != nil {
			t.Error(err)
		}
	})
}

func TestAnEndpointsSecretStaysOutOfErrors(t *testing.T) {
	endpoint := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer endpoint.Close()
	_, malformed := NewHTTP("example/secret", "")
	for _, err := range []error{malformed, must(NewHTTP(endpoint.URL+"/secret", "")).Send(t.Context(), Batch{})} {
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAProgramGetsABatchUntilItAcknowledgesIt(t *testing.T) {
	eachKeeper(t, func(t *testing.T, cluster *changestest.Cluster, opts Options) {
		// It dies at the end of its first batch, and after acknowledging any other.
		const script = `while read -r line; do echo "$line"; case $line in *'"batch"'*)
			[ -e "$0" ] || { : > "$0"; exit 3; }
			number=${line##*:}; echo "ack $((${number%?} + $1))"; exit;; esac; done`
		var printed bytes.Buffer
		program := func(offBy string) Sink {
			return must(NewProgram([]string{"sh", "-c", script, filepath.Join(t.TempDir(), "died"), offBy}, &printed, os.Stderr))
		}
		cluster.Write(0, changestest.Put("a", "1"))
		cluster.Write(0, changestest.Put("b", "1"))
		wantError(t, runInto(t, opts, program("1")), "acknowledged batch 2 when it was sent batch 1")
		printed.Reset()
		opts.BatchBytes = 1
		if err := runInto(t, opts, program("0")); err != nil || summary(printed.Bytes()) != "a batch a batch b batch" {
			t.Errorf("got %v, and it printed:\n%s", err, &printed)
		}
		expect(t, opts)
	})
}

func TestAProgramAndItsChildrenDieWithTheirRun(t *testing.T) {
	const variable = "BATON_TEST_PROGRAM"
	if os.Getenv(variable) != "" {
		script := "read -r line; (echo busy >&3; " + must(exec.LookPath("sleep")) + " 20; echo late >&3); exit 0"
		t.Setenv("PATH", "")
		sink := must(NewProgram([]string{"/bin/sh", "-c", script}, io.Discard, io.Discard))
		_ = sink.Send(t.Context(), Batch{})
		return
	}
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	run := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	run.Env, run.ExtraFiles = append(os.Environ(), variable+"=1"), []*os.File{w}
	if err := run.Start(); err != nil {
		t.Fatal(err)
	}
	w.Close()
	must(io.ReadFull(r, make([]byte, len("busy\n"))))
	_ = run.Process.Kill()
	_ = run.Wait()
	if stored := must(io.ReadAll(r)); len(stored) > 0 {
		t.Errorf("the program went on to write %q", stored)
	}
}

func TestAShellsTimeoutKillsNoProgram(t *testing.T) {
	bash, err := exec.LookPath("bash")
	if err != nil {
		t.Skip("needs bash")
	}
	defer func(was string) { shell = was }(shell)
	shell = bash // as /bin/sh is on many systems
	t.Setenv("TMOUT", "1")
	sink := must(NewProgram([]string{"sh", "-c", "sleep 2; echo ack 0; cat"}, io.Discard, io.Discard))
	defer sink.Close()
	if err := sink.Send(t.Context(), Batch{}); err != nil {
		t.Error(err)
	}
}

func TestASignalEndsARunWhoseProgramHangs(t *testing.T) {
	eachKeeper(t, func(t *testing.T, cluster *changestest.Cluster, opts Options) {
		cluster.Write(0, changestest.Put("a", "1"))
		ctx, interrupt := context.WithCancel(t.Context())
		hung := opts
		hung.UntilNow = false
		hung.Sink = must(NewProgram([]string{"sh", "-c", "echo started; sleep 600"}, writerFunc(func(b []byte) (int, error) { interrupt(); return len(b), nil }), os.Stderr))
		if err := Run(ctx, hung, io.Discard); err != nil {
			t.Fatal(err)
		}
		expect(t, opts, `p0 #1 put "a" "1"`)
	})
}

func TestABrokenSinkLosesItsPartitionsAndDoesNotSendThemLate(t *testing.T) {
	const partitions = 32
	cluster := changestest.New(t, changestest.Options{Nodes: 2, Partitions: partitions})
	for p := range partitions {
		cluster.Write(p, changestest.Put(fmt.Sprint(p), "1"))
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var runs sync.WaitGroup
	defer runs.Wait()
	defer stop()
	start := func(limit time.Duration, sink sinkFunc) {
		opts := Options{Config: changes.Config{Addrs: cluster.Addrs(), Name: "n", StallLimit: limit}, Sink: sink, BatchBytes: DefaultBatchBytes}
		runs.Go(func() { _ = Run(ctx, opts, io.Discard) })
	}
	var offered, delivered atomic.Int64
	await := func(what string, done func() bool) {
		for ; !done(); time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatal("never: ", what)
			}
		}
	}
	start(100*time.Millisecond, func(b Batch) error {
		offered.Store(int64(len(b.Lines)))
		return errors.New("broken")
	})
	await("the broken sink is sent changes", func() bool { return offered.Load() > 0 })
	start(0, func(b Batch) error {
		delivered.Add(int64(strings.Count(string(b.text()), `"type":"change"`)))
		return nil
	})
	await("the other takes over", func() bool { return delivered.Load() >= partitions })
	await("the broken sink is only asked whether it works", func() bool { return offered.Load() == 0 })
}

func TestKafkaGetsEachPartitionInOrderAndWithoutGaps(t *testing.T) {
	brokers := must(kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(3, "t"), kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-512", "u", "p")))
	defer brokers.Close()
	k := Kafka{Brokers: brokers.ListenAddrs(), Topic: "t", SASL: "scram-sha-512", User: "u", Password: "p"}
	newSink := func(k Kafka) Sink { return must(NewKafka(k, DefaultBatchBytes, slog.New(slog.DiscardHandler))) }
	refuseOnce := func(refusal *kerr.Error) {
		brokers.ControlKey(int16(kmsg.Produce), func(r kmsg.Request) (kmsg.Response, error, bool) {
			response := r.ResponseKind().(*kmsg.ProduceResponse)
			for _, topic := range r.(*kmsg.ProduceRequest).Topics {
				answer := kmsg.ProduceResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID}
				for _, p := range topic.Partitions {
					answer.Partitions = append(answer.Partitions, kmsg.ProduceResponseTopicPartition{Partition: p.Partition, ErrorCode: refusal.Code})
				}
				response.Topics = append(response.Topics, answer)
			}
			return response, nil, true
		})
	}
	cluster := changestest.New(t, changestest.Options{Nodes: 1, Partitions: 8})
	opts := Options{Config: changes.Config{Addrs: cluster.Addrs(), UntilNow: true, Name: "n"}}
	var keys []string
	for i := range 3000 { // several of Kafka's batches
		keys = append(keys, fmt.Sprint(i))
	}
	cluster.Write(4, puts(keys...)...)

	missing := k
	missing.Topic = "missing"
	wantError(t, runInto(t, opts, newSink(missing)), "UNKNOWN_TOPIC_OR_PARTITION")
	refuseOnce(kerr.MessageTooLarge)
	wantError(t, runInto(t, opts, newSink(k)), "MESSAGE_TOO_LARGE")
	refuseOnce(kerr.NotEnoughReplicas)
	if err := runInto(t, opts, newSink(k)); err != nil {
		t.Fatal(err)
	}
	cluster.Write(4, changestest.Put("large", strings.Repeat("v", DefaultBatchBytes)), changestest.Put("after", ""))
	wantError(t, runInto(t, opts, newSink(k)), "raise --batch-bytes")

	reader := newSink(k).(*kafkaSink).client
	defer reader.Close()
	reader.AddConsumeTopics("t")
	var text []byte
	for count := 0; count < len(keys); {
		fetched := reader.PollFetches(t.Context())
		fetched.EachPartition(func(p kgo.FetchTopicPartition) {
			if len(p.Records) > 0 && (p.Partition != 4%3 || p.HighWatermark != int64(len(keys))) {
				t.Fatalf("partition %d has %d records", p.Partition, p.HighWatermark)
			}
			for _, r := range p.Records {
				text, count = append(append(text, r.Value...), '\n'), count+1
			}
		})
	}
	if got := summary(text); got != strings.Join(keys, " ") {
		t.Errorf("got %.200s", got)
	}
}
