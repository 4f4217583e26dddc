package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

const ms = time.Millisecond

// limits are the longest that a request and a stream may wait.
type limits struct{ request, stream time.Duration }

// usual holds for any event with no stricter limits, and for all healing.
var usual = limits{100 * ms, 125 * ms}

// gatewayAllowance is how much longer a request may wait if it goes through a gateway.
const gatewayAllowance = 20 * ms

// setup is the cluster that an event needs.
type setup struct {
	nodes     int
	gigabytes float64 // on each node, besides the on-sale's keys
	wired     bool
	rebuilds  bool // a lost node's copies are rebuilt after rebuildAfter, to save waiting the default minute
}

const rebuildAfter = 4 * time.Second

func (s setup) nodeBytes() int64 {
	if s.gigabytes == 0 {
		return 0
	}
	return int64(1e9 * cmp.Or(*nodeData, s.gigabytes))
}

func (s setup) options() testcluster.Options {
	o := testcluster.Options{Nodes: s.nodes, Wired: s.wired || *roundTrip > 0, RoundTrip: *roundTrip, Flags: []string{"--log-format", "json"}}
	if s.rebuilds {
		o.Flags = append(o.Flags, "--rebuild-after", rebuildAfter.String())
	}
	if bytes := s.nodeBytes(); bytes > 0 {
		o.Flags = append(o.Flags, "--memory-limit", strconv.FormatInt(bytes+bytes/2+2<<30, 10))
	}
	return o
}

// A fault strikes the trial's victims, and returns what undoes that. If that is nil they are lost, and
// the cluster must heal without them.
type fault func(context.Context, *trial) (undo func() error, _ error)

// An event is one row of the results.
type event struct {
	name string
	setup
	fault  fault
	target limits

	several    int           // victims, if more than one
	controller bool          // the victim is the controller; otherwise none is
	hiccup     bool          // the victim stalls briefly, just before the fault
	surge      bool          // the cluster rests, and then gets all that it can take
	lasts      time.Duration // if longer than --outage
	grace      time.Duration // the start of the fault that does not count
	failsOver  bool          // for certain, so the logs must tell of it
	anySystem  bool          // Valkey can suffer it too
}

func allEvents() []event {
	four := setup{nodes: 4}
	events := []event{
		{name: "handover", setup: four, fault: handOver, target: limits{30 * ms, 50 * ms}},
		{name: "stop", setup: four, fault: stop, target: limits{30 * ms, 50 * ms}},
		{name: "kill", setup: four, fault: kill, target: limits{50 * ms, 75 * ms}, failsOver: true, anySystem: true},
		{name: "kill-controller", setup: four, fault: kill, target: limits{70 * ms, 100 * ms}, failsOver: true, controller: true},
		{name: "surge", setup: four, surge: true, target: limits{3 * time.Second, 3 * time.Second}},
	}
	for _, e := range []event{{name: "freeze", setup: four, fault: freeze}, {name: "cut", setup: setup{nodes: 4, wired: true}, fault: cut}} {
		base := e.name
		for _, suffix := range []string{"", "-controller", "-hiccup", "-controller-hiccup"} {
			e.name, e.target, e.anySystem = base+suffix, usual, base+suffix == "freeze"
			e.controller, e.hiccup = strings.Contains(suffix, "controller"), strings.Contains(suffix, "hiccup")
			events = append(events, e)
		}
	}
	events = append(events,
		event{name: "limp", setup: setup{nodes: 9}, fault: limp, target: usual, lasts: 5 * time.Second, grace: time.Second},
		event{name: "two", setup: setup{nodes: 9, rebuilds: true}, fault: lose, target: limits{3 * time.Second, 3 * time.Second}, several: 2, failsOver: true},
		event{name: "return", setup: setup{nodes: 9, gigabytes: 1}, fault: kill, target: usual, lasts: 5 * time.Second, failsOver: true},
		event{name: "rebuild", setup: setup{nodes: 9, gigabytes: 1, rebuilds: true}, fault: lose, target: usual, failsOver: true},
		event{name: "large", setup: setup{nodes: 3, gigabytes: 20}, fault: kill, target: usual, failsOver: true},
	)
	for i := 0; i < len(events) && *gateways > 0; i++ {
		events[i].target.request += gatewayAllowance
	}
	return events
}

func (e *event) trials() int {
	if e.nodes == 4 {
		return cmp.Or(*trials, 20)
	}
	return cmp.Or(*trials, 5)
}

// healingTarget holds from when the fault is undone.
func (e *event) healingTarget() limits {
	return limits{max(e.target.request, usual.request), max(e.target.stream, usual.stream)}
}

func choose(pattern string, allByDefault bool) ([]event, error) {
	wanted, err := regexp.Compile("^(" + pattern + ")$")
	if err != nil {
		return nil, err
	}
	events := slices.DeleteFunc(allEvents(), func(e event) bool {
		if pattern == "" {
			return !allByDefault && e.nodes != 4
		}
		return !wanted.MatchString(e.name)
	})
	if len(events) == 0 {
		return nil, fmt.Errorf("no event matches %q", pattern)
	}
	return events, nil
}

func kill(ctx context.Context, t *trial) (func() error, error) {
	t.victims[0].Kill()
	return func() error { return t.victims[0].Restart(ctx) }, nil
}

func stop(ctx context.Context, t *trial) (func() error, error) {
	return func() error { return t.victim().Restart(ctx) }, t.victim().Terminate()
}

func freeze(_ context.Context, t *trial) (func() error, error) {
	t.victims[0].Freeze()
	return sure(t.victims[0].Thaw), nil
}

func cut(_ context.Context, t *trial) (func() error, error) {
	heal, err := t.baton().Isolate(t.victim())
	return sure(heal), err
}

// limp leaves a node a quarter of its time.
func limp(_ context.Context, t *trial) (func() error, error) {
	return sure(t.victim().Stutter(150*ms, 50*ms)), nil
}

func lose(_ context.Context, t *trial) (func() error, error) {
	var victims []*testcluster.Node
	for _, n := range t.victims {
		victims = append(victims, n.(*testcluster.Node))
	}
	testcluster.KillAtOnce(victims...)
	return nil, nil
}

func sure(undo func()) func() error { return func() error { undo(); return nil } }

// handOver moves the victim's busiest partitions to a replica each, as `baton move` does, and later back.
func handOver(ctx context.Context, t *trial) (func() error, error) {
	const moves = 16
	partitions := slices.DeleteFunc(t.status.Partitions, func(p admin.Partition) bool { return p.Active != t.victim().Name })
	slices.SortFunc(partitions, func(a, b admin.Partition) int { return cmp.Compare(b.Seq, a.Seq) })
	move := func(to func(admin.Partition) string) (err error) {
		for _, p := range partitions[:min(moves, len(partitions))] {
			err = errors.Join(err, t.baton().Client().Persist(ctx, admin.Request{Op: admin.OpMove, Partition: p.ID, Node: to(p)}, nil, func() {}))
		}
		return err
	}
	back := func() error { return move(func(p admin.Partition) string { return p.Active }) }
	return back, move(func(p admin.Partition) string { return p.Replicas[0] })
}
