package check_test

import (
	"bytes"
	"context"
	"flag"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/workload"
)

// scenario is ten virtual seconds of a workload on the fake, with a fault about every second.
type scenario struct {
	bug          string
	trim         bool
	crowded      bool // other people write too
	lose, report bool // a failover loses saved changes; the record says so
	tune         func(*workload.Config)
}

func (sc scenario) record(t *testing.T, seed uint64) (events []check.Event) {
	synctest.Test(t, func(*testing.T) {
		f := newFake(sc.bug, seed)
		h := &fakeHost{cluster: f, random: rand.New(rand.NewPCG(seed, 2))}
		record := check.NewRecorder("test", 0, func() int64 { return time.Now().UnixNano() })
		record.Watch(fakeNodes...)
		config := workload.Small(fakeNodes)
		config.Families = slices.DeleteFunc(config.Families, func(f workload.Family) bool { return f == workload.Seats }) // see fields_test.go
		if config.Drain = 10 * time.Second; sc.tune != nil {
			sc.tune(&config)
		}
		config.Shared = sc.crowded
		w := workload.Start(h, record, config)
		crowd, disperse := context.WithCancel(context.Background())
		defer disperse()
		if sc.crowded {
			go f.crowd(crowd)
		}
		random := rand.New(rand.NewPCG(seed, 3))
		for i := range 8 {
			time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
			p := f.partitions[random.IntN(fakePartitions)]
			switch {
			case sc.lose && i == 3:
				if f.locked(func() { f.failOver(p, []int{5, 40}[seed%2]) }); sc.report {
					record.Loss("forced recovery", record.Now())
				}
			case i == 1:
				var thawed func()
				f.locked(func() { f.frozen, thawed = p.active, record.Fault("freeze", p.active) })
				time.Sleep(300 * time.Millisecond)
				f.locked(func() { f.failOver(p, 0) })
				time.Sleep(time.Second)
				f.locked(func() { f.frozen = "" })
				thawed()
			case sc.trim && i%2 == 0:
				f.locked(func() { f.failOver(p, 0); p.trimmed = len(p.log) })
			default:
				f.locked(func() { f.failOver(p, 0) })
			}
		}
		f.locked(func() { f.rough = false })
		disperse()
		_ = w.Finish() // the record shows a failure too
		events = record.Events()
		time.Sleep(time.Minute) // for the fake's sessions to end
	})
	return events
}

func busy(c *workload.Config) {
	c.Pause, c.Clients, c.GroupLife = 30*time.Millisecond, 6, 2*time.Second
}

func TestCorrectClusterPasses(t *testing.T) {
	slowOnly := func(c *workload.Config) { busy(c); c.Consumers = []workload.Style{workload.Slow} }
	scenarios := map[string]struct {
		scenario
		reached func(check.Report) int // shows that the scenario did what it is for
	}{
		"failovers": {scenario{}, func(r check.Report) int { return min(r.Doubtful, r.Refused, r.Ends, r.Expiries) }},
		"busy":      {scenario{tune: busy, trim: true}, func(r check.Report) int { return min(r.Snapshots, r.Rollbacks) }},
		"gaps":      {scenario{tune: slowOnly, trim: true}, func(r check.Report) int { return r.Gaps }},
		"loss":      {scenario{lose: true, report: true}, func(r check.Report) int { return min(r.Skipped, r.Groups) }},
		"crowded":   {scenario{crowded: true, trim: true}, func(r check.Report) int { return min(r.Snapshots, r.Changes) }},
		"no consumers": {
			scenario{tune: func(c *workload.Config) { c.Consumers = nil }}, func(r check.Report) int { return r.Doubtful },
		},
	}
	for name, sc := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reached := 0
			for seed := range *seeds {
				report := check.Check(sc.record(t, seed), check.Options{})
				if !report.OK() {
					t.Fatalf("seed %d:\n%v", seed, report)
				}
				reached += sc.reached(report)
			}
			if reached == 0 {
				t.Error("the scenario did not reach the case that it is for")
			}
		})
	}
}

var seeds = flag.Uint64("seeds", 3, "how many runs of the correct fake to check in each scenario")

