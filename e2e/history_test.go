//go:build linux

package e2e_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"strconv"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/testcluster"
)

func (d *depot) resident() int64 {
	d.t.Helper()
	now, _, err := d.Node(0).Resident()
	d.must(err)
	return now
}

func TestBackfillJoinsTheTailWhileWritesGoOn(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 16})
	d.set("k", 5000, 60_000, 1000)
	d.await("there is history on disk", func(s *admin.Status) bool { return s.Nodes[0].HistoryBytes > 0 })
	m := d.follow(changes.Config{})
	for round := range 6 {
		m.until(func() bool { return m.changes >= round*d.writes/6 })
		if d.set("k", 5000, 5000, 1000); round == 2 {
			d.bounce(0)
		}
	}
	// The package refuses a gap or a repeat.
	if m.until(func() bool { return m.changes >= d.writes }).wantAllSaved(); len(m.rollbacks)+m.snapshots > 0 {
		t.Errorf("got the rollbacks %v and %d snapshots", m.rollbacks, m.snapshots)
	}
}

func TestBatchesThatOutgrowTheSocketArriveWhole(t *testing.T) {
	const writes = 4000
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	d.set("k", 1000, writes, 10_000)
	request := load.AppendCommand(nil, "CHANGES.OPEN", "0", "START")
	for range 100 {
		request = load.AppendCommand(request, "CHANGES.READ", "BYTES", "4194304")
	}
	conn, err := net.Dial("tcp", d.Node(0).Addr)
	d.must(err)
	defer conn.Close()
	d.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = conn.Write(load.AppendCommand(request, "QUIT"))
	d.must(err)
	var replies bytes.Buffer
	for ; err == nil; time.Sleep(time.Millisecond) { // more slowly than the node sends
		_, err = io.CopyN(&replies, conn, 100_000)
	}
	seen, inChange := 0, false
	for rest := replies.Bytes(); len(rest) > 0; {
		e, next, ok := resp.CutElement(rest)
		if inChange {
			seen++
			ok = string(e.Text) == strconv.Itoa(seen)
		}
		if !ok {
			t.Fatalf("at change %d came %.40q", seen, rest)
		}
		rest, inChange = next, e.Len == 8 && bytes.HasPrefix(next, []byte(":")) // a change starts with its sequence
	}
	if seen != writes || !errors.Is(err, io.EOF) {
		t.Errorf("got %d changes of %d, and then %v", seen, writes, err)
	}
}

func TestEndlessWritesStayBoundedAndTrimmedReadersGetSnapshots(t *testing.T) {
	const partitions, budget, journal, keys, valueBytes = 8, 16 << 20, 128 << 20, 2000, 4000
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: partitions, Flags: []string{"--history-budget", "16MiB", "--journal-size", "128MiB"}})
	d.set("k", keys, keys, valueBytes)
	old := d.follow(changes.Config{UntilNow: true}).until(nil).Positions()
	for range 6 { // 600 MB in all
		d.set("k", keys, 25_000, valueBytes)
		if resident := d.resident(); resident > 300<<20 {
			t.Fatalf("the node holds %d MB of memory", resident>>20)
		}
	}
	d.await("the history is within its budget", func(s *admin.Status) bool { return s.Nodes[0].HistoryBytes <= budget })
	if disk, err := d.Node(0).DiskBytes(); err != nil || disk > journal+2*budget+2*keys*valueBytes+16<<20 {
		t.Errorf("the node holds %d MB of disk (%v)", disk>>20, err)
	}
	d.bounce(0)
	m := d.follow(changes.Config{Positions: old, UntilNow: true}).until(nil)
	if m.wantAllSaved(); m.rollbacks[changes.Trimmed] < partitions || m.snapshots < partitions {
		t.Errorf("got the rollbacks %v and %d snapshots", m.rollbacks, m.snapshots)
	}
}

func TestStalledConsumersHurtNobody(t *testing.T) {
	const partitions, sockets = 8, 100
	d := newDepot(t, testcluster.Options{Nodes: 2, Partitions: partitions})
	write := func() (most int64) {
		for range 10 {
			d.set("k", 1000, 2000, 10_000)
			most = max(most, d.resident())
		}
		return most
	}
	before, m := write(), d.follow(changes.Config{})
	var all []int
	for p := range partitions {
		all = append(all, p)
	}
	request := load.AskForHistory(all...)
	var stalled []net.Conn
	for range sockets {
		conn, err := net.Dial("tcp", d.Node(0).Addr)
		d.must(err)
		defer conn.Close()
		_, err = conn.Write(request)
		d.must(err)
		stalled = append(stalled, conn)
	}
	for _, conn := range stalled {
		_, err := io.CopyN(io.Discard, conn, 10_000)
		d.must(err)
	}
	if grown := write() - before; grown > 128e6 {
		t.Errorf("the node's memory grew by %d MB", grown/1e6)
	}
	for p := range partitions {
		d.cli("move", strconv.Itoa(p), "n1")
	}
	for _, change := range d.status().RoleChanges {
		if change.Failed != "" {
			t.Errorf("a role change missed its deadline: %+v", change)
		}
	}
	if m.until(func() bool { return m.changes >= d.writes }).wantAllSaved(); len(m.rollbacks) > 0 {
		t.Errorf("got the rollbacks %v", m.rollbacks)
	}
}

func TestResidentBytesPerKey(t *testing.T) {
	const keys, most = 1_000_000, 350
	d := newDepot(t, testcluster.Options{Nodes: 1})
	empty := d.resident()
	d.set("k", keys, keys, 256)
	for until := time.Now().Add(15 * time.Second); d.resident()-empty > most*keys; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatalf("a key takes %d bytes", (d.resident()-empty)/keys)
		}
	}
}
