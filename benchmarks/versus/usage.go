package versus

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
)

// usage is what a system's servers, and any gateway, took of the machine during a run.
type usage struct {
	cores   float64 // that they all kept busy
	gateway float64 // the gateway's part of those
	counters
}

// counters only ever rise.
type counters struct {
	diskBytes float64
	switches  float64 // of context, by choice or not
	syncs     float64 // of Baton's journals
}

func watch(ctx context.Context, c rig.Cluster, length time.Duration) (usage, error) {
	before, errBefore := readCounters(c)
	var nodes, gateway float64
	var watching errgroup.Group
	watching.Go(func() (err error) {
		nodes, err = rig.BusyCores(ctx, c, length)
		return err
	})
	watching.Go(func() (err error) {
		if pids := gatewayPids(c); pids != nil {
			gateway, err = rig.CoresOf(ctx, pids, length)
		}
		return err
	})
	err := watching.Wait()
	after, errAfter := readCounters(c)
	rise := counters{after.diskBytes - before.diskBytes, after.switches - before.switches, after.syncs - before.syncs}
	return usage{nodes + gateway, gateway, rise}, errors.Join(errBefore, err, errAfter)
}

func gatewayPids(c rig.Cluster) []int {
	if b, ok := c.(rig.Baton); ok && b.Gateway() != nil {
		return []int{b.Gateway().Pid()}
	}
	return nil
}

func readCounters(c rig.Cluster) (sum counters, _ error) {
	pids := gatewayPids(c)
	for _, n := range c.Processes() {
		pids = append(pids, n.Pid())
	}
	for _, pid := range pids {
		if err := sum.addProcess(pid); err != nil {
			return sum, err
		}
	}
	if b, ok := c.(rig.Baton); ok {
		for _, n := range b.Nodes() {
			metrics, err := b.Metrics(n)
			if err != nil {
				return sum, err
			}
			sum.syncs += metrics["baton_sync_seconds_count"]
		}
	}
	return sum, nil
}

func (c *counters) addProcess(pid int) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	io, err := process.IO()
	if err != nil {
		return err
	}
	c.diskBytes += float64(io.WriteBytes)
	threads, err := procfs.AllThreads(pid) // a process's own status counts only its first thread's switches
	if err != nil {
		return err
	}
	for _, thread := range threads {
		status, err := thread.NewStatus()
		if err != nil {
			return err
		}
		c.switches += float64(status.TotalCtxtSwitches())
	}
	return nil
}
