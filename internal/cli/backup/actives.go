package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
)

const (
	lookEvery  = 250 * time.Millisecond
	retryEvery = 50 * time.Millisecond
	// pingEvery is far below the minute of silence after which a node drops a snapshot that is on its way.
	pingEvery = time.Second
	// patience is how long a partition may stay unavailable. It is far above any role change.
	patience = 30 * time.Second
	// mostRestarts is how often a job that was being served gets new patience. One that always fails midway must end.
	mostRestarts = 10
)

// actives runs jobs against partitions' actives, wherever those move.
//
// A step may rightly take minutes, as when a node snapshots a large partition, so there is
// no timeout. A step is given up when the cluster says that its node is down, and all
// of them when no node says anything.
type actives struct {
	client   *client.Client
	parallel int
	progress *Progress
	patience time.Duration
	status   atomic.Pointer[admin.Status]

	mu   sync.Mutex
	idle map[string][]*client.Conn // by address
}

func newActives(c *client.Client, parallel int, progress *Progress) *actives {
	return &actives{client: c, parallel: parallel, progress: progress, patience: patience}
}

// borrow returns a connection to a node of the cluster. Give it back or close it.
func (a *actives) borrow(ctx context.Context, addr, cluster string) (*client.Conn, error) {
	a.mu.Lock()
	if idle := a.idle[addr]; len(idle) > 0 {
		defer a.mu.Unlock()
		a.idle[addr] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	a.mu.Unlock()
	conn, err := a.client.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	if err := conn.Confirm(ctx, cluster); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// giveBack keeps a connection for later, unless its use failed. The node's others are then likely to be dead too.
func (a *actives) giveBack(addr string, conn *client.Conn, failure error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.idle == nil {
		a.idle = map[string][]*client.Conn{}
	}
	if a.idle[addr] = append(a.idle[addr], conn); failure != nil {
		a.hangUp(addr)
	}
}

func (a *actives) hangUp(addr string) {
	for _, conn := range a.idle[addr] {
		conn.Close()
	}
	delete(a.idle, addr)
}

func (a *actives) close() {
	for addr := range a.idle {
		a.hangUp(addr)
	}
}

// A job may be run again from its start, on another connection.
type job func(ctx context.Context, conn *client.Conn, p int) error

// each runs a job for each of the partitions, and stops at the first that fails for good.
func (a *actives) each(ctx context.Context, status *admin.Status, partitions []int, do job) error {
	a.status.Store(status)
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	group, ctx := errgroup.WithContext(ctx) // which also ends when Wait returns
	var watching sync.WaitGroup
	defer watching.Wait() // or it could store an old status during the next call
	watching.Go(func() { giveUp(a.watch(ctx, status)) })
	partitions = takingTurns(status, partitions)
	var next atomic.Int64
	for range min(a.parallel, len(partitions)) {
		group.Go(func() error {
			for i := next.Add(1) - 1; i < int64(len(partitions)); i = next.Add(1) - 1 {
				if err := a.persist(ctx, partitions[i], do); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// takingTurns orders partitions so that their actives alternate. An active's are numbered side by side, so in that
// order one node would do all the work at a time.
func takingTurns(status *admin.Status, partitions []int) []int {
	turn, counts := map[int]int{}, map[string]int{}
	for _, p := range partitions {
		active := status.Partition(p).Active
		turn[p] = counts[active]
		counts[active]++
	}
	return slices.SortedStableFunc(slices.Values(partitions), func(p, q int) int { return turn[p] - turn[q] })
}

func partitionsOf(status *admin.Status) (all []int) {
	for _, row := range status.AllPartitions() {
		all = append(all, row.ID)
	}
	return all
}

// every is each for all the partitions of a status.
func (a *actives) every(ctx context.Context, status *admin.Status, do job) error {
	all := partitionsOf(status)
	a.progress.Partitions.Store(int64(len(all)))
	a.progress.Done.Store(0)
	return a.each(ctx, status, all, do)
}

// watch keeps the status fresh. It returns once ctx ends, or the cluster has sent nothing for too long.
func (a *actives) watch(ctx context.Context, first *admin.Status) error {
	nodes := a.client.Widened(first)
	heardAt, bytes := time.Now(), a.progress.Bytes.Load()
	for time.Since(heardAt) < a.patience {
		if err := client.Pause(ctx, lookEvery); err != nil {
			return err
		}
		if s, err := nodes.Status(ctx); err == nil && s.Cluster == first.Cluster && len(s.Partitions) > 0 {
			a.status.Store(s)
			heardAt = time.Now()
		}
		if now := a.progress.Bytes.Load(); now != bytes {
			heardAt, bytes = time.Now(), now
		}
	}
	return fmt.Errorf("%w, and none has for %s", client.ErrUnreachable, a.patience)
}

func (a *actives) persist(ctx context.Context, p int, do job) error {
	var giveUpAt time.Time
	for restarts := 0; ; {
		served := false
		err := a.try(ctx, p, func(ctx context.Context, conn *client.Conn, p int) error {
			before := conn.Answers()
			err := do(ctx, conn, p)
			served = conn.Answers() > before
			return err
		})
		now := time.Now()
		if giveUpAt.IsZero() || served && restarts < mostRestarts {
			giveUpAt = now.Add(a.patience)
			restarts++
		}
		if err == nil {
			a.progress.Done.Add(1)
			a.progress.Obstacle.Store(nil)
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err = fmt.Errorf("partition %d: %w", p, err); !errors.Is(err, client.ErrUnavailable) || now.After(giveUpAt) {
			return err
		}
		a.progress.Obstacle.Store(&err)
		if err := client.Pause(ctx, retryEvery); err != nil {
			return err
		}
	}
}

func (a *actives) try(ctx context.Context, p int, do job) (err error) {
	row := a.status.Load().Partition(p)
	addr := a.addrIfUp(row.Active)
	if addr == "" {
		return fmt.Errorf("%w: %s", client.ErrUnavailable, row.Problem)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for a.addrIfUp(row.Active) != "" {
			if client.Pause(ctx, lookEvery) != nil {
				return
			}
		}
	}()
	conn, err := a.borrow(ctx, addr, a.status.Load().Cluster)
	if err != nil {
		return err
	}
	stop := conn.KeepAlive(ctx, pingEvery) // a job may replay changes, or wait for a store, for any time between two steps
	err = do(ctx, conn, p)
	stop()
	a.giveBack(addr, conn, err)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %s is down", client.ErrUnavailable, row.Active)
	}
	return err
}

func (a *actives) addrIfUp(name string) string {
	nodes := a.status.Load().Nodes
	if i := slices.IndexFunc(nodes, func(n admin.Node) bool { return n.Name == name && n.Up }); i >= 0 {
		return nodes[i].Addr
	}
	return ""
}
