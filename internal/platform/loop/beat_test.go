package loop

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/testing/simhost"
)

const ms = time.Millisecond

const testBeat = 800 * time.Microsecond

// beating is a crew whose beat is renewed until it is set to 0.
type beating struct {
	*simhost.World
	*Crew
	machine *simhost.Machine
	length  time.Duration
}

func newBeating(t *testing.T, seed uint64, loops int) *beating {
	b := &beating{World: simhost.NewWorld(seed), length: testBeat}
	t.Cleanup(b.Close)
	b.Preempt, b.Jitter, b.machine = 0, 0, b.NewMachine("m")
	b.Crew = NewCrew(b.machine.Boot())
	for range loops {
		b.host.Go(must(b.NewLoop()).Run)
	}
	b.host.Go(func() {
		for ; b.length > 0; b.host.Sleep(BeatWindow) {
			b.SetBeat(b.length, b.host.Now())
		}
	})
	return b
}

func (b *beating) pass(d time.Duration) { must(0, b.Run(d)) }

// connect returns a connection to the first loop, which calls heard for each read of it.
func (b *beating) connect(heard func()) host.Conn {
	port := must(b.machine.Process().Listen("m:1"))
	b.host.Go(func() {
		c, l := must(port.Accept()), b.loops[0]
		l.Do(func() {
			var s *Socket
			s = must(l.NewTask(func() {
				if must(s.Fill()) {
					s.Take(len(s.Input()))
					heard()
				}
			}).Attach(c))
		})
	})
	return must(b.NewMachine("client").Boot().Dial("m:1", time.Second))
}

// tick gives each loop a task that works for some time in each beat, and counts its runs.
func (b *beating) tick(work *time.Duration) (runs []int) {
	runs = make([]int, len(b.loops))
	for i, l := range b.loops {
		var task *Task
		task = l.NewTask(func() {
			runs[i]++
			task.RunBy(b.host.Now().Add(testBeat / 2))
			b.host.Sleep(*work)
		})
		task.Post()
	}
	return runs
}

func TestABeatGathersInputUntilItIsNotRenewed(t *testing.T) {
	b, reads := newBeating(t, 1, 1), 0
	c := b.connect(func() { reads++ })
	readsOfAThousand := func() int {
		reads = 0
		for range 1000 {
			must(c.Write([]byte("x")))
			b.pass(testBeat / 10)
		}
		return reads
	}
	if n := readsOfAThousand(); n < 80 || n > 120 {
		t.Errorf("100 beats took %d reads", n)
	}
	b.length = 0
	b.pass(beatLife)
	if n := readsOfAThousand(); n < 900 {
		t.Errorf("with no beat, 1000 packets took %d reads", n)
	}
}

func TestALoopWithNothingToDoTakesNoNaps(t *testing.T) {
	b := newBeating(t, 1, 1)
	b.loops[0].Do(func() {})
	if b.pass(time.Second); b.machine.Naps > 2 {
		t.Errorf("it took %d", b.machine.Naps)
	}
}

func TestARoundThatSkipsTheSocketsEndsNoPoll(t *testing.T) {
	b, sent, heard := newBeating(t, 1, 1), 0, 0
	c, l := b.connect(func() { heard++ }), b.loops[0]
	var restless *Task
	restless = l.NewTask(func() {
		restless.Post()
		b.host.Sleep(ms / 50)
	})
	restless.Post()
	ended := 0
	for range 100 {
		must(c.Write([]byte("x")))
		sent++
		b.pass(ms / 4)
		l.AfterInput(func() {
			if ended++; heard != sent {
				t.Fatalf("a poll ended when %d of %d packets had been read", heard, sent)
			}
		})
		b.pass(2*ms + ms/7)
	}
	if ended != sent {
		t.Errorf("%d of %d polls ended", ended, sent)
	}
}

func TestLightWorkSharesAThreadAndASurgeGetsAllAtOnce(t *testing.T) {
	b, work := newBeating(t, 1, 8), ms/100
	runs := b.tick(&work)
	b.pass(time.Second)
	naps, before := b.machine.Naps, runs[7]
	if b.pass(100 * testBeat); b.machine.Naps-naps > 110 || runs[7]-before < 90 {
		t.Errorf("in 100 beats, 8 loops took %d naps, and one had %d rounds", b.machine.Naps-naps, runs[7]-before)
	}
	work = ms
	b.pass(10 * ms)
	before = runs[7]
	if b.pass(200 * ms); runs[7]-before < 180 {
		t.Errorf("in 200 ms of a surge, a loop did %d ms of work", runs[7]-before)
	}
}

// The watchdog finds a loop that hangs by its Progress. The others must not stand still unseen behind it.
func TestATaskThatHangsHoldsUpNoOtherLoop(t *testing.T) {
	for hung := range 3 {
		b, work := newBeating(t, uint64(hung), 3), ms/100
		runs := b.tick(&work)
		if b.pass(time.Second); b.shift.Load() == nil {
			t.Fatal("the loops share no thread")
		}
		b.loops[hung].Do(func() { b.host.Sleep(time.Hour) })
		b.pass(2*lateTime + 2*ms)
		for range 100 {
			clear(runs)
			b.pass(2*lateTime + 3*ms)
			for i, l := range b.loops {
				if _, busy := l.Progress(); i == hung && !busy || i != hung && runs[i] == 0 {
					t.Fatalf("while loop %d hangs, loop %d has had %d rounds, and is busy: %v", hung, i, runs[i], busy)
				}
			}
		}
	}
}

// With the race detector, this also shows that no two threads are ever in one loop.
func TestNoPostIsLostAndEveryThreadEndsWhileShiftsComeAndGo(t *testing.T) {
	h := must(system.Open(t.TempDir(), nil))
	c := NewCrew(h)
	var running, posters sync.WaitGroup
	for range 4 {
		running.Go(must(c.NewLoop()).Run)
	}
	var done atomic.Bool
	running.Go(func() {
		for i := 0; !done.Load(); i++ {
			c.tempo.Store(&tempo{ShortestBeat, host.Never})
			s := &shift{driven: make([]bool, 1+i%3)}
			c.shift.Store(s)
			time.Sleep(ms)
			c.end(s)
		}
	})
	for _, l := range c.loops {
		posters.Go(func() {
			count, seen := 0, make(chan int)
			for i := range 500 {
				l.Do(func() { count++; seen <- count })
				if n := <-seen; n != i+1 {
					t.Errorf("post %d was run as number %d", i+1, n)
				}
			}
			l.Stop()
		})
	}
	posters.Wait()
	done.Store(true)
	running.Wait()
}
