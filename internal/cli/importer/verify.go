package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/front/resp"
)

const (
	// A key that differs on a live source is looked at again, since a write may have been on its way.
	secondLooks, lookPause = 3, 300 * time.Millisecond
	// roughness is how far a deadline that was worked out from the time left may be off.
	roughness = 5 * time.Millisecond
)

type verifier struct {
	*job
	databases []int // those of the cluster that are in use
	compared  atomic.Int64

	mu      sync.Mutex
	seen    map[uint64]int32 // the source's keys, by hash, with the place of the last file that has each
	differs map[keyID]string
}

// Verify compares every key of the source and of the cluster, and changes no key. It lists those that differ in out.
func Verify(ctx context.Context, opts Options, out io.Writer) (summary string, err error) {
	j := &job{Options: opts}
	if j.target, err = openTarget(ctx, opts); err != nil {
		return "", err
	}
	defer j.target.close()
	if err := j.prepareSeal(ctx, true); err != nil {
		return "", err
	}
	v, err := j.compare(ctx)
	if err != nil {
		return "", err
	}
	lines := v.differences()
	for _, line := range lines {
		if _, err := io.WriteString(out, line); err != nil {
			return "", err
		}
	}
	outcome, err := v.sealVerified(ctx)
	if err != nil {
		return "", fmt.Errorf("cannot seal Redis: %w", err)
	}
	if len(lines) > 0 {
		return "", fmt.Errorf("the two differ in %s%s", count(int64(len(lines)), "key"), outcome)
	}
	return fmt.Sprintf("the two agree: %s, with their deadlines%s", count(int64(len(v.seen)), "key"), outcome), nil
}

func (j *job) compare(ctx context.Context) (v *verifier, err error) {
	v = &verifier{job: j, seen: map[uint64]int32{}, differs: map[keyID]string{}}
	if v.databases, err = v.target.databases(ctx); err != nil {
		return nil, err
	}
	defer every(reportEvery, func() { v.Log.Info("comparing", "keys", v.compared.Load()) })()
	if j.Redis == nil {
		err = v.compareFiles(ctx)
	} else {
		err = v.compareLive(ctx)
	}
	return v, cmp.Or(ctx.Err(), err) // a comparison that was stopped proves nothing
}

func (v *verifier) compareFiles(ctx context.Context) error {
	files, err := openFiles(v.Files)
	if err != nil {
		return err
	}
	defer files.close()
	if err := files.each(ctx, lanes, v.compareFile); err != nil {
		return err
	}
	return v.findExtras(ctx)
}

func (v *verifier) differences() []string {
	var lines []string
	for key, why := range v.differs {
		lines = append(lines, fmt.Sprintf("database %d, key %q: %s\n", v.AsDatabase.Of(key.database), clip(key.name), why))
	}
	slices.Sort(lines)
	return lines
}

func (k keyID) hash() uint64 { return xxhash.Sum64String(k.name) + uint64(k.database) }

// judge lets a later file's verdict stand, as its key does.
func (v *verifier) judge(key keyID, place int32, why string) {
	v.compared.Add(1)
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.seen[key.hash()] > place {
		return
	}
	if v.seen[key.hash()] = place; why == "" {
		delete(v.differs, key)
	} else {
		v.differs[key] = why
	}
}

func named(keys []keyID) []redisio.Key {
	named := make([]redisio.Key, len(keys))
	for i, key := range keys {
		named[i] = redisio.Key{Database: key.database, Name: []byte(key.name)}
	}
	return named
}

// fetch reads keys from the cluster. It asks for none that has is false of.
func fetch(c *redisio.Conn, keys []keyID, has func(keyID) bool) (take func(keyID) (redisio.Held, error)) {
	for _, key := range keys {
		if has(key) {
			c.Select(key.database)
			redisio.Fetch{}.Ask(c, []byte(key.name))
		}
	}
	c.Send()
	return func(key keyID) (redisio.Held, error) {
		if !has(key) {
			return redisio.Held{}, nil
		}
		return redisio.Fetch{}.Take(c)
	}
}

// digestHere takes the outcome of a fetch.
func (v *verifier) digestHere(ctx context.Context, key keyID, held redisio.Held, refusal error, now int64) (redisio.Digest, error) {
	if !redisio.TooLargeToDump(refusal) {
		d, err := redisio.DigestOfHeld(held, now)
		return d, cmp.Or(refusal, err)
	}
	c, err := v.target.dial(ctx)
	if err != nil {
		return redisio.Digest{}, err
	}
	defer c.Close()
	return c.DigestInPages(redisio.Key{Database: key.database, Name: []byte(key.name)}, now)
}

func (v *verifier) mayHave(key keyID) bool {
	return slices.Contains(v.databases, key.database) && v.misfit(key.database, []byte(key.name)) == nil
}

// grace is how near a deadline must be for a key to be passed over, since it may expire between the readings of the two sides.
const grace = 10 * time.Second

