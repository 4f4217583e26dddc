// Package wayback is the body of `baton follow --redis`: it keeps a Redis or Valkey equal to a cluster.
//
// It never works out from the data whether the two are equal. It knows, from three facts:
//
//   - They were equal once, at positions that a seal in Redis records. See seal.go.
//   - Nothing else may write to Redis, and Redis evicts nothing. See lock.go.
//   - Each change since has been applied once, and Redis has lost none. See apply.go and ledger.go.
//
// Once any of these fails, or the cluster takes changes back, the way back has ended for good. It leaves Redis as it is,
// since that may have the last copy of something.
package wayback

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/changes"
	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
)

const (
	auditEvery, reportEvery  = 2 * time.Second, 10 * time.Second
	commitPatience           = 500 * time.Millisecond // a partition that is down must not hold up the rest
	firstRetry, slowestRetry = 50 * time.Millisecond, 5 * time.Second
	// mostRestarts keeps two ways back that fill one Redis from overtaking each other for ever.
	mostRestarts = 3
)

// Options hold the command's flags.
type Options struct {
	changes.Config
	Redis *redisio.Redis
	// BatchBytes bounds what Redis is sent at once, unless one transaction is larger.
	BatchBytes int
}

// An ending says why Redis can no longer be kept equal to the cluster.
type ending string

func (e ending) Error() string {
	return "the way back has ended, and has left Redis as it was: " + string(e) +
		". For a new one, run baton forget on its name, and give it an empty Redis with --from snapshot"
}

// errOvertaken has the streams opened again, from Redis's places.
var errOvertaken = errors.New("another way back is filling the same Redis")

// A follower is one run of the command.
type follower struct {
	Options
	*links
	cluster *clusterReader
	seal    *seal
	id      string // of the run
	batches int64

	markers map[group]*marker // as they were last seen
	places  map[int]*place    // likewise, by partition
	fills   map[int]int64     // of the snapshots that it is applying
	vetted  map[branch]bool   // those that are known to follow no loss
	cleared changes.Positions // up to which the streams are known to have no import's deletions
	seen    looks             // the latest
	goal    changes.Positions // see awaitOthers
	tally   tally
}

// Run follows the cluster until ctx ends or, with UntilNow, until it has caught up. With UntilNow, only that returns nil.
func Run(ctx context.Context, opts Options) (err error) {
	if opts.Databases, err = chooseDatabases(opts.Databases, opts.Redis.Swap()); err != nil {
		return err
	}
	if err := opts.Check(); err != nil {
		return err
	}
	life, end := context.WithCancel(ctx) // which closes the connections
	defer end()
	f := &follower{Options: opts, links: &links{redis: opts.Redis}, id: rand.Text()[:8], markers: map[group]*marker{}}
	switch err = f.run(life); {
	case err == nil || ctx.Err() == nil:
		return err
	case opts.UntilNow:
		return errors.New("stopped before it had caught up")
	}
	return nil
}

func chooseDatabases(given []int, swap redisio.Swap) (chosen []int, _ error) {
	switch {
	case swap.Only && slices.ContainsFunc(given, func(n int) bool { return n != swap.Database }):
		return nil, errors.New("--as-database chooses the database, so it takes no --database")
	case swap.Only:
		return []int{swap.Database}, nil
	case len(given) > 0:
		return given, nil
	}
	for n := range client.Databases { // even those that are not in use yet, lest their first changes be missed
		chosen = append(chosen, n)
	}
	return chosen, nil
}

func (f *follower) run(ctx context.Context) (err error) {
	if f.cluster, err = newClusterReader(ctx, &f.Config); err != nil {
		return err
	}
	if err := f.takeOver(ctx); err != nil {
		return err
	}
	go f.watch(ctx)
	for restarts := 0; ; restarts++ {
		if err := f.follow(ctx); !errors.Is(err, errOvertaken) || restarts == mostRestarts {
			return err
		}
	}
}

// follow opens the streams where Redis stands, and applies what they bring.
func (f *follower) follow(ctx context.Context) error {
	consumer, err := f.open(ctx)
	if err != nil {
		return err
	}
	defer consumer.Close()
	if err := f.checkShare(ctx, consumer); err != nil {
		return err
	}
	defer f.tally.report(f.Logger, 0)
	f.Logger.Info("following")
	for {
		err := f.applyUntil(ctx, consumer, time.Now().Add(auditEvery))
		caughtUp := errors.Is(err, io.EOF)
		if err != nil && !caughtUp {
			return err
		}
		if err := f.audit(ctx, consumer); err != nil {
			return err
		}
		if f.tally.report(f.Logger, reportEvery); caughtUp {
			return f.persist(ctx, func() error { return f.vouch(ctx) })
		}
	}
}

func (f *follower) streams() changes.Config {
	cfg := f.Config
	cfg.From, cfg.Resync, cfg.RedisStreams, cfg.RenamesIn = changes.Snapshot, false, true, true
	cfg.Accept = []changes.Op{changes.OpOverwrite, changes.OpCut, changes.OpTouchFields, changes.OpRename}
	return cfg
}

