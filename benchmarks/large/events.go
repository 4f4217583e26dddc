package large

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

type event struct {
	name    string
	play    func(subject, context.Context) (outcome, error)
	prepare func(subject, context.Context) error // if set, it runs before the load
}

// outcome is how long an event took. Its limit is the time for its bytes at a speed of the one disk that all nodes share.
type outcome struct {
	took   time.Duration
	bytes  int64
	speed  float64
	struck []*testcluster.Node
	note   string
	// describe, if set, gives the note once the load has ended.
	describe func(*bench.Report) string
}

// events follow one another on one cluster.
var events = []event{
	{name: "calm", play: subject.calm}, {name: "steady", play: subject.steady},
	{name: "add", play: subject.add}, {name: "two", play: subject.loseTwo}, {name: "drain", play: subject.drain},
	{name: "follow1", play: snapshotBy(1)}, {name: "follow4", play: snapshotBy(4)}, {name: "expire", play: subject.expire, prepare: subject.setDoomed},
	{name: "power", play: subject.killAll}, {name: "restart", play: subject.restart}, {name: "rebuild", play: subject.rebuild},
}

func (s subject) calm(ctx context.Context) (outcome, error) {
	const span = 10 * time.Second
	return outcome{took: span, speed: s.disk.write}, client.Pause(ctx, span)
}

// timeMove times a change until done accepts a status, and counts what the nodes have gained by some measure.
func (s subject) timeMove(ctx context.Context, begin func() error, done func(*admin.Status) bool, size func(admin.Node) int64) (outcome, error) {
	before, err := s.Status(ctx)
	if err != nil {
		return outcome{}, err
	}
	first, err := s.output()
	if err != nil {
		return outcome{}, err
	}
	had := map[string]int64{}
	for _, n := range before.Nodes {
		had[n.Name] = size(n)
	}
	o, began := outcome{speed: s.disk.write}, time.Now()
	if err := begin(); err != nil {
		return o, err
	}
	err = s.Wait(ctx, func(now *admin.Status) bool {
		o.took, o.bytes = time.Since(began), 0
		for _, n := range now.Nodes {
			o.bytes += max(0, size(n)-had[n.Name])
		}
		return done(now)
	})
	last, outputErr := s.output()
	o.note = fmt.Sprintf("wrote %.1f GB, with %.2f in journals", (last.disk-first.disk)/1e9, (last.records-first.records)/1e9)
	return o, errors.Join(err, outputErr)
}

func data(n admin.Node) int64           { return n.MemoryBytes }
func dataAndHistory(n admin.Node) int64 { return n.MemoryBytes + n.HistoryBytes }

func (s subject) add(ctx context.Context) (outcome, error) {
	want := len(s.Nodes()) + 1
	return s.timeMove(ctx, func() error {
		_, err := s.AddNode(ctx)
		return err
	}, func(now *admin.Status) bool {
		return now.Settled && len(now.Nodes) == want && now.Nodes[want-1].Actives > 0
	}, dataAndHistory)
}

func (s subject) drain(ctx context.Context) (outcome, error) {
	return s.timeMove(ctx, func() error {
		_, err := s.RunCLI(ctx, "drain", s.Node(len(s.Nodes())-1).Name)
		return err
	}, func(now *admin.Status) bool { return now.Settled }, dataAndHistory)
}

// rebuild is timed from the end of the grace period.
func (s subject) rebuild(ctx context.Context) (outcome, error) {
	victim := s.Node(1)
	victim.Kill()
	planned := func(p admin.Partition) bool { return slices.Contains(p.Plan, victim.Name) }
	if err := s.Wait(ctx, func(now *admin.Status) bool { return !slices.ContainsFunc(now.Partitions, planned) }); err != nil {
		return outcome{}, err
	}
	var half time.Duration
	began, most := time.Now(), 0
	o, err := s.timeMove(ctx, func() error { return nil }, func(now *admin.Status) bool {
		short := shortOfCopies(now)
		if most = max(most, short); 2*short <= most {
			half = cmp.Or(half, time.Since(began))
		}
		return short == 0
	}, data)
	o.struck, o.note = []*testcluster.Node{victim}, fmt.Sprintf("half after %.1f s; %s", half.Seconds(), o.note)
	return o, err
}

func shortOfCopies(s *admin.Status) (count int) {
	for _, p := range s.Partitions {
		if !p.Serving || len(p.Replicas) < copies-1 {
			count++
		}
	}
	return count
}

func hasAllCopies(s *admin.Status) bool { return shortOfCopies(s) == 0 }

// loseTwo times the outage of the partitions that two nodes share.
func (s subject) loseTwo(ctx context.Context) (outcome, error) {
	before, err := s.Status(ctx)
	if err != nil {
		return outcome{}, err
	}
	names := before.Partitions[0].Replicas
	o := outcome{speed: s.disk.write, struck: []*testcluster.Node{s.Named(names[0]), s.Named(names[1])}}
	for _, p := range before.Partitions {
		if slices.Contains(p.Plan, names[0]) && slices.Contains(p.Plan, names[1]) {
			o.bytes += p.MemoryBytes
		}
	}
	lost := func(name string) bool { return slices.Contains(names, name) }
	waits := func(p admin.Partition) bool {
		return !p.Serving || lost(p.Active) || slices.ContainsFunc(p.Replicas, lost)
	}
	began := time.Now()
	testcluster.KillAtOnce(o.struck...)
	err = s.Wait(ctx, func(now *admin.Status) bool { return !slices.ContainsFunc(now.Partitions, waits) })
	o.took = time.Since(began)
	return o, errors.Join(err, startAll(ctx, o.struck).Wait())
}

func startAll(ctx context.Context, nodes []*testcluster.Node) *errgroup.Group {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error { return n.Restart(ctx) })
	}
	return &group
}

// timeRestart kills some nodes, and times them from their start until done accepts a status.
func (s subject) timeRestart(ctx context.Context, nodes []*testcluster.Node, done func(*admin.Status, time.Duration) bool) (outcome, error) {
	before, err := s.Status(ctx)
	if err != nil {
		return outcome{}, err
	}
	o := outcome{speed: s.disk.read, struck: nodes}
	for _, n := range before.Nodes {
		if slices.Contains(nodes, s.Named(n.Name)) {
			o.bytes += n.MemoryBytes
		}
	}
	testcluster.KillAtOnce(nodes...)
	began, starts := time.Now(), startAll(ctx, nodes)
	err = s.Wait(ctx, func(now *admin.Status) bool {
		o.took = time.Since(began)
		return done(now, o.took)
	})
	return o, errors.Join(err, starts.Wait())
}

func (s subject) killAll(ctx context.Context) (outcome, error) {
	var first time.Duration
	o, err := s.timeRestart(ctx, s.Nodes(), func(now *admin.Status, took time.Duration) bool {
		down := slices.DeleteFunc(slices.Clone(now.Partitions), func(p admin.Partition) bool { return p.Serving })
		if len(down) < len(now.Partitions) {
			first = cmp.Or(first, took)
		}
		return first != 0 && len(down) == 0
	})
	o.note = fmt.Sprintf("first after %.1f s", first.Seconds())
	return o, err
}

func (s subject) restart(ctx context.Context) (outcome, error) {
	wasShort := false
	return s.timeRestart(ctx, s.Nodes()[2:3], func(now *admin.Status, _ time.Duration) bool {
		wasShort = wasShort || !hasAllCopies(now)
		return wasShort && hasAllCopies(now)
	})
}
