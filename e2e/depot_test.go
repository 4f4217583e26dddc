package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/testcluster"
)

// A depot is a cluster with a stock client, and a record of the strings that were saved through it.
type depot struct {
	*testcluster.Cluster
	operator
	client *redis.ClusterClient
	saved  map[string]string
	writes int
}

func newDepot(t *testing.T, options testcluster.Options) *depot {
	c := testcluster.New(t, options)
	d := &depot{Cluster: c, operator: operate(t, c), saved: map[string]string{}}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	d.ctx, d.client = ctx, redis.NewClusterClient(&redis.ClusterOptions{Addrs: d.Addrs(), Password: options.Login.Password, MaxRedirects: 30})
	t.Cleanup(func() { cancel(); _ = d.client.Close() })
	return d
}

// restoreInPlace replaces the cluster by a backup, at the same addresses.
func (d *depot) restoreInPlace(backup string) {
	d.t.Helper()
	for _, n := range d.Nodes() {
		d.must(n.Wipe())
	}
	for _, n := range d.Nodes() {
		d.must(n.Restart(d.ctx))
	}
	d.cli("restore", backup)
}

func (d *depot) backUp() string {
	dir := filepath.Join(d.t.TempDir(), "backup")
	d.cli("backup", dir)
	return dir
}

// trySet makes so many writes of fresh values, going round keys of 24 bytes. It stops at the first batch with an error.
func (d *depot) trySet(prefix string, keys, writes, valueBytes int) error {
	pipe, batch := d.client.Pipeline(), min(keys, max(1, (1<<20)/valueBytes))
	for i := range writes {
		d.writes++
		value := fmt.Sprint(d.writes)
		pipe.Set(d.ctx, fmt.Sprintf("%s%0*d", prefix, 24-len(prefix), i%keys), value+strings.Repeat(" ", valueBytes-len(value)), time.Hour)
		if pipe.Len() < batch && i < writes-1 {
			continue
		}
		commands, err := pipe.Exec(d.ctx)
		for _, c := range commands {
			if c.Err() == nil {
				d.saved[c.Args()[1].(string)] = c.Args()[2].(string)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *depot) set(prefix string, keys, writes, valueBytes int) {
	d.t.Helper()
	d.must(d.trySet(prefix, keys, writes, valueBytes))
}

// A stringMirror applies a consumer's events.
type stringMirror struct {
	*changes.Consumer
	d         *depot
	keys      map[int]map[string]string // by partition
	changes   int
	rollbacks map[changes.Reason]int
	snapshots int
}

func (d *depot) follow(cfg changes.Config) *stringMirror {
	d.t.Helper()
	cfg.Addrs, cfg.Password = d.Addrs(), d.client.Options().Password
	c, err := changes.Follow(d.ctx, cfg)
	d.must(err)
	d.t.Cleanup(c.Close)
	return &stringMirror{Consumer: c, d: d, keys: map[int]map[string]string{}, rollbacks: map[changes.Reason]int{}}
}

// until polls until done, or until a consumer with UntilNow ends.
func (m *stringMirror) until(done func() bool) *stringMirror {
	m.d.t.Helper()
	for done == nil || !done() {
		events, err := m.Poll(m.d.ctx)
		if errors.Is(err, io.EOF) {
			break
		}
		m.d.must(err)
		for _, e := range events {
			m.apply(e)
		}
	}
	return m
}

func (m *stringMirror) apply(e changes.Event) {
	if m.keys[e.Partition] == nil || e.Kind == changes.KindSnapshotBegin {
		m.keys[e.Partition] = map[string]string{}
	}
	switch e.Kind {
	case changes.KindRollback:
		m.rollbacks[e.Reason]++
	case changes.KindSnapshotEnd:
		m.snapshots++
	case changes.KindChanges:
		m.changes += len(e.Changes)
	default:
	}
	for _, c := range e.Changes {
		if m.keys[e.Partition][string(c.Key)] = string(c.Value); c.Op != changes.OpPut {
			delete(m.keys[e.Partition], string(c.Key))
		}
	}
}

func (m *stringMirror) wantAllSaved() {
	m.d.t.Helper()
	all := map[string]string{}
	for _, keys := range m.keys {
		maps.Copy(all, keys)
	}
	if !maps.Equal(all, m.d.saved) {
		m.d.t.Fatalf("the consumer's %d keys differ from the %d that were saved", len(all), len(m.d.saved))
	}
}
