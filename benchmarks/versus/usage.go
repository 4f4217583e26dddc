package versus

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
)

// usage is what a system's servers took of the machine during a run.
type usage struct {
	cores     float64 // that they kept busy
	gateway   float64 // the cores that their gateway kept busy, if they have one
	diskBytes float64 // that they wrote
}

func watch(ctx context.Context, c rig.Cluster, length time.Duration) (usage, error) {
	before, errBefore := diskBytes(c)
	var used usage
	var watching errgroup.Group
	watching.Go(func() (err error) {
		used.cores, err = rig.BusyCores(ctx, c, length)
		return err
	})
	if b, ok := c.(rig.Baton); ok && b.Gateway() != nil {
		watching.Go(func() (err error) {
			used.gateway, err = rig.CoresOf(ctx, []int{b.Gateway().Pid()}, length)
			return err
		})
	}
	err := watching.Wait()
	after, errAfter := diskBytes(c)
	used.diskBytes = after - before
	return used, errors.Join(errBefore, err, errAfter)
}

// microseconds is the processor time for each of so many operations a second, and the gateway's part of it.
func (u usage) microseconds(rate float64) (all, gateway float64) {
	return 1e6 * (u.cores + u.gateway) / rate, 1e6 * u.gateway / rate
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
