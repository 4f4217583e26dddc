package loop

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/testing/simhost"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func simulated(t *testing.T, seed uint64) (*simhost.World, *simhost.Process, *Loop) {
	w := simhost.NewWorld(seed)
	t.Cleanup(w.Close)
	h := w.NewMachine("m").Boot()
	l := must(New(h))
	h.Go(l.Run)
	return w, h, l
}

// Each poster waits for its work to be seen, so one lost wakeup hangs the test.
func TestPostBetweenTheEmptyCheckAndTheSleepIsNeverLost(t *testing.T) {
	l := must(New(must(system.Open(t.TempDir(), nil))))
	var running, posters sync.WaitGroup
	running.Go(l.Run)
	for range 3 {
		var work atomic.Bool
		seen := make(chan struct{}, 1)
		task := l.NewTask(func() {
			if work.Swap(false) {
				seen <- struct{}{}
			}
		})
		posters.Go(func() {
			for i := range 5000 {
				work.Store(true)
				task.Post()
				select {
				case <-seen:
				case <-time.After(time.Minute):
					t.Errorf("post %d was lost", i)
					return
				}
			}
		})
	}
	posters.Wait()
	l.Stop()
	running.Wait()
}

func TestPostsMergeAndOneDuringARunIsKept(t *testing.T) {
	w, _, l := simulated(t, 1)
	runs := 0
	var task *Task
	task = l.NewTask(func() {
		if runs++; runs == 1 {
			task.Post()
			task.Post()
		}
	})
	l.Do(func() { task.Post(); task.Post() })
	if must(0, w.Run(time.Second)); runs != 2 {
		t.Errorf("it ran %d times", runs)
	}
}

// The watchdog must not take a long round, such as a thousand nodes' joining, for a hang.
func TestEachTaskOfARoundIsProgress(t *testing.T) {
	w, _, l := simulated(t, 1)
	seen := map[uint64]bool{}
	for range 3 {
		l.Do(func() {
			step, busy := l.Progress()
			seen[step] = busy
		})
	}
	if err := w.Run(time.Second); err != nil {
		t.Fatal(err)
	}
	if _, busy := l.Progress(); busy || len(seen) != 3 || slices.Contains(slices.Collect(maps.Values(seen)), false) {
		t.Errorf("three tasks saw %v, and the idle loop is busy: %v", seen, busy)
	}
}

func TestTimersRunInOrderAndKeepTheirEarliestTime(t *testing.T) {
	w, h, l := simulated(t, 1)
	began := h.Now()
	var ran []time.Duration
	l.Do(func() {
		for _, times := range [][]time.Duration{{30, 50}, {40, 10}, {20}, {25, 0}} {
			task := l.NewTask(func() { ran = append(ran, h.Now().Sub(began)/time.Second) })
			for _, seconds := range times {
				if task.RunBy(host.Never); seconds == 0 {
					task.StopTimer()
				} else {
					task.RunBy(began.Add(seconds * time.Second))
				}
			}
		}
	})
	if must(0, w.Run(time.Hour)); !slices.Equal(ran, []time.Duration{10, 20, 30}) {
		t.Errorf("they ran after %d seconds", ran)
	}
}

func TestSocketDeliversEveryByteHoweverItIsReadAndTaken(t *testing.T) {
	for seed := range uint64(20) {
		w, h, l := simulated(t, seed)
		dice, port, client := w.Rand(), must(h.Listen("m:1")), w.NewMachine("client").Boot()
		w.ShortIO = 0.3
		sent := make([]byte, 1<<20)
		for i := range sent {
			sent[i] = byte(i * i >> 7)
		}
		client.Go(func() {
			c := must(client.Dial("m:1", time.Second))
			must(c.Write(sent))
			must(0, c.Close())
		})
		conn := must(port.Accept())
		var s *Socket
		var got []byte
		var ended error
		task := l.NewTask(func() {
			if dice.IntN(3) == 0 {
				s.ReadAhead()
			}
			_, ended = s.Fill()
			n := dice.IntN(len(s.Input()) + 1)
			got = append(got, s.Input()[:n]...)
			s.Take(n)
		})
		l.Do(func() { s = must(task.Attach(conn)) })
		if err := w.RunUntil(func() bool { return ended != nil }, time.Minute); err != nil || !bytes.Equal(append(got, s.Input()...), sent) {
			t.Fatalf("seed %d: %d of %d bytes came, or others: %v, %v", seed, len(got), len(sent), ended, err)
		}
	}
}

