package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"example.com/baton/internal/testing/testcluster"
)

// kinds returns those that were asked for, or else all that the run's program can have.
func (o Options) kinds() []Kind {
	switch {
	case len(o.Kinds) > 0:
		return o.Kinds
	case o.Cluster.Binary != "" || o.choosesBuild():
		return outsideKinds()
	}
	return Kinds()
}

func (o Options) choosesBuild() bool { return o.Mixed != "" || o.Cluster.Race || o.Cluster.Tags != "" }

// plant builds the program that the run's faults need, unless it has been given one.
func (r *run) plant(ctx context.Context) error {
	needed := slices.ContainsFunc(r.kinds(), func(k Kind) bool { return slices.Contains(PlantedKinds(), k) })
	switch {
	case !needed || r.Cluster.Binary != "":
		return nil
	case r.choosesBuild():
		return fmt.Errorf("the faults %v need a build of their own", PlantedKinds())
	}
	r.Cluster.Binary = filepath.Join(r.Cluster.Dir, "baton")
	return testcluster.BuildPlanted(ctx, r.Cluster.Binary, testcluster.SlowDisk, "late-refills", "low-thresholds")
}

func (r *run) withSlowDisks(f fault, nodes []int, each time.Duration, meanwhile func() error) error {
	defer r.begin(f, nodes, fmt.Sprintf(" with syncs of %v", each.Round(time.Millisecond)))()
	return testcluster.WithSlowDisks(r.nodes(nodes), each, meanwhile)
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
