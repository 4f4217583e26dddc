package versus

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/procfs"

	"example.com/baton/benchmarks/rig"
)

// usage is what a system's servers took of the machine during a run.
type usage struct {
	cores     float64 // that they kept busy
	diskBytes float64 // that they wrote
}

func watch(ctx context.Context, c rig.Cluster, length time.Duration) (usage, error) {
	before, errBefore := diskBytes(c)
	cores, err := rig.BusyCores(ctx, c, length)
	after, errAfter := diskBytes(c)
	return usage{cores, after - before}, errors.Join(errBefore, err, errAfter)
}

func diskBytes(c rig.Cluster) (sum float64, _ error) {
	for _, n := range c.Processes() {
		process, err := procfs.NewProc(n.Pid())
		if err != nil {
			return 0, err
		}
		io, err := process.IO()
		if err != nil {
			return 0, err
		}
		sum += float64(io.WriteBytes)
	}
	return sum, nil
}