func TestALookAheadThatFindsNothingLeavesNothingUnread(t *testing.T) {
	w, h, l := simulated(t, 1)
	port, client := must(h.Listen("m:1")), w.NewMachine("client").Boot()
	client.Go(func() { must(client.Dial("m:1", time.Second)) })
	conn, unread := must(port.Accept()), true
	l.Do(func() {
		s := must(l.NewTask(func() {}).Attach(conn))
		s.ReadAhead()
		unread = s.Unread()
	})
	if must(0, w.Run(time.Second)); unread {
		t.Error("it has unread input")
	}
}

func TestALentSocketLosesNoEvent(t *testing.T) {
	for seed := range uint64(20) {
		w, h, l := simulated(t, seed)
		dice, port, client := w.Rand(), must(h.Listen("m:1")), w.NewMachine("client").Boot()
		w.ShortIO = 0.3
		const size = 4 << 20
		var got int64
		client.Go(func() { got = must(io.CopyN(io.Discard, must(client.Dial("m:1", time.Second)), size)) })
		conn, rest, lent := must(port.Accept()), make([]byte, size), false
		var s *Socket
		var task *Task
		task = l.NewTask(func() {
			if lent || s.Full() || len(rest) == 0 {
				return
			}
			socket := s.Lend()
			lent = true
			h.Go(func() {
				rest = rest[must(socket.Write(rest)):]
				h.Sleep(time.Duration(dice.IntN(2)) * time.Second) // room comes before it is back, or after
				l.Do(func() {
					s.Reclaim(len(rest) > 0)
					lent = false
					task.Post()
				})
			})
		})
		l.Do(func() { s = must(task.Attach(conn)) })
		if err := w.RunUntil(func() bool { return got == size }, time.Hour); err != nil {
			t.Fatalf("seed %d: %d bytes were never sent: %v", seed, len(rest), err)
		}
	}
}

func TestLargeMessageStaysUntilTheNextFillAndThenGivesItsBufferUp(t *testing.T) {
	const size, messages = 3 * wideReadBytes, 4
	w, h, l := simulated(t, 1)
	port, client, whole := must(h.Listen("m:1")), w.NewMachine("client").Boot(), 0
	var sockets []*Socket
	for letter := range byte(3) { // so that they use each other's buffers
		message := bytes.Repeat([]byte{letter + 1}, size)
		client.Go(func() {
			c := must(client.Dial("m:1", time.Second))
			for range messages {
				must(c.Write(message))
				client.Sleep(time.Second)
			}
		})
		conn := must(port.Accept())
		var s *Socket
		var taken []byte
		task := l.NewTask(func() {
			if bytes.Equal(taken, message) {
				whole++
			}
			taken = nil
			if must(s.Fill()); len(s.Input()) == size {
				taken = s.Input()
				s.Take(size)
			}
		})
		l.Do(func() { s = must(task.Attach(conn)); sockets = append(sockets, s) })
	}
	if must(0, w.Run(time.Minute)); whole != 3*messages {
		t.Errorf("%d messages were whole", whole)
	}
	for _, s := range sockets {
		if s.InputBytes() > wideReadBytes {
			t.Errorf("an idle socket holds %d bytes", s.InputBytes())
		}
	}
}

func TestANewSocketTakesAWholePipelineInOneFill(t *testing.T) {
	w, h, l := simulated(t, 1)
	port, client := must(h.Listen("m:1")), w.NewMachine("client").Boot()
	client.Go(func() { must(must(client.Dial("m:1", time.Second)).Write(make([]byte, burstBytes))) })
	conn := must(port.Accept())
	must(0, w.Run(time.Second))
	var got int
	l.Do(func() {
		s := must(l.NewTask(func() {}).Attach(conn))
		must(s.Fill())
		got = len(s.Input())
	})
	if must(0, w.Run(time.Second)); got != burstBytes {
		t.Errorf("it took %d bytes of %d", got, burstBytes)
	}
}
