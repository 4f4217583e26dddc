package client

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway/report"
	"example.com/baton/internal/platform/host"
)

func TestALedgerKeepsTheNewestCount(t *testing.T) {
	var l report.Ledger
	now, settings := host.Instant(time.Second), partmap.Settings{Partitions: 1}
	onlyFirst := func(p int) bool { return p > 0 }
	l.StartRound("first", settings, now, 0, onlyFirst)
	for _, step := range []struct {
		what  string
		after time.Duration
		count report.Count
		want  int64
	}{
		{"a replica, for want of any count", 0, report.Count{Seq: 5, Keys: 5}, 5},
		{"the active", 0, report.Count{Epoch: 2, Seq: 7, Keys: 7}, 7},
		{"its late answer", 0, report.Count{Epoch: 2, Seq: 6, Keys: 6}, 7},
		{"a new active that lacks an unsaved write", 0, report.Count{Epoch: 3, Seq: 6, Keys: 6}, 6},
		{"the former active", 0, report.Count{Epoch: 2, Seq: 7, Keys: 7}, 6},
		{"a replica, while the active answers", 0, report.Count{Seq: 8, Keys: 8}, 6},
		{"a replica that is behind the silent active", report.StaleTime, report.Count{Seq: 5, Keys: 5}, 6},
		{"one that is ahead", 0, report.Count{Seq: 8, Keys: 8}, 8},
		{"the active after a recovery", 0, report.Count{Epoch: 1, Seq: 2, Keys: 2}, 2},
		{"a partition that does not exist", 0, report.Count{Partition: 999, Epoch: 1, Keys: 9}, 2},
	} {
		now = now.Add(step.after)
		l.Enter("first", []report.Count{step.count}, now)
		if got, uncounted, ok := l.Sum(); got[0].Keys != step.want || uncounted != 0 || !ok {
			t.Errorf("after %s: %d keys, %d uncounted, %t; want %d", step.what, got[0].Keys, uncounted, ok, step.want)
		}
	}

	l.Enter("first", []report.Count{{Partition: 1, Epoch: 1, Keys: 4}}, now)
	for _, want := range []int64{4, 0} { // the map may be behind at first, but then a recovery has given the database up
		l.StartRound("first", settings, now, 0, onlyFirst)
		if got, _, _ := l.Sum(); got[1].Keys != want {
			t.Errorf("database 1 has %d keys, want %d", got[1].Keys, want)
		}
		now = now.Add(report.StaleTime)
	}

	l.StartRound("restored", settings, now, 0, onlyFirst)
	l.Enter("first", []report.Count{{Epoch: 9, Keys: 9}}, now)
	if got, _, ok := l.Sum(); got[0].Keys != 0 || ok {
		t.Errorf("after a restore: %d keys, %t", got[0].Keys, ok)
	}
}
