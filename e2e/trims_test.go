package e2e_test

import (
	"math"
	"slices"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/faults"
	"example.com/baton/internal/testing/testcluster"
)

func TestARecordOfARunningClusterHasItsTrims(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: []string{"--history-budget", "16MiB", "--journal-size", "128MiB"}})
	record := faults.NewRecorder("test", 0)
	stop := succeeds(faults.PollTrims(d.ctx, record, client.New(client.Options{Addrs: d.Addrs()})))(t)
	for trimmed := false; !trimmed; {
		d.set("filler", 8, 64, 1<<20)
		m := d.follow(changes.Config{UntilNow: true, Prefixes: []string{"none"}}).until(nil)
		m.Close()
		trimmed = m.rollbacks[changes.Trimmed] > 0
	}
	stop()
	events := record.Events()
	if !slices.ContainsFunc(events, func(e check.Event) bool { return e.Kind == check.KindWatchTrims }) ||
		!slices.ContainsFunc(events, func(e check.Event) bool {
			return e.Trim != nil && e.Trim.Cause == "budget" && e.Trim.Partition == 0 && e.Trim.Through > 0 && e.Trim.Through < math.MaxInt64 &&
				e.Trim.Budget == 16<<20 && e.Trim.HistoryBytes > e.Trim.Budget
		}) {
		t.Errorf("the record has %+v", events)
	}
}
