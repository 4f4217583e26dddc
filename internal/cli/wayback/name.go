package wayback

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"example.com/baton/changes"
	cli "example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
)

// Redis loses its places together with their changes, so only a name that is ahead of a place shows a loss that no
// process has watched. That must be found before any write, or other partitions' changes would go over what is left.

const (
	claimPatience = 2 * time.Second // a partition that is down must not hold up the rest
	othersPause   = 200 * time.Millisecond
)

// checkName compares every partition, once for each restart or failover of Redis.
func (f *follower) checkName(ctx context.Context) error {
	if f.Name == "" || maps.EqualFunc(f.seen, f.seal.Looks, look.stayedPrimary) {
		return nil
	}
	streams := map[string]string{}
	for runID, now := range f.seen {
		streams[runID] = now.Stream
	}
	field := fmt.Sprintf("checked:%.12x", sha256.Sum256(fmt.Append(nil, f.Name, streams)))
	if checked, err := f.ledger().Call("HEXISTS", redisio.SealKey, field); err != nil || redisio.Int(checked) == 1 {
		return err
	}
	stands, all, err := f.cluster.standsOf(ctx, f.Name, f.cluster.partitionsOf(f.Databases))
	if err != nil {
		return fmt.Errorf("find out whether Redis has lost changes in its restart or failover: %w", err)
	}
	if err := f.requirePlaces(stands); err != nil || !all {
		return err
	}
	_, err = f.writeLedger("note", []byte(field), nil)
	return err
}

// checkShare compares the partitions that this process has claimed, which nodes of earlier releases allow too.
func (f *follower) checkShare(ctx context.Context, consumer *changes.Consumer) error {
	if f.Name == "" || len(f.places) == 0 {
		return nil
	}
	claiming, cancel := context.WithTimeout(ctx, claimPatience)
	defer cancel()
	_ = consumer.AwaitPositions(claiming) // an audit sees to a partition that is down, and Poll to any other error
	stands := standsOf(consumer)
	maps.DeleteFunc(stands, func(p int, _ uint64) bool { return f.places[p] == nil })
	return f.persist(ctx, func() error { return f.requirePlaces(stands) })
}

// awaitOthers is for a process that has caught up with its own share. It returns io.EOF if the name's other processes
// have caught up with theirs, and otherwise pauses.
func (f *follower) awaitOthers(ctx context.Context, consumer *changes.Consumer) (err error) {
	own := consumer.Finished()
	others := slices.DeleteFunc(f.cluster.partitionsOf(f.Databases), func(p int) bool { return own[p] })
	if f.Name == "" || len(others) == 0 {
		return io.EOF
	}
	if f.goal == nil {
		f.Logger.Info("waiting for the name's other processes")
		if f.goal, err = positionsNow(ctx, f.Config, f.cluster); err != nil {
			return err
		}
	}
	if err := f.persist(ctx, func() error { return f.loadPlaces(others) }); err != nil {
		return err
	}
	if slices.ContainsFunc(others, func(p int) bool { return !f.has(p, f.goal[p].Seq) }) {
		return cli.Pause(ctx, othersPause)
	}
	return io.EOF
}
