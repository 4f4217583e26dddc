package drill

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
)

// Stampede kills a node that has at least so many streams on its partitions. Each must deliver
// from a new epoch within the Limit, and all that any delivered must still be in history.
func Stampede(streams int) Script {
	return func(ctx context.Context, d *Drill) error {
		return d.Timely(ctx, func() error {
			_, others, err := d.Controller(ctx)
			if err != nil {
				return err
			}
			s, err := d.Status(ctx)
			if err != nil {
				return err
			}
			victim := others[rand.IntN(len(others))]
			var flipping []int
			for _, p := range s.Partitions {
				if slices.Contains(copies(&p), victim.Name) {
					flipping = append(flipping, p.ID)
				}
			}
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			consumers, book := (streams+len(flipping)-1)/len(flipping), newLedger()
			var killedAt atomic.Pointer[time.Time]
			var waits collector
			var group errgroup.Group
			for range consumers {
				c, err := changes.Follow(ctx, changes.Config{Addrs: d.Addrs(), Partitions: flipping, From: changes.Now})
				if err != nil {
					return err
				}
				defer c.Close()
				old := c.Positions()
				group.Go(func() error {
					return book.read(ctx, c, func(events []changes.Event) bool {
						for _, e := range events {
							if before, waiting := old[e.Partition]; waiting && len(e.Changes) > 0 && e.Branch > before.Branch {
								if at := killedAt.Load(); at == nil {
									old[e.Partition] = e.Resume
								} else {
									waits.add(time.Since(*at))
									delete(old, e.Partition)
								}
							}
						}
						return len(old) > 0
					})
				})
			}
			sleep(ctx, time.Second)
			killedAt.Store(new(time.Now()))
			if _, err = d.lose(ctx, victim); err != nil {
				cancel()
			}
			if err = errors.Join(err, group.Wait()); err == nil {
				_, err = book.audit(ctx, d, nil, flipping...)
			}
			d.Logf("%d partitions flipped under %d consumers; streams that flowed again: %v", len(flipping), consumers, waits.sorted())
			return d.timely("the last stream flowed again", waits.sorted().Quantile(1), err)
		})
	}
}

type collector struct {
	mu  sync.Mutex
	all Durations
}

func (c *collector) add(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all = append(c.all, d)
}

func (c *collector) sorted() Durations {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(slices.Values(c.all))
}

// churn hands every partition over to a replica, round after round, until there have been so
// many handovers. It returns how many there were a second.
func (d *Drill) churn(ctx context.Context, handOvers int) (rate float64, err error) {
	const requestsAtOnce, logInterval = 128, 10 * time.Second
	began, operator := time.Now(), d.Client()
	done, loggedAt := 0, began
	for done < handOvers {
		s, err := d.Status(ctx)
		if err != nil {
			return 0, err
		}
		var group errgroup.Group
		group.SetLimit(requestsAtOnce)
		for _, p := range s.Partitions {
			to := p.Plan[1+rand.IntN(len(p.Plan)-1)]
			group.Go(func() error { return d.move(ctx, operator, p.ID, to) })
		}
		if err := group.Wait(); err != nil {
			return 0, err
		}
		if err := d.Wait(ctx, func(now *admin.Status) bool {
			return now.Settled && !slices.ContainsFunc(now.Partitions, func(p admin.Partition) bool { return p.Active == s.Partitions[p.ID].Plan[0] })
		}); err != nil {
			return 0, err
		}
		if done += len(s.Partitions); time.Since(loggedAt) >= logInterval {
			loggedAt = time.Now()
			d.Logf("%d of %d handovers after %v", done, handOvers, time.Since(began).Round(time.Second))
		}
	}
	return float64(done) / time.Since(began).Seconds(), nil
}

