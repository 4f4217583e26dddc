package wayback

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/resp"
)

// The ledger is one hash in Redis, redisio.SealKey. It has the seal, why the way back has ended if it has, and a place for
// each partition that Redis has whole. A run starts from those places, so a name only holds history and shows the lag.
//
// A partition without a place is being filled from a snapshot. Each attempt at that takes the next number from the
// ledger, its fill, and the markers refuse an earlier fill once they have seen a later one.

//go:embed ledger.lua
var ledgerScript string

// A place says how much of a partition Redis has.
type place struct {
	Position changes.Position `json:"position"`
	Fill     int64            `json:"fill,omitempty"`
	// Versions are those of its groups' markers, which may be on other servers than the ledger. One that is lower shows a loss.
	Versions []uint64 `json:"versions,omitempty"`
}

func (at *place) appendTo(args [][]byte, partition int) [][]byte {
	text, _ := json.Marshal(at) // nothing in it can fail
	return append(args, redisio.Number(int64(partition)), redisio.Number(at.Fill), fmt.Append(nil, at.Position.Seq), text)
}

const (
	errLost     = ending("Redis has lost changes that it had accepted, as in a failover or a restart")
	errSealGone = ending("the seal has been deleted, or Redis has lost it in a failover or a restart")
)

func errTrimmed(partition int) error {
	return ending(fmt.Sprintf("the cluster no longer has the changes of partition %d that come next, as after a trim", partition))
}

// ledger is for adding a command about the ledger, which is in Redis's own database 0.
func (l *links) ledger() *redisio.Conn {
	return l.connOf(group{l.redis.Swap().Database, resp.Slot([]byte(redisio.SealKey))})
}

func (l *links) writeLedger(verb string, args ...[]byte) (any, error) {
	c := l.ledger()
	c.Add("EVAL", append([][]byte{[]byte(ledgerScript), []byte("1"), []byte(redisio.SealKey), []byte(l.sealID), []byte(verb)}, args...)...)
	reply, err := c.Finish()
	if reply == nil {
		return nil, errSealGone
	}
	return reply, err
}

func (f *follower) checkSeal() error {
	reply, err := f.ledger().Call("HMGET", redisio.SealKey, "id", "ended")
	switch id, ended := redisio.Bytes(redisio.Item(reply, 0)), redisio.Bytes(redisio.Item(reply, 1)); {
	case err != nil:
		return err
	case string(id) != f.sealID:
		return errSealGone
	case ended != nil:
		return ending(ended)
	}
	return nil
}

// noteEnding tells later runs, and other processes, if an error is an ending. Its cause may not last.
func (f *follower) noteEnding(err error) {
	why, ends := errors.AsType[ending](err)
	if !ends || why == errSealGone {
		return
	}
	for _, c := range f.conns {
		_, _ = c.Finish() // replies that the failed work has left
	}
	if _, err := f.writeLedger("note", []byte("ended"), []byte(why)); err != nil {
		f.Logger.Warn("cannot note in Redis that the way back has ended: delete the key "+redisio.SealKey+" there", "cause", err)
	}
}

// loadPlaces reads the places of some partitions, and fails unless Redis has all that they stand for.
func (f *follower) loadPlaces(partitions []int) error {
	if len(partitions) == 0 {
		return nil
	}
	args := []string{redisio.SealKey}
	for _, p := range partitions {
		args = append(args, fmt.Sprint("place:", p))
	}
	texts, err := f.ledger().Call("HMGET", args...) // before the markers, since those only move on
	if err != nil {
		return err
	}
	places, versions := map[int]*place{}, map[group]uint64{}
	for i, p := range partitions {
		text := redisio.Bytes(redisio.Item(texts, i))
		if text == nil {
			continue
		}
		places[p] = new(place)
		if err := json.Unmarshal(text, places[p]); err != nil {
			return backoff.Permanent(fmt.Errorf("read %s: %w", redisio.SealKey, err))
		}
		for n, g := range f.groupsOf(p) {
			if n < len(places[p].Versions) && places[p].Versions[n] > 0 {
				versions[g] = places[p].Versions[n]
			}
		}
	}
	if err := f.read(slices.Collect(maps.Keys(versions))); err != nil {
		return err
	}
	for g, version := range versions {
		if f.markers[g].Version < version {
			return errLost
		}
	}
	maps.Copy(f.places, places)
	return nil
}