// nameless is for reading a cluster's streams without moving the way back's name.
func nameless(cfg changes.Config, cluster *clusterReader) changes.Config {
	cfg.Name, cfg.Partitions, cfg.Cluster, cfg.Addrs = "", nil, cluster.status.Cluster, cluster.nodes.Addrs()
	return cfg
}

func (f *follower) open(ctx context.Context) (*changes.Consumer, error) {
	f.places, f.fills, f.vetted = map[int]*place{}, map[int]int64{}, map[branch]bool{}
	if err := f.persist(ctx, func() error { return f.loadPlaces(f.cluster.partitionsOf(f.Databases)) }); err != nil {
		return nil, err
	}
	if err := f.persist(ctx, func() error { return f.checkName(ctx) }); err != nil {
		return nil, err
	}
	cfg := f.streams()
	cfg.Positions, f.cleared = changes.Positions{}, changes.Positions{}
	cfg.ChecksPositions = true // see admit
	for p, at := range f.places {
		cfg.Positions[p], f.vetted[branch{p, at.Position.Branch}] = at.Position, true
	}
	return changes.Follow(ctx, cfg)
}

// applyUntil returns nil at the deadline, and io.EOF once Redis has caught up.
func (f *follower) applyUntil(ctx context.Context, consumer *changes.Consumer, deadline time.Time) error {
	polling, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for polling.Err() == nil {
		events, err := consumer.Poll(polling)
		if errors.Is(err, io.EOF) {
			err = f.awaitOthers(ctx, consumer)
		}
		if err != nil && !errors.Is(err, polling.Err()) {
			return err
		}
		events = slices.DeleteFunc(events, func(e changes.Event) bool { return e.Kind == changes.KindEnd || !consumer.Owns(&e) })
		if len(events) == 0 {
			continue
		}
		if err := f.deliver(ctx, events, consumer.NoteProgress); err != nil {
			return err
		}
		consumer.Acknowledge(events...)
	}
	return ctx.Err()
}

// deliver returns once Redis has the events, and the places after them.
func (f *follower) deliver(ctx context.Context, events []changes.Event, progress func()) error {
	if err := f.persist(ctx, func() error { return f.admit(ctx, events) }); err != nil {
		return err
	}
	for steps := range batchesOf(events, f.BatchBytes) {
		f.batches++
		if err := f.persist(ctx, func() error { return f.apply(ctx, steps) }); err != nil {
			return err
		}
		f.tally.add(steps)
		progress()
	}
	return f.persist(ctx, func() error { return f.record(events) })
}

// standsOf returns the sequence at which each stream stands, unless it needs a snapshot.
func standsOf(consumer *changes.Consumer) map[int]uint64 {
	stands := map[int]uint64{}
	for p, position := range consumer.Positions() {
		if !position.NeedsSnapshot {
			stands[p] = position.Seq
		}
	}
	return stands
}

// audit fails if Redis has lost anything, or is no longer ours. It also commits the positions of quiet partitions.
func (f *follower) audit(ctx context.Context, consumer *changes.Consumer) error {
	f.cluster.hangUpIfOld()
	stands := standsOf(consumer)
	err := f.persist(ctx, func() error { return cmp.Or(f.checkRedis(), f.checkClocks(ctx)) })
	if err == nil {
		err = f.persist(ctx, func() error { return f.requirePlaces(stands) })
	}
	if err != nil || f.Name == "" {
		return err
	}
	committing, cancel := context.WithTimeout(ctx, commitPatience)
	defer cancel()
	if err := consumer.Commit(committing); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

// persist runs work until it succeeds, or fails in a way that waiting cannot mend. After each failure it makes new
// connections, and checks what is behind them.
func (f *follower) persist(ctx context.Context, work func() error) error {
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval, pauses.MaxInterval, pauses.Multiplier = firstRetry, slowestRetry, 2
	_, err := backoff.Retry(ctx, func() (any, error) {
		err := f.reconnect(ctx)
		if err == nil {
			err = work()
		}
		if err == nil {
			return nil, nil
		}
		defer f.hangUp()
		f.noteEnding(err)
		if errors.As(err, new(ending)) || errors.As(err, new(*client.AuthError)) || errors.Is(err, errOvertaken) {
			err = backoff.Permanent(err)
		}
		return nil, err
	}, backoff.WithBackOff(pauses), backoff.WithMaxElapsedTime(0), backoff.WithNotify(func(err error, pause time.Duration) {
		f.Logger.Warn("the way back is held up", "cause", err, "retry_in", pause.Round(time.Millisecond))
		f.tally.failures++
	}))
	return err
}

func (f *follower) reconnect(ctx context.Context) error {
	if f.conns != nil {
		return nil
	}
	if err := f.connect(ctx); err != nil {
		return err
	}
	if err := cmp.Or(f.checkRedis(), f.checkClocks(ctx)); err != nil {
		return err
	}
	return f.checkName(ctx)
}
