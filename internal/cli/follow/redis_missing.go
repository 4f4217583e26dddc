package follow

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/resp"
)

// Redis counts its evictions, but forgets them in a restart or a failover. So the ways list a primary
// only once a comparison has looked in Redis for every key of the cluster. A run that starts
// with an unlisted one waits for that, and a run that meets one later goes on meanwhile.
//
// CONFIG RESETSTAT clears the count too. Redis does not say when that was, so from then on each run compares,
// in the background unless it runs only until now.

type comparison struct {
	primaries redisio.Primaries // as they were when it began
	of        way               // which lists only those
	stop      func()
	done      chan struct{}
	found     suspects
	err       error
}

// lists reports whether a way has known a primary since its last promotion. Another's evictions reach a replica as deletions.
func (w *way) lists(p redisio.Primary) bool {
	_, known := w.Evicted[p.RunID]
	return known && (p.ForkedFrom == w.Forks[p.RunID] || strings.Trim(p.ForkedFrom, "0") == "")
}

func (w *way) list(p redisio.Primary) {
	if w.Evicted == nil {
		w.Evicted = map[string]int64{}
	}
	if w.Forks == nil {
		w.Forks = map[string]string{}
	}
	if _, known := w.Evicted[p.RunID]; !known {
		w.Evicted[p.RunID] = p.Evicted
	}
	w.Forks[p.RunID] = p.ForkedFrom
}

func (w *way) listsAll(primaries redisio.Primaries) bool {
	return !slices.ContainsFunc(primaries, func(p redisio.Primary) bool { return !w.lists(p) })
}

// hasEvicted reports whether a primary's count shows that a way has lost keys. One that is new to it may have counted
// some long ago, so the comparison judges those.
func (r *redisSink) hasEvicted(w *way, runID string, count int64) bool {
	before, known := w.Evicted[runID]
	if !known && r.comparison != nil && !w.Partial {
		before, known = r.comparison.of.Evicted[runID]
	}
	return (known || w.Partial) && count != 0 && count != before // CONFIG RESETSTAT counts from 0 again
}

// noteResets comes after the primary's count of evictions has been read.
func (r *redisSink) noteResets(c *redisio.Conn, runID string) error {
	c.Add("COMMAND", []byte("COUNT"))
	c.Add("INFO", []byte("commandstats"))
	_, refused := c.Replies(1)
	reply, _ := c.Replies(1) // not every server has these
	if stats := redisio.ParseInfo(reply); stats.EverReset() {
		was, seen := r.looks[runID]
		r.looks[runID] = stats.Looks()
		r.recount = r.recount || !seen || refused == nil && 0 < stats.Looks() && stats.Looks() <= was
	}
	return c.Err()
}

// compare sees to it that the present primaries are compared, and reports whether they have been. Its suspects are then in r.missing.
func (r *redisSink) compare(ctx context.Context, wait bool) (done bool, _ error) {
	if c := r.comparison; c == nil || !c.of.listsAll(r.primaries) {
		if !slices.ContainsFunc(slices.Collect(maps.Values(r.ways)), func(w *way) bool { return !w.listsAll(r.primaries) }) {
			return false, nil
		}
		r.startComparison(wait)
	}
	c := r.comparison
	if wait {
		select {
		case <-c.done:
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	select {
	case <-c.done:
	default:
		return false, nil
	}
	if c.err != nil && !wait && r.life.Err() != nil {
		return false, nil // a signal has ended it, and the next run will compare
	}
	if c.err != nil {
		r.comparison, r.recount = nil, true
		return false, fmt.Errorf("it has restarted, failed over or reset its counts, and its keys could not be compared: %w", c.err)
	}
	r.missing = c.found
	return true, nil
}

func (r *redisSink) startComparison(hurry bool) {
	if r.comparison != nil {
		r.comparison.stop()
	}
	ctx, stop := context.WithCancel(r.life)
	c, s := &comparison{primaries: slices.Clone(r.primaries), stop: stop, done: make(chan struct{})}, r.apart()
	r.comparison, r.missing, r.recount = c, nil, false
	for _, p := range r.primaries {
		c.of.list(p)
	}
	maps.DeleteFunc(s.ways, func(database int, _ *way) bool { return r.ways[database].Partial })
	pause := firstPause
	if hurry {
		pause = 0
	}
	go func() {
		defer close(c.done)
		defer stop()
		c.found, c.err = s.listMissing(ctx, pause)
	}()
}

func (s *sides) listMissing(ctx context.Context, pause time.Duration) (suspects, error) {
	return backoff.Retry(ctx, func() (suspects, error) {
		if err := s.cluster.refresh(ctx, s.cluster.nodes.StatusOfAllDatabases); err != nil {
			return nil, err
		}
		found, err := s.list(ctx, listing{kind: missingKey, most: mostMissing, pause: pause})
		maps.DeleteFunc(found, func(_ int, of *suspicion) bool { return len(of.keys) == 0 })
		return found, err
	}, backoff.WithBackOff(newPauses()), backoff.WithMaxTries(5), backoff.WithMaxElapsedTime(0))
}

// noteArrivals takes the lines that are about to be applied, once their markers have been read. A change that Redis
// has had already is skipped, and so brings no missing key.
func (r *redisSink) noteArrivals(lines []Line) {
	if len(r.missing) == 0 {
		return
	}
	r.missing.note(missingKey, slices.DeleteFunc(slices.Clone(lines), func(l Line) bool {
		c, e := l.Change, l.Event
		if c == nil || c.Seq == 0 || c.Op == changes.OpDelete || c.Op == changes.OpExpire || c.Op == changes.OpClear {
			return false
		}
		m := r.markers[r.groupOf(e.Database, resp.Slot(c.Key))]
		return m != nil && m.History == e.History && m.Token <= e.Token && c.Seq <= m.Seq
	}))
}

// lacksKeys reports whether a brief look shows that Redis lacks keys of a database.
func (r *redisSink) lacksKeys(ctx context.Context, database int) bool {
	if r.cluster.unused(r.cluster.partitionOf(database, nil)) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, laterSearchTime)
	defer cancel()
	s := r.apart()
	s.ways = map[int]*way{database: r.ways[database]}
	found, _ := s.list(ctx, listing{kind: missingKey}) // a key that it overlooks makes a later check fail, which is safe
	return found.count() > 0
}
