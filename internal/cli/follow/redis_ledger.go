package follow

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/changes"
	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/resp"
)

// Markers show a loss only to a process that saw them before. So Redis also has a ledger, which shows one to any later run.
// For each partition it has a place, which is written before the position is saved. A Redis that has lost the changes
// before a saved position therefore has a place that is behind it, or else markers that are behind the place.
// The ledger also lists the ways back that write to this Redis: see redis_ways.go.

//go:embed redis_ledger.lua
var ledgerScript string

// The ledger's keys share a slot with redisio.HistoryKey. Deleting that one voids them.
const (
	waysKey   = redisio.OwnPrefix + "ways{" + redisio.HistoryKey + "}"
	placesKey = redisio.OwnPrefix + "places{" + redisio.HistoryKey + "}"
)

// A place says how much of a partition Redis has. In a snapshot that is nothing.
type place struct {
	Token    uint64     `json:"token"` // which the script expects first
	Branch   changes.ID `json:"branch"`
	Seq      uint64     `json:"seq"`
	Versions []uint64   `json:"versions,omitempty"` // of its groups' markers
	// Had says that Redis has been equal to the partition since its first change, so its keys there are the cluster's.
	Had bool `json:"had,omitempty"`
	// Cluster is the id of the one that was being followed, which a restore changes.
	Cluster string `json:"cluster,omitempty"`
	// Recovered is the epoch of the partition's last forced recovery. In a snapshot there is no branch to tell of a later one.
	Recovered uint32 `json:"recovered,omitempty"`
}

// A stand is where a partition's stream stands.
type stand struct {
	branch     changes.ID
	seq, token uint64
	open       bool // so it has been told of any restore
}

func errLost(how string) error {
	return backoff.Permanent(fmt.Errorf("Redis has lost changes that it had accepted, %s, so its keys lack some changes: %s", how, startAgain)) //nolint:staticcheck // a name
}

const asInAFailure = "as in a failover or a restart"

// ledger is for adding a command about the ledger, which is in Redis's own database 0.
func (r *redisSink) ledger() *redisio.Conn {
	return r.connOf(group{r.redis.Swap().Database, resp.Slot([]byte(redisio.HistoryKey))})
}

func (r *redisSink) writeLedger(verb string, args ...[]byte) (any, error) {
	c := r.ledger()
	c.Add("EVAL", slices.Concat([][]byte{[]byte(ledgerScript), []byte("3"), []byte(redisio.HistoryKey), []byte(waysKey), []byte(placesKey), []byte(verb)}, args)...)
	return c.Finish()
}

func placeField(id string, partition int) []byte { return fmt.Appendf(nil, "%s:%d", id, partition) }

// readPlaces returns those of the way back with an id, and nil for a partition that has none.
func (r *redisSink) readPlaces(id string, partitions []int) (map[int]*place, error) {
	c, places := r.ledger(), map[int]*place{}
	for _, p := range partitions {
		c.Add("HGET", []byte(placesKey), placeField(id, p))
	}
	for _, p := range partitions {
		reply, err := c.Replies(1)
		if err == nil && reply != nil {
			places[p] = new(place)
			err = json.Unmarshal(redisio.Bytes(reply), places[p])
		}
		if err != nil {
			return nil, err
		}
	}
	return places, nil
}

// groupsOf lists a partition's groups.
func (r *redisSink) groupsOf(partition int) (groups []group) {
	database, first, end := r.cluster.slotsOf(partition)
	if !r.sharded {
		end = first + 1
	}
	for slot := first; slot < end; slot++ {
		groups = append(groups, r.groupOf(database, slot))
	}
	return groups
}

// versionsAt yields the groups that had markers when a place was written, with their versions.
func (r *redisSink) versionsAt(partition int, at *place) iter.Seq2[group, uint64] {
	return func(yield func(group, uint64) bool) {
		for i, g := range r.groupsOf(partition) {
			if i < len(at.Versions) && at.Versions[i] > 0 && !yield(g, at.Versions[i]) {
				return
			}
		}
	}
}

// verify fails unless Redis has each partition up to where its stream stands.
func (r *redisSink) verify(ctx context.Context, stands map[int]stand) error {
	maps.DeleteFunc(stands, func(p int, s stand) bool { return r.places[p] != nil && r.places[p].Seq == s.seq })
	partitions := slices.Collect(maps.Keys(stands))
	places, err := r.readPlaces(r.id, partitions) // first, since markers only move on
	if err != nil {
		return err
	}
	var groups []group
	for p, at := range places {
		for g := range r.versionsAt(p, at) {
			groups = append(groups, g)
		}
	}
	if err := r.read(groups); err != nil {
		return err
	}
	begun := map[int]*place{}
	for p, s := range stands {
		at := places[p]
		if at == nil && (r.adopts || s.seq == 0) {
			begun[p] = &place{Branch: s.branch, Seq: s.seq, Had: s.seq > 0}
			continue
		}
		switch sure, err := r.verifyPlace(ctx, p, at, s); {
		case err != nil:
			return err
		case sure:
			r.places[p] = &place{Seq: s.seq, Had: at.Had}
		}
	}
	return r.begin(begun)
}

func (r *redisSink) verifyPlace(ctx context.Context, p int, at *place, s stand) (sure bool, _ error) {
	switch {
	case at != nil && s.token != 0 && at.Token > s.token:
		return false, nil // another process has the partition
	case at == nil || at.Seq < s.seq:
		return false, errLost(asInAFailure)
	}
	for g, version := range r.versionsAt(p, at) {
		if m := r.markers[g]; m.Version < version && m.text != torn {
			return false, errLost(asInAFailure)
		}
	}
	if at.Seq == 0 || s.seq == 0 || at.Seq == s.seq && at.Branch == s.branch {
		return true, nil
	}
	// Redis is ahead, as after a kill. Or it has gone back to before a restore of the cluster, and only seems to be.
	if !s.open {
		return false, nil
	}
	has, err := r.cluster.has(ctx, p, at.Branch, at.Seq)
	if err == nil && !has {
		err = errGivenUp
	}
	return has, err
}