// has goes by the places as they were last seen.
func (f *follower) has(partition int, seq uint64) bool {
	return f.places[partition] != nil && f.places[partition].Position.Seq >= seq
}

// requirePlaces fails unless Redis has each partition up to the sequence at which its stream stands.
func (f *follower) requirePlaces(stands map[int]uint64) error {
	behind := func() []int {
		return slices.DeleteFunc(slices.Collect(maps.Keys(stands)), func(p int) bool { return f.has(p, stands[p]) })
	}
	if err := f.loadPlaces(behind()); err != nil { // another process may have moved them on
		return err
	}
	switch partitions := behind(); {
	case len(partitions) == 0:
		return nil
	case f.places[partitions[0]] == nil:
		return backoff.Permanent(fmt.Errorf("the name %q has had changes that this Redis lacks: run baton forget on it, or take a new name", f.Name))
	}
	return errLost
}

// requireNoPlaces is for partitions whose streams start anew. That would replace whatever Redis has of them.
func (f *follower) requireNoPlaces(partitions map[int]bool) error {
	if len(partitions) == 0 {
		return nil
	}
	known := maps.Clone(f.places)
	if err := f.loadPlaces(slices.Collect(maps.Keys(partitions))); err != nil {
		return err
	}
	for p := range partitions {
		switch at := f.places[p]; {
		case at == nil:
		case known[p] == nil || known[p].Position.Seq < at.Position.Seq:
			return errOvertaken
		default:
			return errTrimmed(p)
		}
	}
	return nil
}

func (f *follower) beginFills(partitions []int) error {
	if len(partitions) == 0 {
		return nil
	}
	var args [][]byte
	for _, p := range partitions {
		args = append(args, redisio.Number(int64(p)))
	}
	fills, err := f.writeLedger("fills", args...)
	if err != nil {
		return err
	}
	for i, p := range partitions {
		f.fills[p] = redisio.Int(redisio.Item(fills, i))
		if f.fills[p] == 0 {
			return errOvertaken
		}
	}
	return nil
}

// fillOf returns the fill that a partition's stream goes on from. That is 0 for what an import has sealed.
func (f *follower) fillOf(partition int) int64 {
	if fill, filling := f.fills[partition]; filling {
		return fill
	}
	return f.places[partition].Fill
}

// record comes after some events have been applied, and writes the places after them.
func (f *follower) record(events []changes.Event) error {
	last := changes.Positions{}
	for i := range events {
		last[events[i].Partition] = events[i].Resume
	}
	places, args := map[int]*place{}, [][]byte(nil)
	for p, position := range last {
		if !position.NeedsSnapshot {
			places[p] = &place{Position: position, Fill: f.fillOf(p), Versions: f.versionsOf(p)}
			args = places[p].appendTo(args, p)
		}
	}
	switch overtaken, err := f.writeLedger("places", args...); {
	case err != nil:
		return err
	case redisio.Int(overtaken) > 0:
		return errOvertaken
	}
	for p, at := range places {
		f.places[p] = at
		delete(f.fills, p)
	}
	return nil
}

// versionsOf returns those of a partition's markers as they were last seen, without the zeros at the end.
func (f *follower) versionsOf(partition int) (versions []uint64) {
	for i, g := range f.groupsOf(partition) {
		if m := f.markers[g]; m != nil && m.Version > 0 {
			versions = append(append(versions, make([]uint64, i-len(versions))...), m.Version)
		}
	}
	return versions
}
