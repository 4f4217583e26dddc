package wayback

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/baton/changes"
	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
)

var errUnsealed = errors.New("nothing shows that this Redis is equal to the cluster, since it has no seal: " +
	"seal it with baton import --verify --seal, or give an empty Redis with --from snapshot")

// takeOver makes sure that Redis is this way back's to write to.
func (f *follower) takeOver(ctx context.Context) error {
	if err := f.connect(ctx); err != nil {
		return fmt.Errorf("reach Redis: %w", err)
	}
	if err := f.countDatabases(); err != nil {
		return err
	}
	if err := f.checkClocks(ctx); err != nil {
		return err
	}
	err := f.readSeal()
	if errors.Is(err, errUnsealed) && f.From != changes.Now {
		refusal := f.sealEmpty(ctx)
		if err := f.connect(ctx); err != nil {
			return fmt.Errorf("reach Redis: %w", err)
		}
		err = f.readSeal() // which may be that of a process that started at the same time
		if err != nil && refusal != nil {
			return fmt.Errorf("this Redis cannot be filled: %w", refusal)
		}
	}
	if err != nil {
		return err
	}
	if err := f.checkFit(); err != nil {
		return err
	}
	if err := f.checkLineage(); err != nil {
		return err
	}
	for _, g := range f.premarked() {
		f.markers[g] = &marker{Version: 1, text: firstMarker}
	}
	if err := f.checkRedis(); err != nil {
		f.noteEnding(err)
		return err
	}
	if err := f.checkRestarts(ctx); err != nil {
		return err
	}
	return f.bindPrefixes()
}

func (f *follower) sealEmpty(ctx context.Context) error {
	s := &Sealer{links: f.links, cfg: f.Config, cluster: f.cluster, seal: seal{Empty: true}}
	if err := s.checkFree(); err != nil {
		return err
	}
	if err := s.CheckLock(ctx); err != nil {
		return err
	}
	if err := f.connect(ctx); err != nil { // for a survey of the databases from under the lock
		return err
	}
	for _, p := range f.primaries {
		for database := range p.Keys {
			if err := f.conns[p.Addr].Scan(database, func(keys [][]byte) error {
				if len(keys) > 0 {
					return fmt.Errorf("it has keys, such as %.200q: give an empty one", keys[0])
				}
				return nil
			}); err != nil {
				return err
			}
		}
	}
	if err := s.MarkStart(ctx); err != nil {
		return err
	}
	return s.Seal(ctx, nil)
}

func (f *follower) readSeal() error {
	text, err := f.ledger().Call("HGET", redisio.SealKey, "seal")
	if err != nil {
		return err
	}
	if text == nil {
		return errUnsealed
	}
	f.seal = new(seal)
	if err := json.Unmarshal(redisio.Bytes(text), f.seal); err != nil {
		return fmt.Errorf("read %s: %w", redisio.SealKey, err)
	}
	f.sealID = f.seal.ID
	for database := range f.seal.leftOut {
		f.seal.leftOut[database] = map[string]bool{}
	}
	for _, key := range f.seal.LeftOut {
		if 0 <= key.Database && key.Database < client.Databases {
			f.seal.leftOut[key.Database][string(key.Name)] = true
		}
	}
	return nil
}

// checkFit refuses a seal that was made for another cluster, or for other databases.
func (f *follower) checkFit() error {
	switch {
	case f.seal.History != f.cluster.status.History:
		return errors.New("this Redis is sealed for the way back of another cluster")
	case f.seal.Swap.Database != f.redis.Swap().Database:
		return fmt.Errorf("this Redis was sealed with --as-database %d", f.seal.Swap.Database)
	}
	for _, p := range f.cluster.partitionsOf(f.Databases) {
		if _, sealed := f.seal.Start[p]; !sealed {
			database, _, _ := f.cluster.slotsOf(p)
			return fmt.Errorf("this Redis was sealed without database %d: give the same --database or --as-database as then", database)
		}
	}
	return nil
}

// bindPrefixes holds every run to the prefixes of the first, since the places move past the changes of all other keys.
func (f *follower) bindPrefixes() error {
	ours := fmt.Sprintf("%q", slices.Compact(slices.Sorted(slices.Values(f.Prefixes))))
	bound, err := f.writeLedger("note", []byte("prefixes"), []byte(ours))
	if err == nil && string(redisio.Bytes(bound)) != ours {
		err = fmt.Errorf("the way back to this Redis began with the prefixes %s, and must keep them", bound)
	}
	return err
}