// move asks again if it is refused, as when a live node has just been failed over. That fails the drill, but only at
// its end, so that it still measures the rest.
func (d *Drill) move(ctx context.Context, operator *client.Client, partition int, to string) error {
	for began := time.Now(); ; sleep(ctx, 100*time.Millisecond) {
		err := operator.Persist(ctx, admin.Request{Op: admin.OpMove, Partition: partition, Node: to}, nil, func() {})
		if !errors.As(err, new(client.Refusal)) || time.Since(began) > Limit {
			return err
		}
		d.refused.CompareAndSwap(nil, &err)
	}
}

// awaitHistory waits until every node has written history files, which a stream from the start must then read.
func (d *Drill) awaitHistory(ctx context.Context) error {
	return d.Wait(ctx, func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return n.HistoryBytes == 0 })
	})
}

// churnAndKill is churn, broken now and then by a node's crash and return. Handovers are paced to a
// few for each node at a time, so it is a failover that changes hundreds of roles at once.
func (d *Drill) churnAndKill(ctx context.Context, handOvers, kills int) (rate float64, err error) {
	for i := 0; ; i++ {
		part, err := d.churn(ctx, handOvers/(kills+1))
		if rate += part / float64(kills+1); err != nil || i == kills {
			return rate, err
		}
		victim := d.Node(i % len(d.Nodes()))
		d.Logf("kill %d of %d, after %.0f handovers a second", i+1, kills, part)
		end := d.Fault("kill", victim)
		victim.Kill()
		if err := errors.Join(victim.Restart(ctx), d.WaitSettled(ctx)); err != nil {
			return rate, err
		}
		end()
	}
}

// Churn makes so many handovers as fast as they go, and so many kills among them, while backfillers
// consumers keep opening streams from the start, a few partitions at a time. No role change or
// stream request may take over the Limit.
func Churn(handOvers, kills, backfillers int) Script {
	const streamsEach = 8
	return func(ctx context.Context, d *Drill) error {
		historyBytes := int64(max(len(d.Nodes()), 4)) * 4 << 20 // a quiet node writes no history file for under 4 MiB
		if err := errors.Join(d.Ballast(ctx, historyBytes, 4096), d.awaitHistory(ctx)); err != nil {
			return err
		}
		s, err := d.Status(ctx)
		if err != nil {
			return err
		}
		began := time.Now()
		err = d.Timely(ctx, func() error {
			var stop atomic.Bool
			var waits collector
			var group errgroup.Group
			book := newLedger()
			for range backfillers {
				group.Go(func() (err error) {
					for !stop.Load() && err == nil {
						err = d.backfill(ctx, book, rand.Perm(len(s.Partitions))[:streamsEach], &waits)
						sleep(ctx, rand.N(500*time.Millisecond))
					}
					return err
				})
			}
			rate, err := d.churnAndKill(ctx, handOvers, kills)
			stop.Store(true)
			err = errors.Join(err, group.Wait())
			d.Logf("%.0f handovers a second; streams opened on disk, until their first change: %v", rate, waits.sorted())
			return d.timely("the slowest stream request", waits.sorted().Quantile(1), err)
		})
		_, late := d.logRoleChanges(began)
		return errors.Join(err, late, d.Unforked(ctx))
	}
}

// backfill opens streams from the start, and times each one's first change.
func (d *Drill) backfill(ctx context.Context, book *ledger, partitions []int, waits *collector) error {
	ctx, cancel := context.WithTimeout(ctx, 4*Limit)
	defer cancel()
	began := time.Now()
	c, err := changes.Follow(ctx, changes.Config{Addrs: d.Addrs(), Partitions: partitions})
	if err != nil {
		return err
	}
	defer c.Close()
	flowing := map[int]bool{}
	return book.read(ctx, c, func(events []changes.Event) bool {
		for _, e := range events {
			if len(e.Changes) > 0 && !flowing[e.Partition] {
				flowing[e.Partition] = true
				waits.add(time.Since(began))
			}
		}
		return len(flowing) < len(partitions)
	})
}
