package scheduler

import (
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/stats"
	"example.com/baton/internal/testing/simhost"
)

const ms = time.Millisecond

// rig is a node with one worker, whose work is sleeping.
type rig struct {
	*testing.T
	*Scheduler
	world  *simhost.World
	host   host.Host
	writes stats.Histogram
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, world: simhost.NewWorld(1)}
	t.Cleanup(r.world.Close)
	r.world.Preempt = 0
	r.host = r.world.NewMachine("m").Boot()
	r.Scheduler = New(r.host, 1, func() stats.Counts { return stats.Counts{}.Add(&r.writes) })
	return r
}

func (r *rig) run(d time.Duration) {
	if err := r.world.Run(d); err != nil {
		r.Fatal(err)
	}
}

// clients has a write saved every millisecond, after as long as took says.
func (r *rig) clients(took func() time.Duration) {
	r.host.Go(func() {
		for ; ; r.host.Sleep(ms) {
			r.writes.Observe(took())
			r.Journalled(0)
		}
	})
}

// endless starts work in steps of a millisecond and so many bytes, and returns whether it is in one.
func (r *rig) endless(class Class, bytes int) (working *bool) {
	working = new(bool)
	r.Go(class, func(j *Job) {
		for {
			*working = true
			r.host.Sleep(ms)
			*working = false
			j.Step(bytes)
		}
	})
	return working
}

// share runs the world, and returns the part of the time that a class worked, and its MiB a second.
func (r *rig) share(class Class, d time.Duration) (share, rate float64) {
	before, _ := r.Usage()
	r.run(d)
	after, _ := r.Usage()
	return float64(after[class].Worked-before[class].Worked) / float64(d), float64(after[class].Bytes-before[class].Bytes) / mib / d.Seconds()
}

func (r *rig) between(what string, got, low, high float64) {
	r.Helper()
	if got < low || got > high {
		r.Errorf("%s is %.3f, and should be from %v to %v", what, got, low, high)
	}
}

func TestWorkThatClientsDoNotFeelRunsFlatOut(t *testing.T) {
	for _, clients := range []bool{false, true} {
		r := newRig(t)
		if clients {
			r.clients(func() time.Duration { return 2 * ms })
		}
		r.run(time.Second)
		r.endless(Heal, 64<<10)
		r.run(time.Second)
		share, _ := r.share(Heal, time.Second)
		r.between("the share", share, 0.95, 1)
	}
}

func TestWorkTakesAsMuchAsClientsTolerate(t *testing.T) {
	r, working := newRig(t), new(bool)
	r.clients(func() time.Duration { return map[bool]time.Duration{false: 2 * ms, true: 3 * ms}[*working] })
	r.run(time.Second)
	working = r.endless(Backfill, 256<<10)
	r.run(time.Second)
	for range 3 { // and what they tolerate does not creep up
		before := stats.Counts{}.Add(&r.writes)
		share, _ := r.share(Backfill, 20*time.Second)
		after := stats.Counts{}.Add(&r.writes)
		r.between("the share", share, 0.35, 0.55)
		r.between("the mean write, in ms", float64(after.Sum-before.Sum)/float64(after.Total-before.Total)/float64(ms), 2.35, 2.55)
	}
}

func TestANoisyDiskDoesNotHoldFillsBack(t *testing.T) {
	r, took := newRig(t), 2*ms
	r.clients(func() time.Duration {
		if took > 2*ms && r.world.Now()%(200*ms) < 20*ms {
			return 20 * ms
		}
		return took
	})
	r.run(time.Second)
	took = 2500 * time.Microsecond
	r.endless(Move, 256<<10)
	r.run(2 * time.Second)
	share, _ := r.share(Move, 2*time.Second)
	r.between("the share", share, 0.8, 1)
}

func TestFillsMakeWritesTakeTwiceAsLongAtMost(t *testing.T) {
	r, working := newRig(t), new(bool)
	r.clients(func() time.Duration { return map[bool]time.Duration{false: 2 * ms, true: 8 * ms}[*working] })
	r.run(time.Second)
	working = r.endless(Heal, 256<<10)
	r.run(time.Second)
	share, _ := r.share(Heal, 20*time.Second)
	r.between("the share", share, 0.3, 0.42)
}

func TestAMoveLeavesItsRoomToHealing(t *testing.T) {
	r, heals := newRig(t), true
	r.clients(func() time.Duration { return 2 * ms })
	r.endless(Move, 256<<10)
	r.Go(Heal, func(j *Job) {
		for ; heals; j.Step(256 << 10) {
			r.host.Sleep(ms)
		}
	})
	r.run(time.Second)
	_, rate := r.share(Move, time.Second)
	r.between("the move, in MiB a second", rate, 7, 9)
	heals = false
	r.run(200 * ms)
	share, _ := r.share(Move, time.Second)
	r.between("its share afterwards", share, 0.95, 1)
}