// begin gives places to partitions that have none. In a cluster it also gives each a marker, so that
// the loss of a shard shows even if no change has gone there yet.
func (r *redisSink) begin(places map[int]*place) error {
	var marked []group
	for p, at := range places {
		if g := r.groupsOf(p)[0]; r.sharded && at.Seq > 0 && r.hasDatabase(g.database) {
			r.connOf(g).Add("SETNX", r.markerKey(g), []byte(`{"version":1}`))
			marked = append(marked, g)
		}
	}
	if err := r.finishAll(); err != nil {
		return err
	}
	if err := r.read(marked); err != nil {
		return err
	}
	c := r.ledger()
	for p, at := range places {
		c.Add("HSETNX", []byte(placesKey), placeField(r.id, p), r.describe(p, at))
	}
	_, err := c.Finish()
	if err == nil {
		maps.Copy(r.places, places)
	}
	return err
}

// describe returns a place as Redis is to have it, with the versions of the markers as they were last seen.
func (r *redisSink) describe(partition int, at *place) []byte {
	full := *at
	full.Cluster, full.Recovered = r.cluster.status.Cluster, r.cluster.status.Partition(partition).Recovered
	for i, g := range r.groupsOf(partition) {
		if m := r.markers[g]; m != nil && m.Version > 0 {
			full.Versions = append(append(full.Versions, make([]uint64, i-len(full.Versions))...), m.Version)
		}
	}
	text, _ := json.Marshal(full) // numbers cannot fail
	return text
}

// review comes before a batch is applied. It verifies the partitions that go on from a position, and looks up those that start anew.
func (r *redisSink) review(ctx context.Context, lines []Line) error {
	stands, anew := map[int]stand{}, map[int]bool{}
	for _, l := range lines {
		e := l.Event
		switch _, seen := stands[e.Partition]; {
		case e.Kind == changes.KindEnd:
		case e.Kind != changes.KindChanges || e.Resume.NeedsSnapshot:
			anew[e.Partition] = anew[e.Partition] || isReset(l) || e.Kind == changes.KindChanges || r.places[e.Partition] == nil
		case !seen:
			stands[e.Partition] = stand{e.Branch, e.After, e.Token, true}
		}
	}
	maps.DeleteFunc(stands, func(p int, _ stand) bool { _, has := anew[p]; return has })
	maps.DeleteFunc(anew, func(_ int, lookUp bool) bool { return !lookUp })
	places, err := r.readPlaces(r.id, slices.Collect(maps.Keys(anew)))
	if err != nil {
		return err
	}
	if err := r.keepLastCopies(ctx, places); err != nil {
		return err
	}
	if err := r.searchLast(ctx, maps.Clone(places)); err != nil {
		r.cluster.hangUp()
		return err
	}
	for p := range anew {
		database, _, _ := r.cluster.slotsOf(p)
		r.places[p] = &place{Had: places[p] == nil && r.ways[database].Inherited || places[p] != nil && places[p].Had}
	}
	return r.verify(ctx, stands)
}

// record comes after a batch has been applied, and writes the places after the events that it ends.
func (r *redisSink) record(lines []Line) error {
	places := map[int]*place{}
	for _, l := range lines {
		if e := l.Event; l.ends && e.Kind != changes.KindEnd {
			was := r.places[e.Partition]
			places[e.Partition] = &place{Token: e.Token, Branch: e.Resume.Branch, Seq: e.Resume.Seq, Had: e.Resume.Seq > 0 || was != nil && was.Had}
		}
	}
	if len(places) == 0 {
		return nil
	}
	var args [][]byte
	for p, at := range places {
		args = append(args, placeField(r.id, p), fmt.Append(nil, at.Token), r.describe(p, at))
	}
	_, err := r.writeLedger("places", args...)
	if err == nil {
		maps.Copy(r.places, places)
	}
	return err
}

// Audit fails if Redis has lost anything, or another way back writes the same keys.
func (r *redisSink) Audit(ctx context.Context, positions changes.Positions, caughtUp bool) error {
	return r.connected(ctx, true, func() error {
		stands := map[int]stand{}
		for p, pos := range positions {
			if !pos.NeedsSnapshot {
				stands[p] = stand{branch: pos.Branch, seq: pos.Seq, open: caughtUp}
			}
		}
		if err := r.verify(ctx, maps.Clone(stands)); err != nil {
			return err
		}
		return r.judgeAll(ctx, stands, caughtUp)
	})
}

// connected runs work with connections. On new ones, or with recheck, it first makes sure that Redis has all that it had.
func (r *redisSink) connected(ctx context.Context, recheck bool, work func() error) (err error) {
	fresh := r.conns == nil
	if fresh {
		err = r.connect(ctx)
	}
	if err == nil && (fresh || recheck) {
		if err = r.checkWays(); err == nil {
			err = r.read(slices.DeleteFunc(slices.Collect(maps.Keys(r.markers)), func(g group) bool { return !fresh && r.markers[g].text == "" }))
		}
	}
	if err == nil {
		err = work()
	}
	if err != nil {
		r.hangUp()
	}
	if errors.As(err, new(*client.AuthError)) {
		return backoff.Permanent(err)
	}
	return err
}
