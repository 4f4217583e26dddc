package follow

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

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

type redisSink struct {
	*redisLinks
	cluster  *clusterReader
	prefixes []string
	run      string
	markers  map[group]*marker // as they were last seen
}

// NewRedis returns a Sink that applies the changes to a Redis or Valkey. It sets in opts what it needs of the streams.
func NewRedis(ctx context.Context, redis *redisio.Redis, opts *Options) (_ Sink, err error) {
	r := &redisSink{redisLinks: &redisLinks{redis: redis}, prefixes: opts.Prefixes, run: rand.Text()[:8], markers: map[group]*marker{}}
	if swap := redis.Swap(); swap.Only {
		if slices.ContainsFunc(opts.Databases, func(n int) bool { return n != swap.Database }) {
			return nil, errors.New("--as-database chooses the database, so it takes no --database")
		}
		opts.Databases = []int{swap.Database}
	}
	if r.cluster, err = newClusterReader(ctx, &opts.Config); err != nil {
		return nil, err
	}
	if err = r.connect(ctx); err == nil {
		err = r.claim(opts.From)
	}
	if err != nil {
		r.Close()
		return nil, fmt.Errorf("Redis: %w", err) //nolint:staticcheck // a name
	}
	opts.Resync, opts.Accept = true, []changes.Op{changes.OpOverwrite, changes.OpCut, changes.OpTouchFields}
	if len(opts.Databases) == 0 {
		opts.Databases = r.cluster.databases(!r.sharded)
	}
	return r, nil
}

// claim refuses a Redis whose data the sink would destroy, and leaves a sign that stops an import of it.
func (r *redisSink) claim(from changes.Origin) error {
	for _, c := range r.conns {
		// Not every user may list clients. An import also stops when it sees the sign.
		if list, _ := c.Call("CLIENT", "LIST", "TYPE", "replica"); bytes.Contains(redisio.Bytes(list), []byte(" name="+redisio.ImportName+" ")) {
			return errors.New("`baton import` is following it, so each change would come round again: stop that first")
		}
	}
	c := r.serving(resp.Slot([]byte(redisio.HistoryKey)))
	history, err := c.Call("GET", redisio.HistoryKey)
	if err != nil {
		return err
	}
	if from != changes.Now && r.primaries.Keys() > 0 && string(redisio.Bytes(history)) != r.cluster.status.History {
		return errors.New("it has keys, which would be replaced: empty it, or pass --from now if they are the same as the cluster's")
	}
	_, err = c.Call("SET", redisio.HistoryKey, r.cluster.status.History)
	return err
}

func (r *redisSink) Close() {
	r.hangUp()
	r.cluster.hangUp()
}

func (r *redisSink) Send(ctx context.Context, b Batch) (err error) {
	if r.conns == nil {
		if err = r.connect(ctx); err == nil {
			err = r.read(slices.Collect(maps.Keys(r.markers)))
		}
	}
	if err == nil {
		err = r.apply(ctx, b)
	}
	if err != nil {
		r.hangUp()
	}
	if errors.As(err, new(*client.AuthError)) {
		return backoff.Permanent(err)
	}
	return err
}

// A task is a batch's share for one group.
type task struct {
	group
	event   *changes.Event // its last
	drop    bool           // all the keys go first
	reset   bool           // that is for a snapshot, so the marker does not matter
	dropSeq uint64         // or it is for a clear, with this sequence
	lines   []Line
	copies  map[string]copied // of the keys whose changes cannot be applied
}

// tasks leaves out what a later line of the batch drops anyway.
func (r *redisSink) tasks(lines []Line) map[group]*task {
	isDrop := func(l Line) bool {
		return l.Event.Kind == changes.KindRollback || l.Event.Kind == changes.KindSnapshotBegin || l.Change != nil && l.Change.Op == changes.OpClear
	}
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
			for slot, end := r.cluster.slotsOf(e); slot < end; slot++ {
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
		if m := r.markers[g]; m == nil || m.Token != t.event.Token {
			unknown = append(unknown, g)
		}
	}
	if err := r.read(unknown); err != nil {
		return err
	}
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
	if err := r.erase(tasks); err != nil {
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
	var lost []group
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
			lost = append(lost, g)
		} else {
			r.markers[g] = m
		}
	}
	for _, g := range lost { // so that no later run carries on as if nothing were missing
		r.connOf(g).Add("SET", r.markerKey(g), []byte(torn))
	}
	if err := r.finishAll(); err != nil || len(lost) == 0 {
		return err
	}
	return backoff.Permanent(errors.New("Redis has lost changes that it had accepted, as in a failover, a restart or an eviction: " + startAgain)) //nolint:staticcheck // a name
}

// erase deletes the keys of the groups that are being dropped. Redis can list them only by going through all its keys.
func (r *redisSink) erase(tasks map[group]*task) error {
	type place struct {
		conn     *redisio.Conn
		database int
	}
	places := map[place]bool{}
	needs := func(g group) bool { return tasks[g] != nil && tasks[g].drop && !r.markers[g].empty }
	for g := range tasks {
		if needs(g) {
			places[place{r.serving(g.number), g.database}] = true
		}
	}
	for at := range places {
		if err := at.conn.Scan(at.database, func(keys [][]byte) error {
			calls := map[group]*script{}
			for _, key := range keys {
				if g := r.groupOf(at.database, resp.Slot(key)); needs(g) && r.follows(key) && r.serving(g.number) == at.conn {
					if calls[g] == nil {
						calls[g] = new(script)
					}
					calls[g].about(key)
					calls[g].Add("UNLINK", key)
				}
			}
			for g, s := range calls {
				r.call(g, s, r.markers[g].text, r.markers[g].text)
			}
			for range calls {
				if _, err := outcome(at.conn); err != nil {
					return err
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (r *redisSink) follows(key []byte) bool {
	return len(r.prefixes) == 0 || slices.ContainsFunc(r.prefixes, func(prefix string) bool { return bytes.HasPrefix(key, []byte(prefix)) })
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
