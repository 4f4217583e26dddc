package follow

import (
	"errors"
	"slices"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/redisio"
)

// `baton import --replace` deletes every key of the cluster, and its source may be older than Redis. Redis then has
// the last copy, so the way back stops at the first such deletion, and notes that in the ledger for later runs.

var errReplaced = backoff.Permanent(errors.New("`baton import --replace` has deleted the cluster's keys, and Redis may have the last copy of them: " +
	"to delete them there too, pass --mirror"))

// keepReplaced comes before a batch is applied. An import from before a way began has taken nothing that Redis had.
func (r *redisSink) keepReplaced(lines []Line) error {
	if r.mirror || !slices.ContainsFunc(lines, func(l Line) bool {
		c := l.Change
		return c != nil && c.Op == changes.OpTouch && !c.Last && redisio.SignsReplacement(c.DeadlineMs) && c.TimeMs >= r.ways[l.Event.Database].SinceMs
	}) {
		return nil
	}
	_ = r.markWays(func(w *way) { w.Replaced = true }) // else the next run meets the same change
	return errReplaced
}
