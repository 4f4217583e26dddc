package follow

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/client"
)

// Redis lags, so a stray is only a suspect at first. It is cleared by any change to it. It is confirmed if none has come
// by the time that the stream has passed the moment at which it was seen.
//
// A foreign key must not be deleted for a snapshot. So until a partition has been searched whole, none of its keys are.
// Each run searches for a moment before it starts, and then in the background, for as long as it lasts.
//
// A missing key may have been evicted. See redis_missing.go.

const (
	// firstSearchTime and laterSearchTime bound the search at a start, since applications may be waiting.
	firstSearchTime, laterSearchTime = 2 * time.Second, 250 * time.Millisecond
	// firstPause and laterPause follow each page in the background. The first search has up to 100,000 keys a second.
	firstPause, laterPause = 10 * time.Millisecond, time.Second
	searchEvery            = 10 * time.Second
	// One confirmed key is enough, so these bound only how many new or deleted ones can hide it.
	mostForeign, mostMissing = 10_000, 1 << 20
)

// suspects are by partition.
type suspects map[int]*suspicion

type suspicion struct {
	keys  map[string]bool
	whole bool // every key of the partition was looked at
	early bool // they were listed before the streams opened
	// until is set once the keys have been seen again while this process had the partition. It was then the last saved change.
	until *uint64
}

func (all suspects) count() (n int) {
	for _, s := range all {
		n += len(s.keys)
	}
	return n
}

func (all suspects) listedEarly() suspects {
	for _, s := range all {
		s.early = true
	}
	return all
}

// note takes the lines that are about to be applied.
func (all suspects) note(kind stray, lines []Line) {
	for _, l := range lines {
		switch s := all[l.Event.Partition]; {
		case s == nil:
		case l.Event.Reason == changes.Deposed:
			s.early, s.until = false, nil
		case isReset(l):
			s.keys, s.whole = nil, s.whole && kind == missingKey // a snapshot brings those
		case l.Change != nil && l.Change.Op == changes.OpClear:
			s.keys = nil
		case l.Change != nil:
			delete(s.keys, string(l.Change.Key))
		}
	}
}

// narrow keeps those of a partition's suspects that pass a test, which it is given by the page.
func (s *suspicion) narrow(test func([][]byte) ([][]byte, error)) error {
	var keys [][]byte
	for key := range s.keys {
		keys = append(keys, []byte(key))
	}
	kept := map[string]bool{}
	for page := range slices.Chunk(keys, pageKeys) {
		passed, err := test(page)
		if err != nil {
			return err
		}
		for _, key := range passed {
			kept[string(key)] = true
		}
	}
	s.keys = kept
	return nil
}

// shed clears the suspects for which Redis has caught up. It asks nothing of the cluster.
func (s *sides) shed(ctx context.Context, kind stray, p int, of *suspicion) error {
	database, _, _ := s.cluster.slotsOf(p)
	return of.narrow(func(keys [][]byte) ([][]byte, error) {
		return s.sift(ctx, foreignKey, database, keys, "EXISTS", func(n any) bool { return (n == int64(1)) == (kind == foreignKey) })
	})
}

// shedAll first gives Redis time to catch up.
func (s *sides) shedAll(ctx context.Context, all suspects) error {
	err := client.Pause(ctx, auditEvery)
	for p, of := range all {
		if err == nil {
			err = s.shed(ctx, foreignKey, p, of)
		}
	}
	return err
}

// startSearches comes before the streams open.
func (r *redisSink) startSearches(ctx context.Context) error {
	if r.recount && r.hurries { // what is listed later may still be in doubt when the run ends
		r.startComparison(true)
	}
	if _, err := r.compare(ctx, true); err != nil {
		return err
	}
	r.missing.listedEarly()
	limit, pause := laterSearchTime, laterPause
	if slices.ContainsFunc(slices.Collect(maps.Values(r.ways)), func(w *way) bool { return len(w.Unsearched) > 0 }) {
		limit, pause = firstSearchTime, firstPause
	}
	brief, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	found, unfinished := r.list(brief, listing{kind: foreignKey, most: mostForeign})
	r.foreign, r.listed = found.listedEarly(), make(chan suspects)
	go r.apart().keepSearching(ctx, unfinished != nil, pause, r.listed)
	return nil
}

// keepSearching lists foreign keys until ctx ends. It hurries until it has been through all keys once.
func (s *sides) keepSearching(ctx context.Context, atOnce bool, pause time.Duration, listed chan<- suspects) {
	for ; atOnce || client.Pause(ctx, searchEvery) == nil; atOnce = false {
		if s.cluster.refresh(ctx, s.cluster.nodes.Status) != nil {
			continue
		}
		found, err := s.list(ctx, listing{kind: foreignKey, most: mostForeign, shed: true, pause: pause})
		if err == nil {
			pause = laterPause
		}
		select {
		case listed <- found:
		case <-ctx.Done():
		}
	}
}

