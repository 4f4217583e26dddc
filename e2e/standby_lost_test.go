package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/testing/testcluster"
)

// A till takes payments. Each adds 1 to keys of its own, so that a count shows how often it has run.
type till struct {
	mu       sync.Mutex
	payments []payment
	listed   map[string]int // by baton lost
}

type payment struct {
	keys         []string
	acknowledged bool
}

// open takes payments, some of them across partitions, until it is closed.
func (l *till) open(t *testing.T, app *redis.Client) (closeIt func()) {
	ctx, stop := context.WithCancel(t.Context())
	var paying sync.WaitGroup
	for payer := range 8 {
		name := fmt.Sprint("paid:", len(l.payments), ":", payer)
		paying.Go(func() {
			var mine []payment
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				var p payment
				for part := range 1 + payer%3 {
					p.keys = append(p.keys, fmt.Sprint(name, ":", len(mine), ":", part))
				}
				_, err := app.TxPipelined(t.Context(), func(tx redis.Pipeliner) error {
					for _, key := range p.keys {
						tx.Incr(t.Context(), key)
					}
					return nil
				})
				p.acknowledged = err == nil
				mine = append(mine, p)
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			l.payments = append(l.payments, mine...)
		})
	}
	closeIt = func() { stop(); paying.Wait() }
	t.Cleanup(closeIt)
	return closeIt
}

// reconcile checks that the successor and all lists of lost writes together have each payment once, or else not at all
// if it was not acknowledged.
func (l *till) reconcile(former, successor operator) {
	t := former.t
	t.Helper()
	former.await("it is fenced", func(s *admin.Status) bool { return s.Complete && s.Part().Mode == admin.Fenced })
	successor.must(successor.cluster.WaitHealthy(successor.ctx))
	lines := printedLines(t, former.cli("lost", peerFlag(successor)))
	for _, line := range lines {
		l.listed[line.Key]++
	}
	values, app := map[string]*redis.StringCmd{}, appOf(t, successor.cluster)
	soon(t, "the successor to be read", func() bool {
		all, _ := app.Pipelined(successor.ctx, func(pipe redis.Pipeliner) error {
			for _, p := range l.payments {
				for _, key := range p.keys {
					values[key] = pipe.Get(successor.ctx, key)
				}
			}
			return nil
		})
		return !slices.ContainsFunc(all, func(c redis.Cmder) bool { return c.Err() != nil && !errors.Is(c.Err(), redis.Nil) })
	})
	for _, p := range l.payments {
		var runs []int
		for _, key := range p.keys {
			kept, _ := strconv.Atoi(values[key].Val())
			runs = append(runs, kept+l.listed[key])
			if runs[len(runs)-1] != runs[0] || runs[0] > 1 || runs[0] == 0 && p.acknowledged {
				t.Fatalf("of %+v, %s is kept %d times, and listed %d", p, key, kept, l.listed[key])
			}
		}
	}
	t.Logf("%d payments so far, and %d more keys listed", len(l.payments), len(lines))
}

func TestEachWriteIsKeptOrListedOnceThroughPromotionsAndFailBacks(t *testing.T) {
	for seed := range *standbySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { failBackAndForth(t, rand.New(rand.NewPCG(seed, 83))) })
	}
}

