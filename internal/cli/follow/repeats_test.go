package follow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/changestest"
	"example.com/baton/internal/testing/known"
)

// listSink keeps lists, and drops repeats by the manual's rules.
type listSink struct {
	lists   map[string][][]byte
	highest uint64
}

func (s *listSink) apply(line Line) {
	switch e, c := line.Event, line.Change; {
	case e.Kind == changes.KindSnapshotBegin:
		s.lists = map[string][][]byte{}
	case c == nil:
		s.highest = e.Seq
	case e.Kind == changes.KindChanges && c.Seq <= s.highest:
	case c.Op == changes.OpPut:
		s.lists[string(c.Key)] = slices.Clone(c.Elements)
	default:
		s.lists[string(c.Key)] = slices.Insert(s.lists[string(c.Key)], c.Index, c.Elements...)
		s.highest = max(s.highest, c.Seq)
	}
}

func TestRepeatedBatchesLeaveASnapshotRight(t *testing.T) {
	for _, kind := range []changes.Type{changes.TypeList, changes.TypeStream} {
		t.Run(kind.String(), func(t *testing.T) { repeatBatchesOf(t, kind) })
	}
}

func repeatBatchesOf(t *testing.T, value changes.Type) {
	const length = 6
	var events []changes.Event
	var want [][]byte
	add := func(kind changes.Kind, c ...changes.Change) {
		events = append(events, changes.Event{Kind: kind, Seq: 10, Changes: c})
	}
	element := func(op changes.Op, seq uint64) changes.Change {
		want = append(want, []byte(fmt.Sprint(len(want))))
		return changes.Change{Seq: seq, Op: op, Type: value, Key: []byte("l"), Index: len(want) - 1, Elements: want[len(want)-1:], Last: true}
	}
	add(changes.KindSnapshotBegin)
	add(changes.KindSnapshot, element(changes.OpPut, 0))
	for range length {
		add(changes.KindSnapshot, element(changes.OpPatch, 0))
	}
	add(changes.KindSnapshotEnd)
	add(changes.KindChanges, element(changes.OpPatch, 11))

	for _, limit := range []int{1, 500, 700, 900} {
		for _, failEvery := range []int64{1, 2, 3} {
			t.Run(fmt.Sprint(limit, "/", failEvery), func(t *testing.T) {
				t.Parallel()
				var sink listSink
				var failed int64
				s := newSender(Options{BatchBytes: limit, Sink: sinkFunc(func(b Batch) error {
					for _, line := range b.Lines {
						sink.apply(line)
					}
					if b.Number%failEvery != 0 || failed == b.Number {
						return nil
					}
					failed = b.Number
					return errors.New("the acknowledgement was lost")
				})}, func(*changes.Event) bool { return true })
				defer s.close()
				for i := range events {
					s.put(t.Context(), &events[i])
				}
				if err := s.flush(t.Context()); err != nil || !slices.EqualFunc(sink.lists["l"], want, bytes.Equal) {
					t.Errorf("got %s and %v", sink.lists["l"], err)
				}
			})
		}
	}
}

// largestBatch sends a list in three parts, to a sink that takes every batch but fails some calls.
func largestBatch(t *testing.T, fails func(call int) bool) (lines int) {
	var calls int
	s := newSender(Options{BatchBytes: 1, Sink: sinkFunc(func(b Batch) error {
		lines = max(lines, len(b.Lines))
		if calls++; fails(calls) {
			return errors.New("the acknowledgement was lost")
		}
		return nil
	})}, func(*changes.Event) bool { return true })
	defer s.close()
	for _, op := range []changes.Op{changes.OpPut, changes.OpPatch, changes.OpPatch} {
		part := changes.Change{Op: op, Type: changes.TypeList, Key: []byte("l"), Last: true}
		s.put(t.Context(), &changes.Event{Kind: changes.KindSnapshot, Changes: []changes.Change{part}})
	}
	if err := s.flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	return lines
}

func TestAListIsResentInPartsToASinkThatFailsNowAndThen(t *testing.T) {
	if lines := largestBatch(t, func(call int) bool { return call == 3 || call == 6 }); lines != 1 {
		t.Errorf("a batch has %d lines", lines)
	}
}

func TestKnownIssueASinkThatKeepsFailingGetsAListAsOneBatch(t *testing.T) {
	lines := largestBatch(t, func(call int) bool { return call%3 == 0 })
	known.Issue(t, lines > 1, "a batch has %d lines", lines)
}

func TestASinkThatTakesASnapshotSlowlyIsNotStalled(t *testing.T) {
	t.Parallel()
	cluster, opts := setUp(t)
	for i := range 80 { // one event
		cluster.Write(0, changestest.Put(fmt.Sprint(i), "1"))
	}
	var log bytes.Buffer
	opts.Name, opts.From, opts.StallLimit, opts.BatchBytes = "n", changes.Snapshot, 2*time.Second, 1
	opts.Logger = slog.New(slog.NewTextHandler(&log, nil))
	err := runInto(t, opts, sinkFunc(func(Batch) error { time.Sleep(40 * time.Millisecond); return nil }))
	if err != nil || strings.Contains(log.String(), "no progress") {
		t.Errorf("got %v, and the log:\n%s", err, &log)
	}
}

