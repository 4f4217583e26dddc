package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/testing/testcluster"
)

// wallOrigin ties the load's clock to the one in the nodes' logs.
var wallOrigin = time.Now().Add(-time.Duration(load.Now()))

func wallTime(at int64) time.Time { return wallOrigin.Add(time.Duration(at)) }

// A note is one line of a timeline.
type note struct {
	at        int64
	who, what string
}

// timeline tells a trial's story, so that a miss can be traced: what was done to the cluster, when the disk
// stalled, and for each phase its slowest request and stream, with what happened while they waited.
func (t *trial) timeline(log []testcluster.Entry, phases []load.Span) (lines []string) {
	const before, mostDetails = int64(20 * ms), 30
	notes := []note{{t.struck, "trial", t.name + " " + strings.Join(t.victimNames(), ", ")}}
	if t.hiccup {
		notes = append(notes, note{t.began, "trial", "a hiccup of " + hiccup.String()})
	}
	if t.fault != nil {
		notes = append(notes, note{t.undone, "trial", "healing counts from here"}, note{t.healthy, "trial", "every copy is back"}, note{t.settled, "trial", "settled"})
	}
	for _, stall := range t.stalls {
		notes = append(notes, note{stall.Since, "disk", fmt.Sprintf("a sync of an unrelated file took %.0f ms", millis(stall.Length()))})
	}
	details := t.details(log)
	for _, s := range phases {
		notes = append(notes, note{s.Request.Since, "SLOWEST", t.describe(s)})
		if s.Stream.Length() > 0 {
			notes = append(notes, note{s.Stream.Since, "SLOWEST", fmt.Sprintf("a write to slot %d reached a consumer after %.0f ms", s.Stream.Slot, millis(s.Stream.Length()))})
		}
		for _, w := range []load.Wait{s.Request.Wait, s.Stream} {
			meanwhile := slices.DeleteFunc(slices.Clone(details), func(n note) bool { return n.at < w.Since-before || n.at > w.End })
			if len(meanwhile) > mostDetails {
				meanwhile = append(meanwhile[:mostDetails], note{meanwhile[mostDetails].at, "", fmt.Sprintf("and %d more", len(meanwhile)-mostDetails)})
			}
			notes = append(notes, meanwhile...)
		}
	}
	slices.SortStableFunc(notes, byTime)
	for _, n := range slices.Compact(notes) {
		lines = append(lines, fmt.Sprintf("%+8.0f ms  %-8s %s", millis(n.at-t.struck), n.who, n.what))
	}
	return lines
}

func byTime(a, b note) int { return cmp.Compare(a.at, b.at) }

// details returns, in order, what the nodes logged and when the load learned of new maps.
func (t *trial) details(log []testcluster.Entry) (notes []note) {
	for _, at := range t.bench.MapChanges() {
		notes = append(notes, note{at, "load", "learned that slots have moved"})
	}
	for _, e := range log {
		_, text, _ := strings.Cut(strings.TrimSuffix(e.Text, "}\n"), `"msg":`)
		text = strings.NewReplacer(`,"node":"`+e.Node+`"`, "", `,"`, " ", `":`, "=", `"`, "").Replace(text)
		notes = append(notes, note{int64(e.Time.Sub(wallOrigin)), e.Node, fmt.Sprintf("%.120s", text)})
	}
	slices.SortFunc(notes, byTime)
	return notes
}

func (t *trial) describe(s load.Span) string {
	r, kind := s.Request, "read"
	if r.Write {
		kind = "write"
	}
	text := fmt.Sprintf("a %s of slot %d, now on %s, took %.0f ms", kind, r.Slot, t.nameAt(r.Node), millis(r.Length()))
	if r.First != 0 {
		text += fmt.Sprintf(": %.0f until first sent, %.0f until last sent, %.0f until answered", millis(r.First-r.Since), millis(r.Last-r.First), millis(r.End-r.Last))
	}
	if late := t.report.Timeline.Between(r.Since-load.Step, r.End).Late; late > int64(5*ms) {
		text += fmt.Sprintf("; the load itself ran up to %.0f ms late", millis(late))
	}
	return text
}

func (t *trial) nameAt(addr string) string {
	if i := slices.Index(t.cluster.Addrs(), addr); i >= 0 && t.system.IsBaton {
		return t.baton().Node(i).Name
	}
	return addr
}

// watchDisk overwrites and syncs one block now and then until ctx ends, and returns the times when that was slow.
// It tells a stall of the machine's disk from one of the cluster's making.
func watchDisk(ctx context.Context, dir string) (stalls []load.Wait, err error) {
	const interval, slow = 10 * ms, 20 * ms
	f, err := os.CreateTemp(dir, "baton-canary-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close(), os.Remove(f.Name())) }()
	for block := make([]byte, 4096); ctx.Err() == nil; sleep(ctx, interval) {
		began := load.Now()
		if _, err := f.WriteAt(block, 0); err != nil {
			return nil, err
		}
		if err := unix.Fdatasync(int(f.Fd())); err != nil {
			return nil, err
		}
		if w := (load.Wait{Since: began, End: load.Now()}); w.Length() > int64(slow) {
			stalls = append(stalls, w)
		}
	}
	return stalls, nil
}
