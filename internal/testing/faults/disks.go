package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/baton/internal/testing/testcluster"
)

// plant builds the program that the run's faults need, unless it has been given one.
func (r *run) plant(ctx context.Context) error {
	needed := slices.ContainsFunc(r.Kinds, func(k Kind) bool { return slices.Contains(PlantedKinds(), k) })
	switch {
	case !needed || r.Cluster.Binary != "":
		return nil
	case r.Mixed != "" || r.Cluster.Race || r.Cluster.Tags != "":
		return fmt.Errorf("the faults %v need a build of their own", PlantedKinds())
	}
	r.Cluster.Binary = filepath.Join(r.Cluster.Dir, "baton")
	return testcluster.BuildPlanted(ctx, r.Cluster.Binary, "slow-disk", "late-refills", "low-thresholds")
}

// withSlowDisks makes each sync of some nodes take so long, until meanwhile returns.
func (r *run) withSlowDisks(f fault, nodes []int, each time.Duration, meanwhile func() error) (err error) {
	defer r.begin(f, nodes, fmt.Sprintf(" with syncs of %v", each.Round(time.Millisecond)))()
	suffix := fmt.Sprint(".slow-", f.seed)
	for _, n := range r.nodes(nodes) {
		err = errors.Join(err, os.Symlink(each.String(), n.Dir+suffix))
	}
	err = errors.Join(err, meanwhile())
	for _, n := range r.nodes(nodes) {
		err = errors.Join(err, os.Remove(n.Dir+suffix))
	}
	return err
}

// slowEpoch starts refills in epochs that are late to open. One slow disk would only be dropped from its sets.
func (r *run) slowEpoch(ctx context.Context, f fault, random *rand.Rand) error {
	const least = 400 * time.Millisecond
	each := least + time.Duration(random.Int64N(int64(least)))
	f.lasts += 6 * each
	drain := f
	drain.kind = Drain
	return r.withSlowDisks(f, f.nodes, each, func() error { return r.strike(ctx, drain) })
}
