package large

// These figures are of a cluster that does nothing but take writes, and keep its files.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/testing/testcluster"
)

// writtenBytes is a write's key and value.
const writtenBytes = 24 + 256

// output is what the running nodes have written.
type output struct{ disk, records, syncs float64 }

func (s subject) output() (sum output, _ error) {
	for _, n := range s.Nodes() {
		if !n.Up() {
			continue
		}
		process, err := procfs.NewProc(n.Pid())
		if err != nil {
			return sum, err
		}
		io, err := process.IO()
		metrics, metricsErr := rig.Baton{Cluster: s.Cluster}.Metrics(n)
		if err := errors.Join(err, metricsErr); err != nil {
			return sum, err
		}
		sum.disk += float64(io.WriteBytes)
		sum.records += metrics["baton_journal_written_bytes_total"]
		sum.syncs += metrics["baton_sync_seconds_count"]
	}
	return sum, nil
}

// snapshotWatch sees snapshots by their files, which every release names alike.
type snapshotWatch struct {
	finished map[string]time.Time
	bytes    int64
	during   []int64 // the times, by the load's clock, at which some node was writing one
}

func (w *snapshotWatch) look(nodes []*testcluster.Node) error {
	for _, n := range nodes {
		files, err := os.ReadDir(n.Dir)
		if err != nil {
			return err
		}
		for _, f := range files {
			if !strings.HasPrefix(f.Name(), "snapshot-") {
				continue
			}
			switch info, err := f.Info(); {
			case blockfile.IsTemporary(f.Name()):
				w.during = append(w.during, load.Now())
			case err == nil && !info.ModTime().Equal(w.finished[n.Name+f.Name()]):
				w.finished[n.Name+f.Name()], w.bytes = info.ModTime(), w.bytes+info.Size()
			}
		}
	}
	return nil
}

// turnHistory watches until the nodes have logged so many times their histories, and returns what they wrote meanwhile.
func (s subject) turnHistory(ctx context.Context, turns float64, w *snapshotWatch) (output, error) {
	const looks, pause = 50, 10 * time.Millisecond
	err := w.look(s.Nodes())
	w.bytes, w.during = 0, nil
	first, outputErr := s.output()
	last := first
	for err = errors.Join(err, outputErr); err == nil && last.records-first.records < turns*float64(len(s.Nodes()))*historyBytes(); {
		for i := 0; i < looks && err == nil; i++ {
			err = errors.Join(client.Pause(ctx, pause), w.look(s.Nodes()))
		}
		last, outputErr = s.output()
		err = errors.Join(err, outputErr)
	}
	return output{last.disk - first.disk, last.records - first.records, last.syncs - first.syncs}, err
}

// steady gives the bytes that reach all disks for each byte written, and what snapshots cost the writes. It leaves out
// the first turn of the history, which trims the preload.
func (s subject) steady(ctx context.Context) (outcome, error) {
	w := snapshotWatch{finished: map[string]time.Time{}}
	if _, err := s.turnHistory(ctx, 1, &w); err != nil {
		return outcome{}, err
	}
	from := load.Now()
	out, err := s.turnHistory(ctx, *turns, &w)
	until := load.Now()
	describe := func(r *bench.Report) string {
		during, calm := r.Timeline.WritesApart(from, until, w.during)
		writes := float64(during.Count + calm.Count)
		written := writes * (1 - float64(r.Holds.Taken)/float64(r.Write.Count)) * writtenBytes // a hold that fails writes nothing
		records, snapshots := 2*out.records/written, float64(w.bytes)/written                  // records go to the journal, and then to the history
		return fmt.Sprintf("%.1f bytes to disk for each written: records %.1f, snapshots %.1f, the rest %.1f. A batch fills %.2f blocks. "+
			"Write p50 %.2f ms; p99 %.2f ms with a snapshot (%.0f%% of writes), %.2f without",
			out.disk/written, records, snapshots, out.disk/written-records-snapshots, out.records/out.syncs/host.BlockBytes,
			calm.P50, during.P99, 100*float64(during.Count)/writes, calm.P99)
	}
	return outcome{took: time.Duration(until - from), bytes: int64(out.disk), speed: s.disk.write, describe: describe}, err
}