func TestARollbackIsSavedBeforeItIsPrinted(t *testing.T) {
	cluster, opts := setUp(t)
	opts.PositionFile = filepath.Join(t.TempDir(), "at")
	cluster.Write(0, changestest.Put("a", "1"))
	cluster.Write(0, changestest.Put("lost", "1"))
	expect(t, opts, `p0 #1 put "a" "1"`, `p0 #2 put "lost" "1"`)
	cluster.Rewind(0, 1)
	_ = Run(t.Context(), opts, writerFunc(func([]byte) (int, error) { return 0, io.ErrShortWrite }))
	if at := must(openPositionFile(opts.PositionFile, &opts.Config)).positions[0]; at.Seq != 1 {
		t.Errorf("the position is %v", at)
	}
	expect(t, opts, `p0 #1 rollback rewound`)
	expect(t, opts)
}

func TestEveryCutOfATextLineIsKnownAsTorn(t *testing.T) {
	for _, line := range []string{`p512 #7 put "k"`, `db12 p1035 #3 put "k"`} {
		for n := 1; n <= len(line); n++ {
			if !ownLine.MatchString(line[:n]) {
				t.Errorf("%q would be kept", line[:n])
			}
		}
	}
}

func TestTwoWritersToOnePipeCutNoLine(t *testing.T) {
	if _, err := os.Stat("/proc/self/fd"); err != nil {
		t.Skip("needs Linux")
	}
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	long, short := append(bytes.Repeat([]byte{'x'}, 3<<20), '\n'), newOutput(t.Context(), w, slog.Default())
	write := func(out *output, line []byte) {
		out.add(t.Context(), line)
		if err := out.flush(t.Context()); err != nil {
			t.Error(err)
		}
	}
	var writers sync.WaitGroup
	write(short, []byte("a\n"))
	writers.Go(func() { write(newOutput(t.Context(), w, slog.Default()), long) })
	got := make([]byte, 3)
	must(io.ReadFull(r, got))
	writers.Go(func() { write(short, []byte("b\n")) })
	go func() { writers.Wait(); w.Close() }()
	if got = append(got, must(io.ReadAll(iotest.HalfReader(r)))...); !bytes.Equal(got, slices.Concat([]byte("a\n"), long, []byte("b\n"))) {
		t.Errorf("the second short line is at byte %d of %d", bytes.IndexByte(got, 'b'), len(got))
	}
}

func TestALineLongerThanAPipeOutlivesItsRun(t *testing.T) {
	t.Setenv("PATH", "")
	outliveARun(t, os.Getuid())
}

func TestALineLongerThanAnotherUsersPipeOutlivesItsRun(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("needs root")
	}
	outliveARun(t, 65534)
}

func TestATornLineLeavesAnotherUsersFile(t *testing.T) {
	const variable = "BATON_TEST_FILE"
	if os.Getuid() != 0 || runtime.GOOS != "linux" {
		t.Skip("needs root on Linux")
	}
	if os.Getenv(variable) != "" {
		if err := syscall.Setuid(65534); err != nil {
			t.Fatal(err)
		}
		out := newOutput(t.Context(), os.Stdout, slog.Default())
		out.add(t.Context(), []byte("next\n"))
		_ = out.flush(t.Context())
		os.Exit(0)
	}
	file := must(os.Create(filepath.Join(t.TempDir(), "out")))
	defer file.Close()
	must(file.WriteString("whole\np1 #2 pu"))
	run := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	run.Env, run.Stdout = append(os.Environ(), variable+"=1"), file
	err := errors.Join(file.Chmod(0o644), run.Run())
	if got := string(must(os.ReadFile(file.Name()))); err != nil || got != "whole\nnext\n" {
		t.Errorf("got %q and %v", got, err)
	}
}

