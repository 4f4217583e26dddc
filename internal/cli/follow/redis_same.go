package follow

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/resp"
)

// A name that neither side knows is new, and --from now vouches for Redis. But a restore or a recovery may have lost
// the name, while Redis too has gone back to before it. Only the values tell that from a cutover.

// mostComparedBytes is well within what DUMP gives. For a larger key, it is enough that Redis has it.
const mostComparedBytes = 64 << 20

// requireSame fails unless Redis has each key as the cluster does, in the partitions of a database that have had a loss.
// That may take long, so it adds their logs from beforehand to starts, lest a change in the meantime be missed.
func (r *redisSink) requireSame(ctx context.Context, database int, starts map[int]any, log *slog.Logger) error {
	partitions := r.cluster.withLosses(database)
	if len(partitions) == 0 || !r.hasDatabase(database) {
		return nil
	}
	log.Info("comparing every key, since a restore or a recovery may have lost this name", "database", database)
	logs, err := backoff.Retry(ctx, func() (map[int]any, error) {
		return r.apart().compareAll(ctx, database, partitions)
	}, backoff.WithBackOff(newPauses()), backoff.WithMaxTries(10), backoff.WithMaxElapsedTime(0), backoff.WithNotify(func(err error, _ time.Duration) {
		log.Warn("comparing again", "cause", err)
	}))
	maps.Copy(starts, logs)
	return err
}

// compareAll returns the logs of the partitions from before it began. It is for sides that are apart.
func (s *sides) compareAll(ctx context.Context, database int, partitions []int) (map[int]any, error) {
	defer s.hangUp()
	defer s.cluster.hangUp()
	if err := cmp.Or(s.cluster.refresh(ctx, s.cluster.nodes.StatusOfAllDatabases), s.connect(ctx)); err != nil {
		return nil, err
	}
	logs, err := s.cluster.logs(ctx, partitions)
	if err != nil {
		return nil, err
	}
	return logs, s.scanCluster(ctx, database, func(node *redisio.Conn, keys [][]byte) error {
		keys = slices.DeleteFunc(keys, func(key []byte) bool { return logs[s.cluster.partitionOf(database, key)] == nil })
		keys, _, err := s.differing(node, database, s.notOver(mostComparedBytes, database, keys))
		if err != nil || len(keys) == 0 {
			return err
		}
		_ = client.Pause(ctx, askAgainAfter) // a deadline that is slightly off may have counted as due on one side only
		keys, why, err := s.differing(node, database, keys)
		if err != nil || len(keys) == 0 {
			return err
		}
		return backoff.Permanent(fmt.Errorf("the key %.200q is not as in the cluster (%s), and a restore or a recovery may have lost this name: "+
			"save what you need from Redis, empty it, and start with --from snapshot", keys[0], why))
	})
}

// differing returns those of a node's keys that are not the same in Redis, and says how the first differs.
func (s *sides) differing(node *redisio.Conn, database int, keys [][]byte) (differing [][]byte, first string, _ error) {
	addrOf := func(key []byte) string { return s.primaries.Serving(resp.Slot(key)).Addr }
	shares, next := map[string][]redisio.Key{}, map[string]func() (redisio.Held, error){}
	for _, key := range keys {
		addr := addrOf(key)
		shares[addr] = append(shares[addr], redisio.Key{Database: database, Name: key})
		redisio.Fetch{}.Ask(node, key)
	}
	node.Send()
	for _, p := range s.primaries {
		next[p.Addr] = redisio.Fetch{Rough: p.Rough}.Paced(s.conns[p.Addr], shares[p.Addr])
	}
	for _, key := range keys {
		ours, errOurs := redisio.Fetch{}.Take(node)
		theirs, errTheirs := next[addrOf(key)]()
		due := time.Now().Add(s.cluster.lead + redisio.MaxClockLead).UnixMilli() // by either side's clock
		here, errHere := redisio.DigestOfHeld(ours, due)
		there, errThere := redisio.DigestOfHeld(theirs, due)
		if err := cmp.Or(errOurs, errTheirs, errHere, errThere); err != nil {
			return nil, "", fmt.Errorf("compare %.200q: %w", key, err)
		}
		if why := redisio.Difference(there, here, redisio.MaxClockLead); why != "" {
			differing, first = append(differing, key), cmp.Or(first, why)
		}
	}
	return differing, first, nil
}
