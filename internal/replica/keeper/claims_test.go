package keeper

import (
	"strings"
	"testing"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// The node has ten segments and a budget of four. A named consumer or a fill has yet to read the third.
func TestTheStrongestClaimOnHistoryDecides(t *testing.T) {
	const segments, recordsEach, needed = 10, 100, 2
	for name, test := range map[string]struct {
		byDefault, hold, consumer, fill bool
		subscriber, standby             bool
		budget, fits                    int // in segments; 0 for four, and for a roomy disk
		left                            int
		refuses, warns                  bool
	}{
		"the default budget trims":                       {byDefault: true, left: 4},
		"a named consumer outranks it":                   {byDefault: true, consumer: true, left: 8, warns: true},
		"a set budget outranks the consumer":             {consumer: true, left: 4},
		"so does the disk":                               {byDefault: true, consumer: true, fits: 4, left: 4},
		"the disk outranks a set budget":                 {budget: 9, fits: 4, left: 4},
		"hold-history outranks a set budget":             {hold: true, consumer: true, left: 8, refuses: true, warns: true},
		"and the disk":                                   {byDefault: true, hold: true, consumer: true, fits: 4, left: 8, refuses: true, warns: true},
		"but refuses nothing for the default budget":     {byDefault: true, hold: true, consumer: true, left: 8, warns: true},
		"the warning comes before a set budget is spent": {budget: 10, consumer: true, left: 10, warns: true},
		"a subscriber outranks a set budget":             {subscriber: true, left: 10},
		"and lifts no refusal":                           {subscriber: true, hold: true, consumer: true, left: 8, refuses: true, warns: true},
		"a fill outranks a set budget":                   {fill: true, left: 8},
		"within a margin":                                {budget: 1, fill: true, left: 1},
		"and not the disk":                               {fill: true, fits: 4, left: 4},
		"a standby outranks a set budget":                {budget: 1, consumer: true, standby: true, left: 8, warns: true},
		"and yields to the disk":                         {consumer: true, standby: true, fits: 4, left: 4},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			defer r.close()
			r.boot(false)
			k, a, reading := r.keeper, r.actives[0], "indexer"
			if test.standby {
				reading = history.StandbyName
			}
			for n := range segments {
				if end := a.log[len(a.log)-1]; n == needed && test.consumer {
					reader := record.Consumer{Name: reading, Owner: 1, Branch: end.branch, Seq: end.Seq()}
					a.log = append(a.log, &entry{reader.Record(end.Seq(), 1), end.branch})
				} else if n == needed && test.fill {
					k.Copies.Get(0).Pin().MoveTo(record.Index(len(a.log) + 1))
				}
				a.writeSaved(k, recordsEach)
				check(k.checkpoint())
			}
			a.writeSaved(k, 1) // so that the copy knows that all of those are saved
			check(k.Snapshot(k.Copies.Get(0)))
			newest := func(n int) (bytes int64) {
				for _, s := range k.Shelf.Segments()[segments-n:] {
					bytes += s.Bytes
				}
				return bytes
			}
			k.HistoryBudget, k.BudgetIsDefault, k.Env.HoldHistory = newest(4), test.byDefault, test.hold
			if test.budget != 0 {
				k.HistoryBudget = newest(test.budget)
			}
			if disk := r.machine.Disk(); test.fits != 0 {
				disk.Capacity = disk.Used() - k.Shelf.Bytes() + newest(test.fits) + 2*k.Journal.Size() + host.BlockBytes // for the bounds
			}
			if k.measure(); test.subscriber && test.refuses { // it comes while writes are refused
				k.trim(0)
			}
			k.Subscribed = func() bool { return test.subscriber }
			k.trim(0)

			if left := len(k.Shelf.Segments()); left != test.left {
				t.Errorf("%d segments are left, want %d", left, test.left)
			}
			if full := k.Full(); full != admit.None != test.refuses {
				t.Errorf("the node's limit is %d, want writes refused to be %t", full, test.refuses)
			}
			if warning := k.Backlog().Warning(); strings.Contains(warning, reading) != test.warns || strings.Contains(r.logged.String(), "far behind") != test.warns {
				t.Errorf("the warning is %q, and the log %q; want one to be %t", warning, &r.logged, test.warns)
			}
		})
	}
}