// outliveARun starts the calling test again for each of two runs, which write as a user.
func outliveARun(t *testing.T, user int) {
	const variable = "BATON_TEST_LINE"
	lines := map[string][]byte{"long": append(bytes.Repeat([]byte{'x'}, 3<<20), '\n'), "next": []byte("next\n")}
	if line := lines[os.Getenv(variable)]; line != nil {
		if err := syscall.Setuid(user); err != nil {
			t.Fatal(err)
		}
		out := newOutput(t.Context(), os.Stdout, slog.Default())
		out.add(t.Context(), line)
		_ = out.flush(t.Context())
		os.Exit(0)
	}
	if _, err := os.Stat("/proc/self/fd"); err != nil {
		t.Skip("needs Linux")
	}
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	start := func(line string) *exec.Cmd {
		run := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		run.Env, run.Stdout = append(os.Environ(), variable+"="+line, "TMPDIR=/tmp"), w
		if err := run.Start(); err != nil {
			t.Fatal(err)
		}
		return run
	}
	run, first := start("long"), make([]byte, 1)
	must(r.Read(first))
	for _, list := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", run.Process.Pid))) {
		for helper := range strings.FieldsSeq(string(must(os.ReadFile(list)))) {
			_ = syscall.Kill(must(strconv.Atoi(helper)), syscall.SIGTERM) // as systemd does to a whole service
		}
	}
	_ = run.Process.Kill()
	_ = run.Wait()
	next := start("next")
	w.Close()
	if got := slices.Concat(first, must(io.ReadAll(r))); !bytes.Equal(got, slices.Concat(lines["long"], lines["next"])) {
		t.Errorf("the reader got %d bytes in %d lines", len(got), bytes.Count(got, []byte{'\n'}))
	}
	_ = next.Wait()
}

func TestAnEndpointIsDialledAgainAfterATimeout(t *testing.T) {
	var dead atomic.Value // the first connection, which never answers
	endpoint := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if dead.CompareAndSwap(nil, r.RemoteAddr); dead.Load() == r.RemoteAddr {
			<-r.Context().Done()
		}
	}))
	endpoint.EnableHTTP2 = true
	endpoint.StartTLS()
	defer endpoint.Close()
	defer func(usual http.RoundTripper) { http.DefaultTransport = usual }(http.DefaultTransport)
	trusting := http.DefaultTransport.(*http.Transport).Clone()
	trusting.TLSClientConfig = endpoint.Client().Transport.(*http.Transport).TLSClientConfig
	trusting.DialContext, http.DefaultTransport = new(net.Dialer).DialContext, trusting

	sink := must(NewHTTP(endpoint.URL, ""))
	defer sink.Close()
	for dead.Load() == nil {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		wantError(t, sink.Send(ctx, Batch{}), "")
		cancel()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := sink.Send(ctx, Batch{}); err != nil {
		t.Error(err)
	}
}

func TestKafkaGetsALargeTransactionInSmallBatches(t *testing.T) {
	const batchBytes = 20_000
	brokers := must(kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "t")))
	defer brokers.Close()
	var most, records atomic.Int32
	brokers.ControlKey(int16(kmsg.Produce), func(r kmsg.Request) (kmsg.Response, error, bool) {
		var batch kmsg.RecordBatch
		_ = batch.ReadFrom(r.(*kmsg.ProduceRequest).Topics[0].Partitions[0].Records)
		most.Store(max(most.Load(), batch.NumRecords))
		records.Add(batch.NumRecords)
		return nil, nil, false
	})
	cluster, opts := setUp(t)
	cluster.Write(0, puts(slices.Repeat([]string{"k"}, 200)...)...)
	sink := must(NewKafka(Kafka{Brokers: brokers.ListenAddrs(), Topic: "t"}, batchBytes, slog.New(slog.DiscardHandler)))
	if err := runInto(t, opts, sink); err != nil || records.Load() != 200 || most.Load() > batchBytes/1000 {
		t.Errorf("got %v, and %d records, up to %d at once", err, records.Load(), most.Load())
	}
}

func TestAnEndpointNeverGetsTwoBodiesUnderOneKey(t *testing.T) {
	keys := make(chan string, 3)
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { keys <- r.Header.Get("Idempotency-Key") }))
	defer endpoint.Close()
	sink, lines := must(NewHTTP(endpoint.URL, "")), []Line{{Text: []byte("a\n")}, {Text: []byte("b\n")}}
	defer sink.Close()
	for _, n := range []int{2, 2, 1} {
		if err := sink.Send(t.Context(), Batch{Number: 1, Lines: lines[:n]}); err != nil {
			t.Fatal(err)
		}
	}
	if first, same, less := <-keys, <-keys, <-keys; first != same || first == less {
		t.Errorf("the keys are %s, %s and %s", first, same, less)
	}
}

func TestAnEndpointGetsNoRepeatThatTheSenderDoesNotKnowOf(t *testing.T) {
	var requests atomic.Int32
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if must(io.ReadAll(r.Body)); requests.Add(1) == 2 {
			panic(http.ErrAbortHandler) // which closes the connection that the first had left open
		}
	}))
	defer endpoint.Close()
	sink, lines := must(NewHTTP(endpoint.URL, "")), []Line{{Text: []byte("a\n")}}
	defer sink.Close()
	if err := sink.Send(t.Context(), Batch{Number: 1, Lines: lines}); err != nil {
		t.Fatal(err)
	}
	if err := sink.Send(t.Context(), Batch{Number: 2, Lines: lines}); err == nil || requests.Load() != 2 {
		t.Errorf("got %v after %d requests", err, requests.Load())
	}
}
