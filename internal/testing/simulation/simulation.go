// Package simulation runs the code that ships on simhost's machines, and breaks them as a
// seed dictates. It checks safety throughout, then heals every fault and demands progress.
//
// There are several families of runs. Cluster runs whole nodes under clients and consumers, and Gateway adds gateways
// and their clients. Votes runs only the Raft group, which makes it cheap enough to search restarts during elections densely.
// Membership does the same for bad disks during changes of voters. Recovery takes the maps of too many voters, and
// has an operator force votes and partitions. Leases cuts off actives that hold leases, under busy clients.
// Refills stalls disks while spares are filled. Floors starts two nodes of a set on old disks, under a live controller. Pipelines keeps gateways' links busy with plain commands.
// Caches has clients that keep what they read, and a database that evicts.
//
// A seed replays exactly in the same kind of build. Only builds that check locks preempt
// threads between blocking calls, so search with -tags invariants.
package simulation

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/testing/simhost"
)

// maxEvents is far more than a sound run takes. It keeps a storm of messages from hanging a search.
const maxEvents = 20_000_000

// Family is a kind of run.
type Family string

// The families.
const (
	Cluster      Family = "cluster"
	Gateway      Family = "gateway"
	Pipelines    Family = "pipelines"
	Messages     Family = "messages"
	Transactions Family = "transactions"
	Queues       Family = "queues"
	Sweeps       Family = "sweeps"
	Databases    Family = "databases"
	Caches       Family = "caches"
	Leases       Family = "leases"
	Refills      Family = "refills"
	Recovery     Family = "recovery"
	Floors       Family = "floors"
	Votes        Family = "votes"
	Membership   Family = "membership"
)

// Counts says how often each thing happened, so that a run which exercised nothing shows.
type Counts map[string]int

// Result is the outcome of one seed.
type Result struct {
	Counts Counts
	// Hash differs between two runs of a seed only if something is not deterministic.
	Hash uint64
	// Err says what went wrong, and how to replay it.
	Err error
}

// Run runs one seed. If trace is not nil, it gets the faults, the maps and the nodes' logs.
func Run(family Family, seed uint64, trace io.Writer) Result {
	r := newRun(seed, trace)
	var err error
	switch family {
	case Cluster:
		err = runCluster(r, newShape(r).withLevel(seed).withOtherTiming(r).withAge(seed).withReads(seed).withLoads(seed), (*cluster).weatherStorm)
	case Gateway:
		err = runCluster(r, newShape(r).withLevel(seed).withOtherTiming(r).withAge(seed).withReads(seed).withLoads(seed).withGateways(r).withBeats(seed), (*cluster).weatherStorm)
	case Pipelines:
		err = runCluster(r, newShape(r).withOtherTiming(r).withReads(seed).withGateways(r).withBeats(seed).forPipelines(r), (*cluster).weatherStorm)
	case Databases:
		shape := newShape(r).withLevel(seed).withOtherTiming(r).withAge(seed).withReads(seed).withLoads(seed).withGateways(r).withBeats(seed)
		shape.databases = pick(r, 1, 2, 3)
		err = runCluster(r, shape, (*cluster).weatherStorm)
	case Transactions, Queues, Sweeps:
		s := newShape(r).withLevel(seed).withOtherTiming(r).withAge(seed).withReads(seed).withLoads(seed).withGateways(r).withBeats(seed)
		s.crossings, s.queues, s.sweeps = true, family == Queues, family == Sweeps
		s.ballast, s.bulky = s.ballast && !s.sweeps, family == Transactions && seed%4 == 3
		if s.bulky { // whose records fill a piece, as ballast does
			s.node.JournalBytes = max(s.node.JournalBytes, ballastJournalBytes)
		}
		err = runCluster(r, s, (*cluster).weatherStorm)
	case Messages:
		s := newShape(r).withLevel(seed).withOtherTiming(r).withGateways(r).withBeats(seed)
		s.messages = true
		err = runCluster(r, s, (*cluster).weatherStorm)
	case Caches:
		err = runCluster(r, newShape(r).withOtherTiming(r).withReads(seed).withLoads(seed).withGateways(r).withBeats(seed).forCaches(r), (*cluster).weatherStormWithACache)
	case Leases:
		err = runCluster(r, newShape(r).withLevel(seed).forLeases(r), (*cluster).weatherStorm)
	case Refills:
		err = runCluster(r, newShape(r).forRefills(r), (*cluster).weatherStorm)
	case Recovery:
		err = runCluster(r, newShape(r).withLevel(seed).forRecovery(r), (*cluster).surviveDisasters)
	case Floors:
		err = runCluster(r, newShape(r).forFloors(r), (*cluster).surviveOldDisks)
	case Votes:
		err = runVotes(r)
	case Membership:
		err = runMembership(r)
	default:
		return Result{Err: fmt.Errorf("there is no family %q: choose %s, %s, %s, %s, %s, %s, %s, %s, %s, %s, %s, %s, %s, %s or %s", family, Cluster, Gateway, Pipelines, Transactions, Queues, Sweeps, Messages, Databases, Caches, Leases, Refills, Recovery, Floors, Votes, Membership)}
	}
	r.counts["simulated seconds"] = int(r.world.Now().Seconds())
	r.counts["events"] = int(r.world.Events())
	if err != nil {
		tags := ""
		if rank.Checked {
			tags = " -tags invariants"
		}
		err = fmt.Errorf("%s seed %d: %w\nreplay: go run%s ./cmd/baton-sim --family %s --from %d --count 1 --trace", family, seed, err, tags, family, seed)
	}
	return Result{r.counts, r.world.Hash(), err}
}

