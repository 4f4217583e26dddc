package changes_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/changestest"
)

// A sink records what a consumer delivers.
type sink struct {
	*changes.Consumer
	t      testing.TB
	keys   map[int][]string // by partition, in order
	others []changes.Event  // all but changes and a snapshot's keys
}

func patient(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func follow(t testing.TB, cluster *changestest.Cluster, cfg changes.Config) *sink {
	t.Helper()
	if cfg.Addrs == nil {
		cfg.Addrs = cluster.Addrs()[:1]
	}
	c, err := changes.Follow(patient(t), cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return &sink{Consumer: c, t: t, keys: map[int][]string{}}
}

func (s *sink) poll(ctx context.Context) error {
	events, err := s.Poll(ctx)
	for _, e := range events {
		if e.History == 0 || e.History != e.Resume.History {
			s.t.Errorf("an event has the wrong history: %+v", e)
		}
		if e.Kind != changes.KindChanges && e.Kind != changes.KindSnapshot {
			s.others = append(s.others, e)
		}
		for _, c := range e.Changes {
			s.keys[e.Partition] = append(s.keys[e.Partition], string(c.Key))
		}
	}
	return err
}

func (s *sink) until(done func() bool) {
	s.t.Helper()
	for ctx := patient(s.t); !done(); {
		if err := s.poll(ctx); err != nil {
			s.t.Fatalf("%v, with keys %v and events %+v", err, s.keys, s.others)
		}
	}
}

// expect polls until the partition has delivered as many keys as given, and compares them.
func (s *sink) expect(partition int, keys ...string) {
	s.t.Helper()
	s.until(func() bool { return len(s.keys[partition]) >= len(keys) })
	if !slices.Equal(s.keys[partition], keys) {
		s.t.Fatalf("partition %d delivered %v, want %v", partition, s.keys[partition], keys)
	}
}

func (s *sink) drain() *sink {
	s.t.Helper()
	for ctx := patient(s.t); ; {
		if err := s.poll(ctx); errors.Is(err, io.EOF) {
			return s
		} else if err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *sink) count(kind changes.Kind, reason changes.Reason) (n int) {
	for _, e := range s.others {
		if e.Kind == kind && e.Reason == reason {
			n++
		}
	}
	return n
}

// stop closes the consumer, and returns its positions as they come back from JSON.
func (s *sink) stop() (positions changes.Positions) {
	s.t.Helper()
	s.Close()
	text, err := json.Marshal(s.Positions())
	if err == nil {
		err = json.Unmarshal(text, &positions)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return positions
}

func (s *sink) commit() {
	s.t.Helper()
	if err := s.Commit(patient(s.t)); err != nil {
		s.t.Fatal(err)
	}
}

func write(cluster *changestest.Cluster, partition int, keys ...string) {
	for _, key := range keys {
		cluster.Write(partition, changestest.Put(key, "v"))
	}
}

func newCluster(t testing.TB, nodes, partitions int) *changestest.Cluster {
	return changestest.New(t, changestest.Options{Nodes: nodes, Partitions: partitions})
}
