package follow

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/control/admin"
)

const askAgainAfter = 250 * time.Millisecond

// nameIsUsed waits until the status can tell, since that lists only the names in partitions that serve.
func (r *redisSink) nameIsUsed(ctx context.Context, opts *Options) (bool, error) {
	for said := false; ; said = true {
		if slices.ContainsFunc(r.cluster.status.Consumers, func(c admin.Consumer) bool {
			return c.Name == opts.Name && slices.ContainsFunc(c.Databases, func(n int) bool { return r.ways[n] != nil })
		}) {
			return true, nil
		}
		if !slices.ContainsFunc(r.cluster.status.AllPartitions(), func(p admin.Partition) bool {
			database, _, _ := r.cluster.slotsOf(p.ID)
			return r.ways[database] != nil && !p.Serving
		}) {
			return false, nil
		}
		if !said {
			opts.Logger.Warn("waiting for every partition to serve, to tell whether the name is new")
		}
		if err := client.Pause(ctx, askAgainAfter); err != nil {
			return false, err
		}
		r.cluster.hangUp()
		_ = r.cluster.refresh(ctx, r.cluster.nodes.StatusOfAllDatabases) // else the old status stands
	}
}

// heedLosses spares a name that starts from now the rollback for a restore or a recovery of long ago. Redis has had nothing
// from a partition that has no place, so it has nothing to undo, and a snapshot would be of another moment than now.
func (r *redisSink) heedLosses(ctx context.Context, name string, starts map[int]any) error {
	var partitions []int
	for database, w := range r.ways {
		if !w.Inherited {
			partitions = append(partitions, r.cluster.withLosses(database)...)
		}
	}
	places, err := r.readPlaces(r.id, partitions)
	if partitions = slices.DeleteFunc(partitions, func(p int) bool { return places[p] != nil }); err != nil || len(partitions) == 0 {
		return err
	}
	_, err = backoff.Retry(ctx, func() (any, error) {
		defer r.cluster.hangUp()
		return nil, r.cluster.commitStart(ctx, name, partitions, starts)
	}, backoff.WithBackOff(newPauses()), backoff.WithMaxElapsedTime(sendTimeout))
	return err
}

// withLosses lists the partitions of a database that have been through a restore or a forced recovery.
func (r *clusterReader) withLosses(database int) []int {
	return slices.DeleteFunc(r.partitionsOf(database), func(p int) bool {
		return r.unused(p) || r.status.Backup == "" && r.status.Partition(p).Recovered == 0
	})
}

// commitStart commits a name's positions where they are, or else at the last saved change. That tells the cluster that it knows of every loss.
// Where starts has an earlier reply of CHANGES.LOG, it goes by that.
func (r *clusterReader) commitStart(ctx context.Context, name string, partitions []int, starts map[int]any) error {
	logs, err := r.logs(ctx, partitions)
	if err != nil {
		return err
	}
	maps.Copy(logs, starts)
	claims, err := r.askEach(ctx, partitions, "CHANGES.CLAIM", func(int) [][]byte { return [][]byte{[]byte(name)} })
	if err != nil {
		return err
	}
	_, err = r.askEach(ctx, partitions, "CHANGES.COMMIT", func(p int) [][]byte {
		branch, seq := field(claims[p], "branch"), field(claims[p], "seq")
		if log := redisio.Items(field(logs[p], "log")); seq == nil && len(log) > 0 {
			branch, seq = redisio.Item(log[len(log)-1], 0), field(logs[p], "saved")
		}
		return [][]byte{[]byte(name), redisio.Number(redisio.Int(field(claims[p], "token"))), redisio.Bytes(branch), redisio.Number(redisio.Int(seq))}
	})
	return err
}

// logs returns the replies of some partitions to CHANGES.LOG.
func (r *clusterReader) logs(ctx context.Context, partitions []int) (map[int]any, error) {
	return r.askEach(ctx, partitions, "CHANGES.LOG", func(int) [][]byte { return nil })
}

// askEach sends a command to each of some partitions, and returns their replies.
func (r *clusterReader) askEach(ctx context.Context, partitions []int, command string, args func(partition int) [][]byte) (map[int]any, error) {
	asked, replies := make([]*redisio.Conn, len(partitions)), map[int]any{}
	for i, p := range partitions {
		c, err := r.active(ctx, p)
		if err != nil {
			return nil, err
		}
		asked[i] = c
		c.Add(command, append([][]byte{[]byte(strconv.Itoa(p))}, args(p)...)...)
	}
	for i, p := range partitions {
		reply, err := asked[i].Replies(1)
		if err != nil {
			return nil, fmt.Errorf("start partition %d: %w", p, err)
		}
		replies[p] = reply
	}
	return replies, nil
}

// yieldMarkers leaves the unscoped markers of a database to another way that has them, since two that shared
// them would drop each other's changes. It comes after the sink's ways are listed, so of two that start together one sees the other.
func (r *redisSink) yieldMarkers() error {
	_, listed, err := r.readWays()
	yielding := map[string]*way{}
	for _, w := range r.ways {
		for _, rival := range listed {
			if rival.ID != r.id && rival.Database == w.Database && rival.Unscoped {
				w.Unscoped, yielding[w.field()] = false, w
			}
		}
	}
	if err == nil && len(yielding) > 0 {
		_, err = r.writeWays(yielding)
	}
	return err
}