func TestEveryBugIsCaught(t *testing.T) {
	for _, planted := range []struct {
		scenario
		rule check.Rule
	}{
		{scenario{bug: "write not logged"}, check.RuleStreamed},
		{scenario{bug: "write logged twice"}, check.RuleStreamed},
		{scenario{bug: "transaction logged in parts"}, check.RuleStreamed},
		{scenario{bug: "old saved point"}, check.RuleSaved},
		{scenario{bug: "needless rollback"}, check.RuleRollback},
		{scenario{bug: "saved changes lost", lose: true}, check.RuleBranch},
		{scenario{bug: "skipped change"}, check.RuleSequence},
		{scenario{bug: "repeated change"}, check.RuleSequence},
		{scenario{bug: "altered change"}, check.RuleAgreement},
		{scenario{bug: "filter drops changes"}, check.RuleAgreement},
		{scenario{bug: "split transaction"}, check.RuleTransaction},
		{scenario{bug: "wrong splice"}, check.RuleReplay},
		{scenario{bug: "stale snapshot", trim: true}, check.RuleSnapshot},
		{scenario{bug: "unmarked snapshot", trim: true}, check.RuleSnapshot},
		{scenario{bug: "end without reason"}, check.RuleEnd},
		{scenario{bug: "event after end"}, check.RuleEnd},
		{scenario{bug: "no epoch check"}, check.RuleBranch},
		{scenario{bug: "no rollback", lose: true, report: true}, check.RuleBranch},
		{scenario{bug: "silent stream"}, check.RuleLingering},
		{scenario{bug: "two actives"}, check.RuleOneActive},
		{scenario{bug: "slow stream request"}, check.RuleTimely},
		{scenario{bug: "never heals"}, check.RuleProgress},
		{scenario{bug: "stale read"}, check.RuleLinearizable},
		{scenario{bug: "lost write"}, check.RuleLinearizable},
		{scenario{bug: "ignored watch"}, check.RuleLinearizable},
		{scenario{bug: "expired key returns"}, check.RuleLinearizable},
		{scenario{bug: "reordered pipeline"}, check.RulePipeline},
		{scenario{bug: "early expiry"}, check.RuleExpiry},
		{scenario{bug: "no fence"}, check.RuleFencing},
		{scenario{bug: "position forgotten"}, check.RuleFencing},
		{scenario{bug: "reset forgotten", trim: true, tune: busy}, check.RuleFencing},
		{scenario{bug: "refused write applied"}, check.RuleRefused},
		{scenario{bug: "refused increment applied"}, check.RuleRefused},
		{scenario{bug: "strange error"}, check.RuleReply},
		{scenario{bug: "write not logged", crowded: true}, check.RuleStreamed},
		{scenario{bug: "skipped change", crowded: true}, check.RuleSequence},
		{scenario{bug: "repeated change", crowded: true}, check.RuleSequence},
		{scenario{bug: "stale snapshot", crowded: true, trim: true}, check.RuleSnapshot},
	} {
		t.Run(planted.bug, func(t *testing.T) {
			t.Parallel()
			// The fake's threads race, so a bug may not strike in a given run.
			var report check.Report
			for seed := range uint64(60) {
				if report = check.Check(planted.record(t, seed), check.Options{}); report.Counts[planted.rule] > 0 {
					t.Logf("seed %d:\n%v", seed, report)
					return
				}
			}
			t.Errorf("%s was never reported. The last report:\n%v", planted.rule, report)
		})
	}
}

func TestTimeoutFails(t *testing.T) {
	report := check.Check(scenario{tune: busy}.record(t, 1), check.Options{Timeout: time.Nanosecond})
	if report.Counts[check.RuleTimeout] == 0 {
		t.Errorf("got:\n%v", report)
	}
}

func TestUnfinishedRecordFails(t *testing.T) {
	events := slices.DeleteFunc(scenario{}.record(t, 1), func(e check.Event) bool { return e.Kind == check.KindFinished })
	if report := check.Check(events, check.Options{}); report.Counts[check.RuleProgress] == 0 {
		t.Errorf("got:\n%v", report)
	}
	if report := check.Check(nil, check.Options{}); report.Counts[check.RuleRecord] == 0 {
		t.Errorf("an empty record got:\n%v", report)
	}
}

func TestRecordSurvivesAFile(t *testing.T) {
	events := scenario{trim: true}.record(t, 1)
	var file bytes.Buffer
	if err := check.Write(&file, events); err != nil {
		t.Fatal(err)
	}
	if read, err := readAll(&file); err != nil || !reflect.DeepEqual(read, events) {
		t.Errorf("the record changed; error %v", err)
	}
}