func failBackAndForth(t *testing.T, random *rand.Rand) {
	r := newRegions(t, testcluster.Options{Nodes: 3, Partitions: 32})
	primary, standby := r.east, r.west
	app := through(t, succeeds(primary.cluster.StartGateway(primary.ctx, peerFlag(standby)))(t), 0)
	l, fates := &till{listed: map[string]int{}}, []string{"killed", "frozen", "running"}
	for _, i := range random.Perm(len(fates)) {
		closeTill := l.open(t, app)
		shippers := []func(){r.ship(primary, standby), r.ship(primary, standby)}
		awaitMark(standby)
		strike(primary, random)
		strike(standby, random)
		standby.must(standby.cluster.WaitHealthy(standby.ctx))
		awaitMark(standby)

		time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
		for _, kill := range shippers {
			kill()
		}
		for _, n := range primary.cluster.Nodes() {
			if fates[i] != "running" {
				n.Freeze()
			}
		}
		if fates[i] == "killed" {
			testcluster.KillAtOnce(primary.cluster.Nodes()...)
		}
		soon(t, "a promotion", func() bool { _, err := standby.cluster.RunCLI(standby.ctx, "promote"); return err == nil })
		strike(standby, random)
		for _, n := range primary.cluster.Nodes() {
			switch fates[i] {
			case "killed":
				primary.must(n.Restart(primary.ctx))
			case "frozen":
				n.Thaw()
			}
		}
		soon(t, "the gateway to go over", func() bool {
			return app.Set(t.Context(), "reign", i, 0).Err() == nil && appOf(t, standby.cluster).Get(t.Context(), "reign").Val() == strconv.Itoa(i)
		})
		killFencer := r.ship(standby, primary)
		closeTill()
		l.reconcile(primary, standby)
		killFencer()

		testcluster.KillAtOnce(primary.cluster.Nodes()...)
		for _, n := range primary.cluster.Nodes() {
			primary.must(n.Wipe())
			primary.must(n.Restart(primary.ctx))
		}
		primary, standby = standby, primary
	}
}

func TestEachWriteIsKeptOrListedOnceAfterATornPromotion(t *testing.T) {
	r := newRegions(t, testcluster.Options{Nodes: 3, Partitions: 64})
	east, west, ctx := r.east, r.west, t.Context()
	app := through(t, succeeds(east.cluster.StartGateway(ctx))(t), 0)
	for i := range 640 { // so that loading takes a while
		east.must(app.Set(ctx, fmt.Sprint("filler", i), strings.Repeat("x", 100_000), 0).Err())
	}
	l := &till{listed: map[string]int{}}
	closeTill, kill := l.open(t, app), r.ship(east, west)
	soon(t, "some partitions to be loaded", func() bool {
		s, err := west.cluster.Status(ctx)
		return err == nil && slices.ContainsFunc(s.Partitions, func(p admin.Partition) bool { return p.Keys > 0 })
	})
	kill()
	closeTill()
	west.cli("promote", "--accept-torn")
	r.ship(west, east)
	l.reconcile(east, west)
}

func TestLostListsAllThatItCanAndNamesTheRest(t *testing.T) {
	r := newRegions(t, testcluster.Options{Nodes: 1, Partitions: 2, Flags: []string{"--journal-size=128MiB", "--history-budget=48MiB"}})
	east, west, ctx := r.east, r.west, t.Context()
	const first, second = "{b}", "{a}" // tags of partitions 0 and 1
	kill := r.ship(east, west)
	awaitMark(west)
	kill()
	west.cli("promote")

	// Without the standby's hold, the former primary trims the start of partition 0's lost writes.
	east.cli("forget", history.StandbyName)
	app, before := appOf(t, east.cluster), east.status()
	for !trimmedPast(before, east.status()) {
		east.must(app.Set(ctx, first, strings.Repeat("x", 1<<20), 0).Err())
	}
	east.must(app.Set(ctx, second+"seat", "sold", 0).Err())
	r.ship(west, east)
	east.await("it is fenced", func(s *admin.Status) bool { return s.Complete && s.Part().Mode == admin.Fenced })
	out, err := east.cluster.Command(ctx, "lost", peerFlag(west)).CombinedOutput()
	if err == nil || !strings.Contains(string(out), `"key":"`+first+`"`) || !strings.Contains(string(out), "folders: partition 0: the oldest") || !strings.Contains(string(out), second+"seat") {
		t.Errorf("it ended with %v, after %s", err, out[max(0, len(out)-500):])
	}
}
