package testcluster

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"example.com/baton/internal/cli/local"
	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/platform/host"
)

// A node logs the cause of each trim, and the cluster measures its folder to see whether that held.
// The files have gone by then, so those that the log says were removed since are added back.

const trimPoll = 50 * time.Millisecond

// Trim is a node's statement that a copy has given up history, and what was measured then.
type Trim struct {
	Logged    time.Time
	Node      string
	Partition int
	Through   int64
	Cause     string // empty if the copy found no other to fetch from

	HistoryBytes, Budget                 int64
	BudgetIsDefault, DiskShort, DiskLost bool
}

// trimWatch follows one node's log.
type trimWatch struct {
	mu     sync.Mutex
	offset int64
	seen   []Trim
}

type trimLine struct {
	Time       time.Time
	Msg, Cause string
	Partition  int
	Seq, Bytes int64
}

// watchTrims follows the nodes' logs until the function that it returns is called.
func (c *Cluster) watchTrims() (stop func()) {
	done := make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(trimPoll):
			}
			for _, n := range c.Nodes() {
				n.noteTrims()
			}
		}
	})
	return sync.OnceFunc(func() {
		close(done)
		watcher.Wait()
	})
}

// Trims returns all since the cluster started. It needs Options.WatchTrims.
func (c *Cluster) Trims() (all []Trim) {
	for _, n := range c.Nodes() {
		n.noteTrims()
		n.trims.mu.Lock()
		all = append(all, n.trims.seen...)
		n.trims.mu.Unlock()
	}
	return all
}

// NoteDamage says that a disk has lost what it had synced, so that history may be lost with it.
func (c *Cluster) NoteDamage() { c.damaged.Store(true) }

func (n *Node) noteTrims() {
	w := &n.trims
	if !n.cluster.options.WatchTrims {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var lines []trimLine
	if lines, w.offset = n.readTrimLines(w.offset); len(lines) == 0 {
		return
	}
	measured := n.measure()
	since, _ := n.readTrimLines(w.offset)
	for _, l := range since {
		measured.HistoryBytes += l.Bytes
	}
	for _, l := range slices.Backward(lines) {
		if l.Msg == removedSegment {
			measured.HistoryBytes += l.Bytes
			continue
		}
		t := measured
		t.Logged, t.Partition, t.Through, t.Cause = l.Time, l.Partition, l.Seq, l.Cause
		w.seen = append(w.seen, t)
	}
}

// The lines that a trimWatch looks for.
const trimmedCopy, removedSegment, foundNoCopy = "trimmed a copy", "trimming history", "no other copy has older history"

// readTrimLines returns those in the log from an offset on, and where its last whole line ends.
func (n *Node) readTrimLines(offset int64) (lines []trimLine, end int64) {
	file, err := os.Open(local.LogPath(n.Dir))
	if err != nil {
		return nil, offset // it has not started yet
	}
	defer file.Close()
	text, _ := io.ReadAll(io.NewSectionReader(file, offset, 1<<62))
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	for line := range bytes.Lines(text) {
		var l trimLine
		if json.Unmarshal(line, &l) == nil && (l.Msg == trimmedCopy || l.Msg == removedSegment || l.Msg == foundNoCopy) {
			lines = append(lines, l)
		}
	}
	return lines, offset + int64(len(text))
}

// measure returns what can be seen from outside of the causes that a node might have to trim.
func (n *Node) measure() Trim {
	t := Trim{Node: n.Name, DiskLost: n.cluster.damaged.Load()}
	paths, _ := filepath.Glob(filepath.Join(n.Dir, "history-*"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			t.HistoryBytes += int64(host.RoundUp(int(info.Size())))
		}
	}
	var disk syscall.Statfs_t
	_ = syscall.Statfs(n.Dir, &disk)
	t.DiskShort = disk.Bavail < disk.Blocks/10

	var budget settings.Size
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	flags.Var(&budget, "history-budget", "")
	_ = flags.Parse(*n.args.Load())
	if t.Budget, t.BudgetIsDefault = int64(budget), budget == 0; t.BudgetIsDefault {
		t.Budget = min(8<<30, int64(disk.Blocks*uint64(disk.Bsize))/10) / int64(n.cluster.options.Nodes)
	}
	return t
}
