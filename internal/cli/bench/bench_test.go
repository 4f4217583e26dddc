package bench

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cli/bench/check"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/front/resp"
)

// open preloads a small on-sale into f.
func open(t *testing.T, f *fake, adjust func(*Config)) *Bench {
	t.Helper()
	cfg := Defaults()
	cfg.Target, cfg.Workload = load.Target{Addrs: f.addrs}, Onsale{Mix: "full"}
	cfg.Keys, cfg.ValueSize, cfg.Hold, cfg.Consumers, cfg.Probe, cfg.Threads = 200, 64, minHold, 2, true, 2
	if adjust != nil {
		adjust(&cfg)
	}
	b, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.Close)
	if err := b.Preload(t.Context()); err != nil {
		t.Fatal(err)
	}
	return b
}

func run(t *testing.T, b *Bench, shape load.Shape) *Report {
	t.Helper()
	report, err := b.Run(t.Context(), shape)
	if err == nil {
		err = b.ReadBack(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	report.Violations = b.Violations()
	return report
}

// runUntil doubles a run's length until it does enough, which depends on the machine. None may find a violation.
func runUntil(t *testing.T, b *Bench, shape load.Shape, enough func(*Report) bool) {
	t.Helper()
	for ; ; shape.Duration *= 2 {
		report := run(t, b, shape)
		if len(report.Violations) > 0 {
			t.Fatalf("violations: %v", report.Violations)
		}
		if enough(report) && report.Ops > 0 {
			return
		}
		if shape.Duration > 10*time.Second {
			t.Fatalf("a run of %v did too little: %+v", shape.Duration, report)
		}
	}
}

func runClean(t *testing.T, b *Bench, shape load.Shape) {
	t.Helper()
	runUntil(t, b, shape, func(*Report) bool { return true })
}

// runThrough runs until events has returned. It may find no violation.
func runThrough(t *testing.T, b *Bench, shape load.Shape, events func()) *Report {
	t.Helper()
	loading, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		events()
	}()
	shape.Duration = time.Minute
	report, err := b.Run(loading, shape)
	if err := errors.Join(err, b.ReadBack(t.Context())); err != nil || len(b.Violations()) > 0 {
		t.Fatal(err, b.Violations())
	}
	return report
}

func has(violations []check.Violation, kind check.Kind) bool {
	return slices.ContainsFunc(violations, func(v check.Violation) bool { return v.Kind == kind })
}

func closedLoop(d time.Duration) load.Shape {
	return load.Shape{Connections: 12, Pipeline: 4, Duration: d}
}

func TestRunsShareAClusterWithoutConfusion(t *testing.T) {
	f := newFake(t, 3)
	sameSeed := func(cfg *Config) { cfg.Seed = 1 }
	first, second := open(t, f, sameSeed), open(t, f, sameSeed)
	for _, b := range []*Bench{first, second, first} {
		runUntil(t, b, closedLoop(300*time.Millisecond), func(r *Report) bool {
			if len(r.Errors) > 0 {
				t.Errorf("errors: %v", r.Errors)
			}
			return r.StreamLag.Count > 0 && r.Holds.Granted > 0 && r.Holds.Taken > 0
		})
	}
}

func isSession(args []string, command string) bool {
	return args[0] == command && strings.HasPrefix(args[1], "session:")
}

func isHold(args []string) bool { return args[0] == "SET" && args[3] == "NX" }

// instead makes a fault that answers some commands in its own way.
func instead(when func(args []string) bool, do func(args []string, w *resp.Writer, run func(*resp.Writer))) fault {
	return fault{command: func(args []string, w *resp.Writer, run func(*resp.Writer)) {
		if when(args) {
			do(args, w, run)
		} else {
			run(w)
		}
	}}
}

func answer(reply string) func([]string, *resp.Writer, func(*resp.Writer)) {
	return func(_ []string, w *resp.Writer, _ func(*resp.Writer)) { w.Raw([]byte(reply)) }
}

func runAndAnswer(reply string) func([]string, *resp.Writer, func(*resp.Writer)) {
	return func(_ []string, w *resp.Writer, run func(*resp.Writer)) {
		run(&resp.Writer{Proto: 2})
		w.Raw([]byte(reply))
	}
}

func TestEveryCheckCanFail(t *testing.T) {
	some := func(f *fake, command string) func([]string) bool {
		return func(args []string) bool { return isSession(args, command) && f.every(5) }
	}
	forgetful := func(f *fake, when func([]string) bool) fault {
		return instead(when, func(args []string, w *resp.Writer, run func(*resp.Writer)) {
			delete(f.store, keyOf(args))
			run(w)
		})
	}
	cases := []struct {
		name  string
		want  check.Kind
		fault func(f *fake) fault
	}{
		{"an acknowledged write is dropped", check.StaleRead, func(f *fake) fault { return instead(some(f, "SET"), answer("+OK\r\n")) }},
		{"a key vanishes", check.LostWrite, func(f *fake) fault { return instead(some(f, "GET"), answer("$-1\r\n")) }},
		{"a held seat looks free", check.LostWrite, func(*fake) fault {
			return instead(func(args []string) bool { return args[0] == "GET" && args[1][:4] == "seat" }, answer("$-1\r\n"))
		}},
		{"a read is one write behind", check.StaleRead, func(f *fake) fault {
			return instead(func(args []string) bool { return isSession(args, "GET") && f.store[args[1]].previous != nil },
				func(args []string, w *resp.Writer, _ func(*resp.Writer)) { w.BulkString(f.store[args[1]].previous[0]) })
		}},
		{"a value's last byte is wrong", check.InventedValue, func(f *fake) fault {
			return instead(some(f, "GET"), func(_ []string, w *resp.Writer, run func(*resp.Writer)) {
				run(w)
				w.Buf[len(w.Buf)-3] ^= 1
			})
		}},
		{"a read gets another key's value", check.InventedValue, func(f *fake) fault {
			return instead(some(f, "GET"), func(args []string, w *resp.Writer, _ func(*resp.Writer)) {
				w.BulkString(f.live(args[1][:len(args[1])-1] + "0")[0])
			})
		}},
		{"half a cart is written", check.InventedValue, func(f *fake) fault {
			return instead(func(args []string) bool { return args[0] == "HSET" }, func(args []string, w *resp.Writer, run func(*resp.Writer)) {
				args[5] = f.live(args[1])[3]
				run(w)
			})
		}},
		{"a refused write is applied", check.RefusedApplied, func(f *fake) fault { return instead(some(f, "SET"), runAndAnswer("-OOM full\r\n")) }},
		{"NX is ignored", check.HeldTwice, func(f *fake) fault { return forgetful(f, isHold) }},
		{"the script misses a hold", check.HeldTwice, func(f *fake) fault {
			return forgetful(f, func(args []string) bool { return args[0] == "EVALSHA" })
		}},
		{"free seats are refused", check.FalseRefusal, func(*fake) fault { return instead(isHold, answer("$-1\r\n")) }},
		{"holds last for ever", check.LateExpiry, func(*fake) fault {
			return instead(isHold, func(args []string, w *resp.Writer, run func(*resp.Writer)) {
				args[5] = "1000000"
				run(w)
			})
		}},
		{"a good command gets ERR", check.WrongReply, func(f *fake) fault { return instead(some(f, "GET"), answer("-ERR what\r\n")) }},
		{"a reply is not RESP", check.WrongReply, func(f *fake) fault { return instead(some(f, "SET"), answer("HTTP/1.1 400\r\n")) }},
		{"a change is not logged", check.StreamMissing, func(f *fake) fault {
			return fault{log: func(made []fakeChange) []fakeChange {
				if f.every(5) {
					return nil
				}
				return made
			}}
		}},
		{"a change is logged twice", check.StreamRepeat, func(*fake) fault {
			return fault{log: func(made []fakeChange) []fakeChange { return append(made, made...) }}
		}},
		{"a key's changes are swapped", check.StreamOrder, func(*fake) fault {
			held := map[string][]fakeChange{}
			return fault{log: func(made []fakeChange) []fakeChange {
				key := made[0].key
				if earlier := held[key]; earlier != nil {
					delete(held, key)
					return append(made, earlier...)
				}
				held[key] = made
				return nil
			}}
		}},
		{"a transaction is split", check.StreamSplit, func(*fake) fault {
			return fault{log: func(made []fakeChange) []fakeChange {
				made[0].last = true
				return made
			}}
		}},
		{"a hold expires at once", check.LostWrite, func(*fake) fault {
			return fault{log: func(made []fakeChange) []fakeChange {
				if key := made[0].key; key[:4] == "seat" {
					made = append(made, fakeChange{op: "expire", key: key, values: made[0].values, last: true})
				}
				return made
			}}
		}},
		{"a stream skips a sequence", check.StreamGap, func(f *fake) fault {
			return fault{event: func(p int, from *int, _ *resp.Writer) (int, bool) {
				if *from+2 <= len(f.logs[p]) {
					*from++
				}
				return 0, false
			}}
		}},
		{"a stream rolls back", check.StreamRollback, func(*fake) fault {
			return fault{event: func(p int, from *int, w *resp.Writer) (int, bool) {
				*from = 0
				beginEvent(w, p, "rollback", 0)
				w.BulkString("diverged")
				return 1, true
			}}
		}},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, 2)
			b := open(t, f, func(cfg *Config) { cfg.Consumers = 1 })
			b.Timeout = 300 * time.Millisecond
			f.change(func() { f.fault = c.fault(f) })
			for deadline := time.Now().Add(20 * time.Second); !has(b.Violations(), c.want); {
				if time.Now().After(deadline) {
					t.Fatalf("no %q among %v", c.want, b.Violations())
				}
				if _, err := b.Run(t.Context(), load.Shape{Rate: 4000, Connections: 8, Pipeline: 4, Duration: 200 * time.Millisecond}); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestReadBackFindsALossThatNothingElseSaw(t *testing.T) {
	f := newFake(t, 2)
	b := open(t, f, nil)
	runClean(t, b, closedLoop(100*time.Millisecond))
	f.change(func() { delete(f.store, string(b.spaces[0].name(nil, 99))) })
	if err := b.ReadBack(t.Context()); err != nil {
		t.Fatal(err)
	}
	if found := b.Violations(); len(found) != 1 || found[0].Kind != check.LostWrite || found[0].Count != 1 {
		t.Errorf("violations: %v", found)
	}
}

func TestReadBackGivesUpWhenNoNodeIsLeft(t *testing.T) {
	f := newFake(t, 1)
	b := open(t, f, func(cfg *Config) { cfg.Consumers = 0 })
	b.Timeout = 200 * time.Millisecond
	f.listeners[0].Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := b.ReadBack(ctx); err == nil || ctx.Err() != nil {
		t.Errorf("got %v", err)
	}
}

func TestDoubtAndRefusalsAreNoViolation(t *testing.T) {
	f := newFake(t, 3)
	b := open(t, f, nil)
	mishaps := []func([]string, *resp.Writer, func(*resp.Writer)){
		answer("-UNKNOWN outcome\r\n"), runAndAnswer("-UNKNOWN outcome\r\n"), answer(hangUp), runAndAnswer(hangUp),
		answer("-TRYAGAIN soon\r\n"), answer("-CLUSTERDOWN for now\r\n"),
		func(args []string, w *resp.Writer, run func(*resp.Writer)) {
			run(w)
			f.owners[partitionOf(keyOf(args))] = rand.IntN(3)
		},
	}
	f.change(func() {
		f.fault = instead(func([]string) bool { return f.every(20) }, func(args []string, w *resp.Writer, run func(*resp.Writer)) {
			mishaps[f.calls/20%len(mishaps)](args, w, run)
		})
	})
	runUntil(t, b, closedLoop(time.Second), func(r *Report) bool {
		return min(r.Errors["UNKNOWN"], r.Errors["broken"], r.Errors["TRYAGAIN"], r.Errors["MOVED"]) > 0
	})
	f.change(func() {
		for value, n := range f.written {
			if n > 1 {
				t.Fatalf("%s was sent %d times", value, n)
			}
		}
	})
}

func TestAFrozenNodeIsLeftOnceItsSlotsMove(t *testing.T) {
	t.Run("Baton", func(t *testing.T) { leaveAFrozenNode(t, false) })
	t.Run("only CLUSTER SLOTS", func(t *testing.T) { leaveAFrozenNode(t, true) })
}

func leaveAFrozenNode(t *testing.T, slotsOnly bool) {
	const outage = 500 * time.Millisecond
	f := newFake(t, 3)
	f.change(func() { f.slotsOnly = slotsOnly })
	b := open(t, f, func(cfg *Config) {
		if cfg.Timeout = time.Minute; slotsOnly {
			cfg.Consumers = 0
		}
	})
	r := runThrough(t, b, closedLoop(0), func() {
		f.awaitWrites()
		f.change(func() { f.frozen[0] = true })
		f.await(func() bool { return f.stuck["SET"] > 0 })
		time.Sleep(outage)
		f.change(func() {
			for p, owner := range f.owners {
				f.owners[p] = max(owner, 1)
			}
		})
		time.Sleep(outage)
		f.awaitWrites()
	})
	if r.Errors["abandoned"] == 0 || r.Errors["timeout"] > 0 {
		t.Errorf("errors: %v", r.Errors)
	}
	f.change(func() {
		if fetched := f.asked["SLOTS"]; !slotsOnly && fetched > 0 {
			t.Errorf("the whole map was fetched %d times", fetched)
		}
	})
	waits := []Wait{r.WriteWait}
	if !slotsOnly {
		waits = append(waits, r.StreamWait)
	}
	for _, w := range waits {
		if t.Log(w.Seconds); w.Seconds < outage.Seconds()/2 || w.Seconds > 10 {
			t.Errorf("a wait of %v s, after an outage of %v", w.Seconds, outage)
		}
	}
}

func TestProbesTimeAPartitionThatTheWorkloadNeverTouches(t *testing.T) {
	const outage = 800 * time.Millisecond
	for _, streams := range []bool{false, true} {
		f := newFake(t, 2)
		b := open(t, f, func(cfg *Config) { cfg.Workload, cfg.Keys = KV{Family: "string", Writes: 30}, 1 })
		cold := (b.partitionOf(int(b.spaces[0].slots[0])) + 1) % fakePartitions
		met := false // something is waiting for that partition
		down := func(p int) bool {
			met = met || p == cold
			return p == cold
		}
		f.change(func() {
			if f.fault = instead(func(args []string) bool { return down(partitionOf(args[1])) }, answer("-CLUSTERDOWN\r\n")); streams {
				preloaded := len(f.logs[cold])
				f.fault = fault{event: func(p int, _ *int, _ *resp.Writer) (int, bool) { return 0, len(f.logs[p]) > preloaded && down(p) }}
			}
		})
		r := runThrough(t, b, load.Shape{Rate: 100, Connections: 2, Pipeline: 1}, func() {
			f.await(func() bool { return met })
			time.Sleep(outage)
			f.change(func() { f.fault = fault{} })
			f.awaitWrites()
		})
		wait := r.WriteWait
		if streams {
			wait = r.StreamWait
		}
		if wait.Seconds < outage.Seconds()/2 {
			t.Errorf("streams %v: waited %+v for an outage of %v in partition %d", streams, wait, outage, cold)
		}
	}
}

func TestAnOpenLoopCountsTimeInTheQueue(t *testing.T) {
	f := newFake(t, 1)
	b := open(t, f, func(cfg *Config) { cfg.Consumers, cfg.Probe = 0, false })
	f.change(func() { f.frozen[0] = true })
	go func() {
		f.awaitStuckLoad()
		time.Sleep(time.Second)
		f.change(func() { f.frozen[0] = false })
	}()
	// Only one request is ever in flight, yet all that were due in the first half second waited at least another half.
	r, err := b.Run(t.Context(), load.Shape{Rate: 1000, Connections: 1, Pipeline: 1, Duration: 500 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	if r.Read.P50 < 300 || r.Read.Count+r.Write.Count < 350 {
		t.Errorf("reads %+v, writes %+v", r.Read, r.Write)
	}
}

func TestWritesCountOnlyOnceWaitAOFConfirmsThem(t *testing.T) {
	f := newFake(t, 2)
	b := open(t, f, nil)
	shape := closedLoop(200 * time.Millisecond)
	shape.WaitAOF = true
	runUntil(t, b, shape, func(r *Report) bool {
		if len(r.Errors) > 0 {
			t.Errorf("%d writes, errors %v", r.Write.Count, r.Errors)
		}
		return r.Write.Count > 0
	})
	f.change(func() {
		f.fault = instead(func(args []string) bool { return args[0] == "WAITAOF" }, answer("*2\r\n:1\r\n:1\r\n"))
	})
	runUntil(t, b, shape, func(r *Report) bool {
		if r.Write.Count > 0 {
			t.Errorf("%d writes, errors %v", r.Write.Count, r.Errors)
		}
		return r.Errors["unconfirmed"] > 0
	})
}

func TestZipfFollowsItsLaw(t *testing.T) {
	const n, draws, skew = 10_000, 400_000, 0.99
	choose, random := zipf(n, skew), rand.New(rand.NewPCG(1, 2))
	counts := make([]float64, n)
	for range draws {
		counts[choose(random)]++
	}
	var total, got, want float64
	for i := range n {
		total += math.Pow(float64(i+1), -skew)
	}
	for i := range n {
		got, want = got+counts[i]/draws, want+math.Pow(float64(i+1), -skew)/total
		if math.Abs(got-want) > 0.02 {
			t.Fatalf("the first %d keys got %.3f of the draws, not %.3f", i+1, got, want)
		}
	}
}

func FuzzKeysAndValues(f *testing.F) {
	b := &Bench{Config: Defaults()}
	spaces := []*space{b.addSessions(1), b.addCarts(1), b.addSeats(1, seating(b.tag(), seatsPerSection))}
	f.Add([]byte("seat:{00000000-1}:2"), uint16(7), uint32(9))
	f.Fuzz(func(t *testing.T, junk []byte, i uint16, v uint32) {
		for _, s := range spaces {
			s.index(junk)
			s.version(int(i), junk)
			value, _, _ := resp.CutElement(s.appendValue(nil, int(i), check.Version(v)+1, 5))
			if got, _, ok := s.version(s.index(s.name(nil, int(i))), value.Text); !ok || got != check.Version(v)+1 {
				t.Fatalf("%s = %s came back as version %d, %v", s.name(nil, int(i)), value.Text, got, ok)
			}
		}
	})
}