// run is what the families share.
type run struct {
	seed      uint64
	world     *simhost.World
	rand      *rand.Rand
	trace     io.Writer
	counts    Counts
	violation error // the first
}

func newRun(seed uint64, trace io.Writer) *run {
	w := simhost.NewWorld(seed)
	return &run{seed: seed, world: w, rand: w.Rand(), trace: trace, counts: Counts{}}
}

// inTurn takes steps until one fails.
func inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) tracef(format string, args ...any) {
	if r.trace != nil {
		fmt.Fprintf(r.trace, "%10.6f %s\n", r.world.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

// did counts and traces something that the run does to the cluster.
func (r *run) did(what string, details ...any) {
	r.counts[what]++
	r.tracef("*** %s", strings.TrimSpace(fmt.Sprintln(append([]any{what}, details...)...)))
}

func (r *run) violate(format string, args ...any) {
	if r.violation == nil {
		r.violation = fmt.Errorf("%s (at %v)", fmt.Sprintf(format, args...), r.world.Now())
	}
}

// await runs the world until done, and fails if that takes longer than limit or a rule is broken.
func (r *run) await(what string, limit time.Duration, done func() bool) error {
	err := r.world.RunUntil(func() bool {
		if r.world.Events() == maxEvents {
			r.violate("no progress: something spins, for the run has had %d events", maxEvents)
		}
		return r.violation != nil || done()
	}, limit)
	if errors.Is(err, simhost.ErrTimeout) {
		return fmt.Errorf("no progress: waited %v for %s", limit, what)
	}
	return errors.Join(r.violation, err)
}

// pass lets time pass, unless a rule is broken.
func (r *run) pass(d time.Duration) error {
	over := false
	r.world.After(d, func() { over = true })
	return r.await("time to pass", d+time.Second, func() bool { return over })
}

// every calls f again and again, with random gaps of this mean, until it returns false.
func (r *run) every(mean time.Duration, f func() bool) {
	r.world.After(r.upTo(2*mean), func() {
		if f() {
			r.every(mean, f)
		}
	})
}

func (r *run) oneIn(n int) bool { return r.rand.IntN(n) == 0 }

func (r *run) upTo(d time.Duration) time.Duration { return time.Duration(r.rand.Int64N(int64(d) + 1)) }

// anyUpTo is like upTo, but finds short times as often as long ones, down to d/2^halvings.
func (r *run) anyUpTo(d time.Duration, halvings int) time.Duration {
	return r.upTo(d >> r.rand.IntN(halvings+1))
}

func pick[T any](r *run, from ...T) T { return from[r.rand.IntN(len(from))] }

// swarm returns a random mix: each choice is left out, or is in it from one to four times.
// A few faults that keep meeting find more than all of them at once.
func swarm[T any](r *run, choices []T) (mix []T) {
	for odds := pick(r, 1, 2, 2, 4); len(mix) == 0; {
		for _, choice := range choices {
			if r.oneIn(odds) {
				for range 1 + r.rand.IntN(4) {
					mix = append(mix, choice)
				}
			}
		}
	}
	return mix
}
