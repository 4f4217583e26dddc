package drill

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// Resize grows the cluster to some size, shrinks it again and restarts each node in turn, all
// unnoticed. It fails if handovers pause their partitions for longer than pause at p99.
func Resize(nodes int, pause time.Duration) Script {
	return func(ctx context.Context, d *Drill) error {
		var began time.Time
		err := d.Unnoticed(ctx, func() error {
			began = time.Now()
			for _, step := range []struct {
				name string
				do   Script
			}{{"grow", Grow(nodes)}, {"shrink", Shrink}, {"rolling restart", RollingRestart}} {
				from := time.Now()
				if err := step.do(ctx, d); err != nil {
					return fmt.Errorf("%s: %w", step.name, err)
				}
				d.Logf("%s: %v", step.name, time.Since(from).Round(time.Millisecond))
				if err := d.Even(ctx); err != nil {
					return err
				}
			}
			return nil
		})
		changes, late := d.logRoleChanges(began)
		if p99 := changes.Pauses.Quantile(0.99); p99 == 0 || p99 > pause {
			err = errors.Join(err, fmt.Errorf("handovers paused for %v at p99, and the target is %v", p99, pause))
		}
		return errors.Join(err, late)
	}
}

// Grow starts nodes, which join and take their share by themselves.
func Grow(nodes int) Script {
	return func(ctx context.Context, d *Drill) error {
		for len(d.Nodes()) < nodes {
			if _, err := d.AddNode(ctx); err != nil {
				return err
			}
		}
		return d.WaitSettled(ctx)
	}
}

// Shrink removes the nodes that Grow added, with `baton remove`. Each must then exit by itself.
func Shrink(ctx context.Context, d *Drill) error {
	for _, n := range d.Nodes()[d.Options.Nodes:] {
		soon, cancel := context.WithTimeout(ctx, 2*time.Minute)
		defer cancel()
		exited := n.ExpectExit(soon)
		d.Fault("remove", n)
		if _, err := d.RunCLI(soon, "remove", n.Name); err != nil {
			return err
		}
		if err := exited(); err != nil {
			return fmt.Errorf("%s, once removed: %w", n.Name, err)
		}
	}
	return d.WaitSettled(ctx)
}

// RollingRestart sends SIGTERM to each running node in turn, and starts it again.
func RollingRestart(ctx context.Context, d *Drill) error {
	for _, n := range d.Nodes() {
		if !n.Up() {
			continue
		}
		end := d.Fault("restart", n)
		if err := errors.Join(n.Terminate(), n.Restart(ctx), d.WaitHealthy(ctx)); err != nil {
			return err
		}
		end()
	}
	return d.WaitSettled(ctx)
}
