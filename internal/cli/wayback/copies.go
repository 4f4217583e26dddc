package wayback

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"example.com/baton/changes"
)

// A copy is ahead of its stream, and what would end the way back may lie in between: a restore, a recovery or an import.
// Written to Redis, it would bring their losses along. So the stream is read ahead, up to the copy, before that is used.

// copyKeys gives tasks copies of some keys, and fails unless those follow from the stream with no loss.
func (f *follower) copyKeys(ctx context.Context, wanted map[*task][][]byte) error {
	if err := f.cluster.copyKeys(ctx, wanted); err != nil {
		return err
	}
	behind := changes.Positions{}
	for t, keys := range wanted {
		if b := (branch{t.partition, t.copiedOn}); !f.vetted[b] {
			if err := f.vet(ctx, b); err != nil {
				return err
			}
		}
		// In mid-snapshot there is no stream to read, and Redis has only a part of the key.
		if at := f.cleared[t.partition]; !at.NeedsSnapshot && at.Seq < t.copies[string(keys[0])].to {
			behind[t.partition] = at
		}
	}
	if len(behind) == 0 {
		return nil
	}
	return f.readAhead(ctx, behind)
}

// readAhead goes through the changes of some partitions, from their positions until now.
func (f *follower) readAhead(ctx context.Context, from changes.Positions) error {
	cfg := nameless(f.streams(), f.cluster)
	cfg.Positions, cfg.Databases, cfg.UntilNow = from, nil, true
	for p := range from {
		database, _, _ := f.cluster.slotsOf(p)
		if !slices.Contains(cfg.Databases, database) {
			cfg.Databases = append(cfg.Databases, database)
		}
		if database == 0 {
			cfg.Partitions = append(cfg.Partitions, p)
		}
	}
	consumer, err := changes.Follow(ctx, cfg)
	if err != nil {
		return err
	}
	defer consumer.Close()
	for {
		events, err := consumer.Poll(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		for i := range events {
			e := &events[i]
			if e.Kind == changes.KindSnapshotBegin || e.Kind == changes.KindRollback {
				return cmp.Or(f.vet(ctx), errTrimmed(e.Partition))
			}
			if err := f.checkUnreplaced(e); err != nil {
				return err
			}
			f.noteCleared(e.Partition, e.Resume)
		}
	}
}

func (f *follower) noteCleared(partition int, upTo changes.Position) {
	if was := f.cleared[partition]; was.Seq <= upTo.Seq || was.NeedsSnapshot || upTo.NeedsSnapshot {
		f.cleared[partition] = upTo
	}
}
