package follow

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/changes"
	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/resp"
)

// The way back keeps a Redis equal to the cluster. A list's patch must not be applied twice, so Redis holds the position
// too. Its keys are divided into groups that one script may change: the slots of a cluster, or else our partitions. Each
// group has a key, its marker, that says which changes it has. A script applies a group's changes and replaces its marker
// in one step, and only if the marker is what we took it for. So neither a retry, a restart nor a deposed process repeats
// a change, and a Redis that has lost writes has lost the markers for them too, which shows.
//
// Redis expires keys by its own clock, so a key may be gone when a change from before its deadline arrives. The script then
// does nothing and names the key, and it is copied from the cluster. The copy is ahead of the stream, so the marker also notes
// which later changes it has.

// A group is the keys that share a marker.
type group struct {
	database int
	number   int // of a slot or a partition
}

type marker struct {
	History changes.ID `json:"history"`
	Branch  changes.ID `json:"branch"`
	Seq     uint64     `json:"seq"`
	Token   uint64     `json:"token,omitempty"`
	Batch   string     `json:"batch"`   // that wrote it, which tells a repeat of a snapshot's keys, since they have no sequence
	Version uint64     `json:"version"` // counts the markers of the group
	Copies  []copyMark `json:"copies,omitempty"`

	text  string // as Redis has it
	empty bool   // this process has dropped the group's keys, and written none since
}