// judge goes through the suspects of the partitions that Redis has up to their positions. It returns a confirmed
// key for each database that has one, and the partitions that have none. If the cluster does not answer, the rest are left for the next time.
func (r *redisSink) judge(ctx context.Context, kind stray, all suspects, stands map[int]stand) (confirmed map[int][]byte, cleared []int, _ error) {
	confirmed, asking := map[int][]byte{}, true
	for p, s := range all {
		at, owned := stands[p]
		database, _, _ := r.cluster.slotsOf(p)
		last := at.open && s.early // the run is over, and has had every change from before the listing
		if kind == foreignKey && r.ways[database].Foreign != nil {
			delete(all, p)
			continue
		}
		if !owned || r.places[p] == nil || r.places[p].Seq != at.seq || s.until != nil && at.seq < *s.until && !last {
			continue
		}
		if err := r.shed(ctx, kind, p, s); err != nil {
			return nil, nil, err
		}
		if len(s.keys) > 0 && (!asking || confirmed[database] != nil) {
			continue
		} else if len(s.keys) > 0 {
			saved, known, err := r.lookAgain(ctx, kind, p, s, at)
			if asking = err == nil; !asking {
				r.cluster.hangUp()
			}
			if r.failed() || err != nil && at.open && kind == missingKey {
				return nil, nil, errors.Join(errors.New("compare keys with the cluster's"), err)
			}
			if !known {
				continue
			}
			if len(s.keys) > 0 && s.until == nil && at.seq < saved && !last {
				s.until = &saved
				continue
			}
		}
		if delete(all, p); len(s.keys) > 0 {
			confirmed[database] = []byte(slices.Min(slices.Collect(maps.Keys(s.keys))))
		} else if s.whole {
			cleared = append(cleared, p)
		}
	}
	return confirmed, cleared, nil
}

// lookAgain clears the suspects that are no strays now. It returns the last saved change, and whether the history has the position.
func (r *redisSink) lookAgain(ctx context.Context, kind stray, p int, s *suspicion, at stand) (saved uint64, known bool, err error) {
	database, _, _ := r.cluster.slotsOf(p)
	if _, err = r.cluster.active(ctx, p); err == nil { // so the status does not count it as unused
		err = s.narrow(func(keys [][]byte) ([][]byte, error) { return r.strays(ctx, kind, database, keys) })
	}
	if err == nil {
		saved, err = r.cluster.saved(ctx, p)
	}
	if err == nil {
		known, err = r.cluster.has(ctx, p, at.branch, at.seq)
	}
	return saved, known && err == nil, err
}

// judgeAll is part of an audit. It notes in the ledger what it has learned.
func (r *redisSink) judgeAll(ctx context.Context, stands map[int]stand, last bool) error {
	select {
	case found := <-r.listed:
		maps.DeleteFunc(found, func(p int, _ *suspicion) bool { return r.foreign[p] != nil && r.foreign[p].until != nil })
		maps.Copy(r.foreign, found)
	default:
	}
	if underWay := r.comparison != nil && r.missing == nil; r.recount && (last || !underWay) {
		r.startComparison(r.hurries)
	}
	compared, err := r.compare(ctx, last)
	if err != nil {
		return err
	}
	missing, _, err := r.judge(ctx, missingKey, r.missing, stands)
	for _, key := range missing {
		_ = r.breakWays() // else the next run will look again
		return errLost(fmt.Sprintf("such as the key %.200q, as by an eviction before a restart", key))
	}
	if err != nil {
		return err
	}
	foreign, cleared, err := r.judge(ctx, foreignKey, r.foreign, stands)
	if err != nil {
		return err
	}
	slices.Sort(cleared)
	changed := map[string]*way{}
	for database, w := range r.ways {
		unsearched := len(w.Unsearched)
		w.Unsearched = slices.DeleteFunc(w.Unsearched, func(p int) bool { _, found := slices.BinarySearch(cleared, p); return found })
		if len(w.Unsearched) < unsearched {
			changed[w.field()] = w
		}
		if w.Foreign == nil && foreign[database] != nil {
			w.Foreign, w.Unsearched, changed[w.field()] = foreign[database], nil, w
		}
		if compared && len(r.missing) == 0 && !w.listsAll(r.comparison.primaries) {
			for _, p := range r.comparison.primaries {
				w.list(p)
			}
			changed[w.field()] = w
		}
	}
	if len(changed) == 0 {
		return nil
	}
	if _, err = r.writeWays(changed); r.failed() {
		return err
	}
	return nil // if Redis is full, a later search will find the same
}