func (v *verifier) compareFile(ctx context.Context, place int, f *rdb.File) error {
	c, err := v.target.dial(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	for more := true; more; {
		// What is due soon is left out on both sides alike.
		horizon := v.target.now().Add(grace).UnixMilli()
		var keys []keyID
		var digests []redisio.Digest
		for len(keys) < keysAtOnce {
			if more = v.nextKey(f); !more {
				break
			}
			d, err := redisio.DigestOf(f.Key.Value, f.Key.Deadline, horizon)
			if err != nil {
				return err
			}
			keys, digests = append(keys, keyID{f.Key.Database, string(f.Key.Name)}), append(digests, d)
		}
		take := fetch(c, keys, v.mayHave)
		for i, key := range keys {
			held, err := take(key)
			here, err := v.digestHere(ctx, key, held, err, horizon)
			if err != nil {
				return err
			}
			v.judge(key, int32(place), redisio.Difference(digests[i], here, 0))
		}
	}
	return f.Err()
}

// findExtras finds the cluster's keys that the source did not list.
func (v *verifier) findExtras(ctx context.Context) error {
	c, err := v.target.dial(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	for _, database := range v.databases {
		if err := c.Scan(database, func(keys [][]byte) error {
			for _, name := range keys {
				key := keyID{database, string(name)}
				if _, seen := v.seen[key.hash()]; !seen {
					v.differs[key] = redisio.OnlyInBaton
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (v *verifier) compareLive(ctx context.Context) error {
	primaries, err := v.Redis.Survey(ctx)
	if err == nil {
		err = v.target.checkClocks(ctx, primaries, false) // what is due in the cluster is left out on both sides
	}
	if err != nil {
		return fmt.Errorf("the source: %w", err)
	}
	err = v.compareListed(ctx, primaries, func(p *redisio.Primary, source *redisio.Conn, compare func([]keyID)) error {
		for _, database := range slices.Sorted(maps.Keys(p.Keys)) {
			if err := source.Scan(database, func(names [][]byte) error {
				keys := make([]keyID, len(names))
				for i, name := range names {
					keys[i] = keyID{database, string(name)}
				}
				compare(keys)
				return nil
			}); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = v.findExtras(ctx)
	}
	for range secondLooks {
		if err != nil || len(v.differs) == 0 {
			break
		}
		_ = client.Pause(ctx, lookPause)
		keys := slices.Collect(maps.Keys(v.differs))
		err = v.compareListed(ctx, primaries, func(p *redisio.Primary, _ *redisio.Conn, compare func([]keyID)) error {
			compare(slices.DeleteFunc(slices.Clone(keys), func(key keyID) bool { return !p.Slots[resp.Slot([]byte(key.name))] }))
			return nil
		})
	}
	return err
}

// compareListed has list name some keys of each primary, all at once, and compares those with the cluster's.
func (v *verifier) compareListed(ctx context.Context, primaries redisio.Primaries, list func(*redisio.Primary, *redisio.Conn, func([]keyID)) error) error {
	group, ctx := errgroup.WithContext(ctx) // whose end closes the connections
	for _, p := range primaries {
		dial := func() (*redisio.Conn, error) {
			return v.Redis.DialPrimary(ctx, &p, redisio.DefaultPatience)
		}
		listed := make(chan []keyID)
		group.Go(func() error {
			defer close(listed)
			source, err := dial()
			if err != nil {
				return err
			}
			return list(&p, source, func(keys []keyID) {
				for some := range slices.Chunk(keys, keysAtOnce) {
					select {
					case listed <- some:
					case <-ctx.Done():
					}
				}
			})
		})
		for range max(lanes/len(primaries), 1) {
			group.Go(func() error {
				source, err := dial()
				here, errHere := v.target.dial(ctx)
				if err := cmp.Or(err, errHere); err != nil {
					return err
				}
				for keys := range listed {
					if err := v.compareKeys(ctx, &p, source, here, keys); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return group.Wait()
}

func (v *verifier) compareKeys(ctx context.Context, p *redisio.Primary, source, here *redisio.Conn, keys []keyID) error {
	how, slack := redisio.Fetch{Rough: p.Rough}, time.Duration(0)
	if p.Rough {
		slack = roughness
	}
	takeHere := fetch(here, keys, v.mayHave)
	lacks := func(key keyID) bool {
		return p.Cluster && key.database != v.AsDatabase.Database && p.Keys[key.database] == 0
	}
	next := how.Paced(source, named(slices.DeleteFunc(slices.Clone(keys), lacks)))
	takeThere := func(key keyID) (redisio.Held, error) {
		if lacks(key) {
			return redisio.Held{}, nil
		}
		return next()
	}
	for _, key := range keys {
		heldThere, err := takeThere(key)
		heldHere, refusal := takeHere(key)
		now := v.target.now().UnixMilli() // after both readings
		theirs, errThere := redisio.DigestOfHeld(heldThere, now)
		ours, errHere := v.digestHere(ctx, key, heldHere, refusal, now)
		if err := errors.Join(err, errThere, errHere); err != nil {
			return fmt.Errorf("compare %q: %w", clip(key.name), err)
		}
		v.judge(key, 0, redisio.Difference(theirs, ours, slack))
	}
	return nil
}
