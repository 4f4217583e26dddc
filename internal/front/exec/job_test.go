package exec

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/store"
)

// bench runs jobs on one store, with no copy around it.
type bench struct {
	command.Server
	scripts command.Caches
	store   *store.Store
	nowMs   int64
	txn     partition.Txn
	out     resp.Writer
}

func (b *bench) Scripts() *script.Cache { return b.scripts.Scripts() }

func (b *bench) SlowLog() *command.SlowLog { return b.scripts.SlowLog() }

func newBench(t *testing.T) *bench {
	arena := store.NewArena()
	t.Cleanup(arena.Close)
	return &bench{store: store.New(arena, 1), nowMs: 1}
}

func jobOf(times int, words ...string) *Job {
	var args [][]byte
	for _, word := range words {
		args = append(args, []byte(word))
	}
	spec, _ := command.Lookup(args)
	return &Job{Steps: slices.Repeat([]Step{{Spec: spec, Args: args}}, times), Exec: times > 1}
}

// run leaves the Tx open.
func (b *bench) run(j *Job, steps int) error {
	client := command.NewClient(1, "", "", 0, auth.All)
	b.txn.Tx, b.out.Buf, j.Access = b.store.Begin(b.nowMs, nil), nil, client.Access
	return j.run(&command.Call{Out: &b.out, Client: client, Server: b}, &b.txn, steps)
}

func numbers(n int) (words []string) {
	for i := range n {
		words = append(words, strconv.Itoa(i))
	}
	return words
}

func TestATransactionLeavesTheEventLoopByTheSumOfItsCommands(t *testing.T) {
	b := newBench(t)
	for _, c := range []struct {
		words []string
		long  bool
	}{
		{[]string{"incr", "k"}, false},
		{[]string{"eval", "return 1", "1", "k"}, false},
		{append([]string{"sadd", "k"}, numbers(4000)...), true},
		{[]string{"set", "k", strings.Repeat("v", 100_000)}, true},
		{[]string{"eval", "for i = 1, 20000 do end", "1", "k"}, true},
	} {
		for _, times := range []int{1, 250} {
			if err := b.run(jobOf(times, c.words...), command.QuickSteps); errors.Is(err, command.ErrOverBudget) != (c.long && times > 1) {
				t.Errorf("%d of %.30q: %v", times, c.words[:2], err)
			}
			b.txn.Tx.Abort()
		}
	}
}

func TestAJobDoesNoWorkThatDueFieldsWouldUndo(t *testing.T) {
	b, fields := newBench(t), numbers(20_000)
	var pairs []string
	for _, field := range fields {
		pairs = append(pairs, field, "v")
	}
	for _, words := range [][]string{append([]string{"hset", "k"}, pairs...), append([]string{"hpexpire", "k", "5", "fields", "20000"}, fields...)} {
		if err := b.run(jobOf(1, words...), command.FullSteps); err != nil {
			t.Fatal(err)
		}
		b.txn.Tx.Commit(1)
	}
	b.nowMs += 10
	j := jobOf(1, "eval", "redis.call('set', '{k}before', 1) redis.call('rename', 'k', '{k}new') redis.call('set', '{k}after', 1)", "1", "k")
	for run, wantKeys := range []int{2, 1} {
		if err := b.run(j, command.FullSteps); !errors.Is(err, command.ErrLeftDue) || b.store.Len() != wantKeys {
			t.Errorf("run %d ended with %v and %d keys", run, err, b.store.Len())
		}
		j.noteDue(b.txn.Tx)
		b.txn.Tx.Abort()
	}
}

// slowHost is a machine on which every reading of the clock finds SlowTime gone.
type slowHost struct {
	host.Host
	now host.Instant
}

func (h *slowHost) Now() host.Instant {
	h.now = h.now.Add(SlowTime)
	return h.now
}

func (h *slowHost) Wall() time.Time { return time.Time{} }

func TestALongStringIsTimedThoughItIsNotSampled(t *testing.T) {
	x := &Executor{Env: &Env{Commands: newBench(t)}, Worker: &Worker{}, Host: &slowHost{}}
	x.Worker.sampler.skip = 100
	call := &command.Call{Out: &x.Out, Client: command.NewClient(1, "", "", 0, auth.All), Server: newBench(t)}
	for logged, j := range []*Job{
		jobOf(1, "ping"),
		jobOf(1, "cluster", "keyslot", strings.Repeat("x", 20_000)),
		jobOf(1, "eval", "return ('x'):rep(20000)", "0"),
	} {
		x.Out.Buf = make([]byte, 0, 1<<20)
		if err := x.runMetered(j, call, nil, command.QuickSteps); err != nil || x.Env.Commands.SlowLog().Added() != uint64(logged) {
			t.Errorf("after %s the slow log has %d entries; %v", j.spec().Name, x.Env.Commands.SlowLog().Added(), err)
		}
	}
}

func TestAJobTakesItsWatchesToAnotherThread(t *testing.T) {
	if j := (&Job{Watches: make([]partition.Watch, 2)}).clone(); len(j.Watches) != 2 {
		t.Errorf("a second run would check %d of 2 watches", len(j.Watches))
	}
}