func TestEachClassKeepsItsFloorWhenClientsSuffer(t *testing.T) {
	r, took := newRig(t), 2*ms
	r.clients(func() time.Duration { return took })
	r.run(time.Second)
	took = time.Second
	r.endless(Heal, 256<<10)
	r.endless(Move, 256<<10)
	for _, class := range []Class{Urgent, Command, Stream} {
		r.endless(class, 0)
	}
	r.run(100 * ms)
	_, rate := r.share(Heal, time.Second)
	r.between("healing, in MiB a second", rate, 62, 66)
	_, rate = r.share(Move, time.Second)
	r.between("a move, in MiB a second", rate, 7, 9)
	for class, want := range map[Class]float64{Urgent: 1, Command: 0.5, Stream: 0.25} {
		share, _ := r.share(class, time.Second)
		r.between("the share of "+class.String(), share, want-0.03, want+0.03)
	}
}

func TestStreamsAreCappedWhileThereAreWrites(t *testing.T) {
	r := newRig(t)
	r.endless(Stream, 0)
	r.run(time.Second)
	share, _ := r.share(Stream, time.Second)
	r.between("the share on an idle node", share, 0.95, 1)
	r.clients(func() time.Duration { return 2 * ms })
	r.endless(Stream, 0)
	r.run(2 * time.Second)
	share, _ = r.share(Stream, time.Second)
	r.between("the share", share, 0.47, 0.53)
}

func TestANodeWithNoClientsHeedsThoseOfOthers(t *testing.T) {
	r := newRig(t)
	r.endless(Heal, 256<<10)
	r.run(time.Second)
	r.host.Go(func() {
		for ; ; r.host.Sleep(5 * ms) {
			r.Heed(2)
		}
	})
	r.run(time.Second)
	_, rate := r.share(Heal, time.Second)
	r.between("healing, in MiB a second", rate, 62, 66)
}

func TestSlowWritesThatWorkDoesNotCauseBecomeUsual(t *testing.T) {
	r, took := newRig(t), 2*ms
	r.clients(func() time.Duration { return took })
	r.run(time.Second)
	took = 4 * ms
	r.endless(Heal, 64<<10)
	r.run(90 * time.Second)
	share, _ := r.share(Heal, time.Second)
	r.between("the share", share, 0.95, 1)
}

func TestACheckpointKeepsAheadOfTheJournalAndNoMore(t *testing.T) {
	r := newRig(t)
	r.host.Go(func() {
		for written := int64(0); ; r.host.Sleep(ms) {
			written += 400 * mib / 1000
			r.Journalled(written)
		}
	})
	r.endless(Checkpoint, 4*mib)
	r.run(time.Second)
	_, rate := r.share(Checkpoint, time.Second)
	r.between("the checkpoint, in MiB a second", rate, 560, 620)
}

func TestACrowdOfJobsIsNoCrowdOfThreads(t *testing.T) {
	r := newRig(t)
	var running, most, done int
	work := func(*Job) {
		running++
		most = max(most, running)
		r.host.Sleep(ms)
		running, done = running-1, done+1
	}
	for range 500 {
		r.Go(Command, work)
		r.host.Go(func() { r.Scheduler.Run(Command, work) })
	}
	if r.run(2 * time.Second); done != 1000 || most != Places(1) {
		t.Errorf("%d jobs were done, and up to %d at once", done, most)
	}
}

func TestOneLaneDoesNotCrowdOutAnother(t *testing.T) {
	r := newRig(t)
	var order []string
	for _, key := range []string{"hot", "hot", "hot", "hot", "hot", "cold", "hot"} {
		r.GoInLane(Command, key, func(*Job) {
			order = append(order, key)
			r.host.Sleep(ms)
		})
	}
	if r.run(time.Second); len(order) != 7 || order[0] == order[1] || len(r.lanes) > 0 {
		t.Errorf("the jobs ran as %v, and %d lanes are left", order, len(r.lanes))
	}
}

func TestVeryLongJobsDoNotHoldUpAShortOne(t *testing.T) {
	r := newRig(t)
	for range 2 * Places(1) {
		r.endless(Command, 0)
	}
	done := false
	r.Go(Command, func(*Job) { done = true })
	if r.run(4 * tenure); !done {
		t.Error("the short job is still waiting")
	}
}

func TestStepsThatSpanAPauseDoNotRestForAsLongAgain(t *testing.T) {
	r := newRig(t)
	began := r.host.Now()
	r.run(6 * time.Second)
	const steps = 3
	for range steps {
		r.Book(Stream, began, 0)
	}
	if rest := r.Due(Stream).Sub(r.host.Now()); rest <= 0 || rest > steps*longestRest {
		t.Errorf("the class must rest for %v", rest)
	}
}