// A copyMark says that a key has the changes up to From, and may have any up to To.
type copyMark struct {
	Key  []byte `json:"key"`
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

// torn is the marker of a group that no changes can be applied to any more.
const torn = "torn"

const startAgain = "start again with --from snapshot, and a new name or position file"

var errGivenUp = backoff.Permanent(errors.New("Redis has changes that the cluster has since given up: " + startAgain)) //nolint:staticcheck // a name

type redisSink struct {
	sides
	run     string
	life    context.Context // of its goroutines
	stop    func()
	mirror  bool
	hurries bool              // it runs only until now, so applications may be waiting
	markers map[group]*marker // as they were last seen

	id     string         // of its ways, and of its places in the ledger
	adopts bool           // some of its ways do
	places map[int]*place // by partition, as they were last verified or recorded

	comparison       *comparison      // the latest
	recount          bool             // another is due, since Redis's counts have been reset
	looks            map[string]int64 // by run id, of the primaries whose counts ever were
	foreign, missing suspects
	listed           chan suspects // of foreign keys, by the search in the background
	searched         string        // the id of the cluster in which a last search has been through every partition that is cut off
}

// NewRedis returns a Sink that applies the changes to a Redis or Valkey. It sets in opts what it needs of the streams.
func NewRedis(ctx context.Context, redis *redisio.Redis, opts *Options) (_ Sink, err error) {
	r := &redisSink{mirror: opts.Mirror, hurries: opts.UntilNow, run: rand.Text()[:8], markers: map[group]*marker{}, places: map[int]*place{}}
	r.redisLinks, r.ways, r.looks = &redisLinks{redis: redis}, map[int]*way{}, map[string]int64{}
	if swap := redis.Swap(); swap.Only {
		if slices.ContainsFunc(opts.Databases, func(n int) bool { return n != swap.Database }) {
			return nil, errors.New("--as-database chooses the database, so it takes no --database")
		}
		opts.Databases = []int{swap.Database}
	}
	if len(opts.Databases) == 0 { // even those that are not in use yet, lest their first changes be missed
		for n := range client.Databases {
			opts.Databases = append(opts.Databases, n)
		}
	}
	r.life, r.stop = context.WithCancel(ctx)
	if r.cluster, err = newClusterReader(r.life, &opts.Config); err != nil {
		r.stop()
		return nil, err
	}
	if err = r.connect(ctx); err == nil {
		err = r.countDatabases()
	}
	if err == nil {
		r.nameWays(opts)
		err = r.checkClock()
	}
	if err == nil {
		err = r.claim(ctx, opts)
	}
	if err == nil {
		err = r.startSearches(r.life)
	}
	if err != nil {
		r.Close()
		return nil, fmt.Errorf("Redis: %w", err) //nolint:staticcheck // a name
	}
	opts.Resync, opts.Accept = true, []changes.Op{changes.OpOverwrite, changes.OpCut, changes.OpTouchFields}
	go r.watch(r.life)
	return r, nil
}

// checkClock refuses a Redis that would expire keys long before their time. Not every user may ask.
func (r *redisSink) checkClock() error {
	lead, err := r.ledger().ClockLead()
	if ahead := lead - r.cluster.lead; err == nil && ahead > redisio.MaxClockLead {
		return fmt.Errorf("its clock is %s ahead of the cluster's, so keys would expire that much early there: set the clocks right", ahead.Round(time.Second))
	}
	return nil
}

func (r *redisSink) Close() {
	r.stop()
	r.hangUp()
	r.cluster.hangUp()
}

func (r *redisSink) Send(ctx context.Context, b Batch) error {
	return r.connected(ctx, false, func() error {
		if err := r.keepReplaced(b.Lines); err != nil {
			return err
		}
		if err := r.review(ctx, b.Lines); err != nil {
			return err
		}
		r.foreign.note(foreignKey, b.Lines)
		if err := r.apply(ctx, b); err != nil {
			return err
		}
		return r.record(b.Lines)
	})
}

// A task is a batch's share for one group.
type task struct {
	group
	event   *changes.Event // its last
	drop    bool           // all the keys go first
	reset   bool           // that is for a snapshot, so the marker does not matter
	spared  bool           // but none of those in Redis came from the cluster, so they stay
	dropSeq uint64         // or it is for a clear, with this sequence
	lines   []Line
	copies  map[string]copied // of the keys whose changes cannot be applied
}

func isReset(l Line) bool {
	return !l.ends && (l.Event.Kind == changes.KindRollback || l.Event.Kind == changes.KindSnapshotBegin)
}

// tasks leaves out what a later line of the batch drops anyway.
func (r *redisSink) tasks(lines []Line) map[group]*task {
	isDrop := func(l Line) bool { return isReset(l) || l.Change != nil && l.Change.Op == changes.OpClear }
	lastDrop, reset := map[int]int{}, map[int]bool{}
	for i, l := range lines {
		if isDrop(l) {
			p := l.Event.Partition
			lastDrop[p], reset[p] = i, reset[p] || l.Change == nil
		}
	}
	tasks := map[group]*task{}
	taskOf := func(e *changes.Event, slot int) *task {
		g := r.groupOf(e.Database, slot)
		if tasks[g] == nil {
			tasks[g] = &task{group: g}
		}
		tasks[g].event = e
		return tasks[g]
	}
	for i, l := range lines {
		switch e := l.Event; {
		case i < lastDrop[e.Partition]:
		case isDrop(l):
			for _, slot, end := r.cluster.slotsOf(e.Partition); slot < end; slot++ {
				t := taskOf(e, slot)
				if t.drop, t.reset = true, reset[e.Partition]; l.Change != nil {
					t.dropSeq = l.Change.Seq
				}
			}
		case l.Change != nil && !bytes.HasPrefix(l.Change.Key, []byte(redisio.OwnPrefix)):
			t := taskOf(e, resp.Slot(l.Change.Key))
			t.lines = append(t.lines, l)
		}
	}
	return tasks
}

func (r *redisSink) groupOf(database, slot int) group {
	switch {
	case r.sharded:
		return group{database, slot}
	case database == 0:
		return group{0, slot * len(r.cluster.status.Partitions) / client.Slots}
	}
	return group{database, 0}
}

func (r *redisSink) apply(ctx context.Context, b Batch) error {
	tasks, batch := r.tasks(b.Lines), fmt.Sprint(r.run, "-", b.Number)
	var unknown []group
	for g, t := range tasks {
		switch m := r.markers[g]; {
		case !r.hasDatabase(g.database) && len(t.lines) > 0:
			return backoff.Permanent(fmt.Errorf("database %d has changed, and Redis has no such database: choose others with --database", g.database))
		case !r.hasDatabase(g.database):
			delete(tasks, g)
		case m == nil || m.Token != t.event.Token:
			unknown = append(unknown, g)
		}
	}
	if err := r.read(unknown); err != nil {
		return err
	}
	r.noteArrivals(b.Lines)
	for g, t := range tasks {
		m := r.markers[g]
		switch ours := m.History == t.event.History; {
		case m.Batch == batch, ours && t.event.Token != 0 && m.Token > t.event.Token:
			delete(tasks, g) // it is done, or another process has the partition now
		case t.reset:
		case m.text == torn:
			return backoff.Permanent(fmt.Errorf("in Redis, %s marks keys that lack some changes: %s", r.markerKey(g), startAgain))
		case ours && t.dropSeq <= m.Seq:
			t.drop = false
		}
	}
	if err := r.spare(tasks); err != nil {
		return err
	}
	if err := r.erase(ctx, tasks); err != nil {
		return err
	}
	for len(tasks) > 0 {
		if err := r.attempt(ctx, tasks, batch); err != nil {
			return err
		}
	}
	return nil
}

// read fetches markers. One that has gone back shows that Redis has lost writes, whose positions may have been saved.
func (r *redisSink) read(groups []group) error {
	for _, g := range groups {
		r.connOf(g).Add("GET", r.markerKey(g))
	}
	r.sendAll()
	lost := false
	for _, g := range groups {
		reply, err := r.serving(g.number).Replies(1)
		if err != nil {
			return err
		}
		m, known := &marker{text: string(redisio.Bytes(reply))}, r.markers[g]
		if known != nil && known.text == m.text {
			continue
		}
		if m.text != "" && json.Unmarshal([]byte(m.text), m) != nil {
			*m = marker{text: m.text} // only a drop gets past torn, and nothing else of ours fails to parse
		}
		if known != nil && m.text != torn && m.Version < known.Version {
			lost = true
		} else {
			r.markers[g] = m
		}
	}
	if lost {
		return errLost(asInAFailure)
	}
	return nil
}

// attempt runs each task's script. It leaves in tasks those that lacked keys, with copies of the keys.
func (r *redisSink) attempt(ctx context.Context, tasks map[group]*task, batch string) error {
	type call struct {
		*task
		next *marker
	}
	var calls []call
	wanted := map[*task][][]byte{}
	for g, t := range tasks {
		s, next, stale, err := t.plan(r.markers[g], batch)
		switch {
		case err != nil:
			return backoff.Permanent(err)
		case len(stale) > 0:
			wanted[t] = stale
		default:
			r.call(g, s, r.markers[g].text, next.text)
			calls = append(calls, call{t, next})
		}
	}
	r.sendAll()
	for _, c := range calls {
		switch missing, err := outcome(r.serving(c.number)); {
		case err != nil:
			return err
		case len(missing) > 0:
			wanted[c.task] = missing
		default:
			r.markers[c.group] = c.next
			delete(tasks, c.group)
		}
	}
	return r.cluster.copyKeys(ctx, wanted)
}
