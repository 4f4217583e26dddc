package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/control/placement"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/history"
)

// Init describes the cluster that the backup is restored into. Copies that init leaves open
// are the backup's or the default, whichever is more, as far as the nodes allow.
func (m *Manifest) Init(init admin.Init) (admin.Init, error) {
	init.Partitions, init.History, init.Epoch, init.Backup = len(m.Files), m.History, uint32(m.Total().Epoch), m.ID.String()
	for _, d := range m.Databases {
		init.Databases = append(init.Databases, admin.RestoredDatabase{Number: d.Number, MemoryLimit: d.MemoryLimit, Evicts: d.Evicts})
	}
	init.Bytes = make([]int64, slices.Max(m.partitions())+1)
	for _, p := range m.partitions() {
		init.Bytes[p] = m.file(p).inMemory()
	}
	usual, err := client.CompleteInit(init)
	if init.Copies == 0 {
		usual.Copies = min(max(usual.Copies, m.Copies), init.Nodes)
	}
	if init.MinCopies == 0 {
		usual.MinCopies = min(max(usual.MinCopies, m.MinCopies), usual.Copies)
	}
	return usual, err
}

// Restored is the outcome of a restore.
type Restored struct {
	*admin.Status
	// Loaded counts the partitions that this run loaded. An earlier one loaded the others.
	Loaded int
}

// Restore creates a cluster from nodes that are in none, loads the backup, and returns
// once the cluster is healthy. If the nodes are part of the way
// through a restore of the same backup, it carries on from there. If nothing is left to load and
// the data has changed since, it fails: the cluster is then not what the caller asked for.
func Restore(ctx context.Context, c *client.Client, m *Backup, init admin.Init, parallel int, progress *Progress) (*Restored, error) {
	if err := m.checkTarget(ctx, c.At(c.Addrs()[0])); err != nil {
		return nil, err
	}
	nodes, err := awaitNodes(ctx, c)
	if err == nil {
		init.Level, err = m.levelOn(nodes)
	}
	if err != nil {
		return nil, err
	}
	// The first node may have lost its disk since an earlier run.
	if i := slices.IndexFunc(nodes, func(n admin.Node) bool { return n.Cluster != "" }); i > 0 {
		if err := m.checkTarget(ctx, c.At(nodes[i].Addr)); err != nil {
			return nil, err
		}
		c = c.At(slices.Concat(c.Addrs()[i:], c.Addrs()[:i])...)
	}
	if err := checkMemory(nodes, init, placement.MostRestored); err != nil {
		return nil, err
	}
	m.setClock(&init)
	m.restoring = true
	if _, err := c.Create(ctx, init); err != nil {
		return nil, err
	}
	all := m.partitions()
	progress.Partitions.Store(int64(len(all)))
	a := newActives(c, parallel, progress)
	defer a.close()
	loaded := make([]atomic.Bool, slices.Max(all)+1)
	load := func(ctx context.Context, conn *client.Conn, p int) error {
		return m.load(ctx, conn, p, progress, &loaded[p])
	}

	// An active may fail before it has passed its snapshot on, so keep loading whatever is not serving.
	var final *admin.Status
	var failure error
	rejoin := c.Rejoiner(ctx)
	err = c.Watch(ctx, func(status *admin.Status, err error) bool {
		if status != nil && len(status.Partitions) > 0 && status.Backup != m.ID.String() { // another command was quicker
			failure = errOtherCluster(c.Addrs()[0], status.Cluster)
			return true
		}
		if rejoin(status); client.Whole(status, init.Nodes) {
			final = status
			return true
		}
		progress.Obstacle.Store(new(errors.New(client.Describe(status, err))))
		if status == nil || len(status.Partitions) == 0 {
			return false
		}
		var waiting []int
		for _, p := range all {
			if !status.Partition(p).Serving {
				waiting = append(waiting, p)
			}
		}
		progress.Done.Store(int64(len(all) - len(waiting)))
		failure = a.each(ctx, status, waiting, load)
		return failure != nil
	})
	if err := errors.Join(err, failure); err != nil {
		return nil, err
	}
	if err := m.checkKept(ctx, a, final); err != nil {
		return nil, err
	}
	m.restoring, m.restored = false, true
	r, changed := &Restored{Status: final}, 0
	for _, p := range all {
		if loaded[p].Load() {
			r.Loaded++
		} else if final.Partition(p).Seq != uint64(m.file(p).Seq) {
			changed++
		}
	}
	if r.Loaded == 0 && changed > 0 {
		return nil, fmt.Errorf("nothing was loaded: cluster %s was restored from this backup before, and %d of its %d partitions have changed since; "+
			"to get the backup's data again, restore onto new nodes", final.Cluster, changed, len(all))
	}
	return r, nil
}

var errLost = errors.New("it has lost what was loaded, as in a forced recovery: restore onto new nodes")

// checkKept fails if a partition serves without the backup's data. A sequence cannot rule that out after a forced
// recovery, since clients may have written. So the active is asked whether its log passes through the backup.
func (b *Backup) checkKept(ctx context.Context, a *actives, status *admin.Status) error {
	doubted := slices.DeleteFunc(b.partitions(), func(p int) bool {
		row := status.Partition(p)
		return row.Recovered == 0 && row.Seq >= uint64(b.file(p).Seq)
	})
	a.progress.Done.Store(int64(b.Partitions() - len(doubted)))
	return a.each(ctx, status, doubted, func(ctx context.Context, conn *client.Conn, p int) error {
		base := b.baseOf(p)
		_, err := askSequel(ctx, conn, p, base.Branches.At(base.Index), base.Point, 0)
		if errors.Is(err, history.ErrSequelDiverged) {
			return errLost
		}
		return err
	})
}

// awaitNodes has each of the client's nodes describe itself, under the address that the client has for it.
func awaitNodes(ctx context.Context, c *client.Client) ([]admin.Node, error) {
	nodes := make([]admin.Node, len(c.Addrs()))
	var group errgroup.Group
	group.SetLimit(64)
	for i, addr := range c.Addrs() {
		group.Go(func() (err error) {
			nodes[i], err = c.At(addr).AwaitNode(ctx)
			nodes[i].Addr = addr
			return err
		})
	}
	return nodes, group.Wait()
}

// setClock lets the new cluster's steady clock carry on from the backup's, whatever the wall clocks did in between.
func (b *Backup) setClock(init *admin.Init) {
	init.SkewMs = b.SkewMs
	for _, s := range b.states {
		init.TimeMs = max(init.TimeMs, s.base.TimeMs)
	}
}

// checkTarget refuses a node of any cluster but one that was created for this backup.
func (m *Manifest) checkTarget(ctx context.Context, first *client.Client) error {
	node, err := first.AwaitNode(ctx)
	if err != nil || node.Cluster == "" {
		return err
	}
	status, err := first.Status(ctx)
	if err == nil && status.Backup != m.ID.String() {
		err = errOtherCluster(node.Addr, node.Cluster)
	}
	return err
}

func errOtherCluster(addr, cluster string) error {
	return fmt.Errorf("%s belongs to cluster %s, which was not made from this backup: a restore needs new nodes, and no baton init", addr, cluster)
}

var errLoaded = errors.New("the partition has its snapshot already")

func (b *Backup) load(ctx context.Context, conn *client.Conn, p int, progress *Progress, loaded *atomic.Bool) error {
	verb := "START"
	err := b.snapshot(ctx, p)(func(block []byte) error {
		for _, command := range loadCommands(p, verb, block) {
			if reply, err := conn.Call(ctx, command...); err != nil {
				return err
			} else if reply == int64(0) {
				return errLoaded
			}
		}
		verb = "NEXT"
		progress.Bytes.Add(int64(len(block)))
		return nil
	})
	if errors.Is(err, errLoaded) {
		return nil
	} else if err == nil {
		loaded.Store(true) // whatever the reply, which may be lost
		_, err = conn.Call(ctx, "BATON", "LOAD", p, "END")
	}
	return err
}

// loadCommands sends one block of a snapshot.
func loadCommands(p int, verb string, block []byte) (commands [][]any) {
	for ; len(block) > resp.MaxValueBytes; block = block[resp.MaxValueBytes:] {
		commands = append(commands, []any{"BATON", "LOAD", p, "PART", block[:resp.MaxValueBytes]})
	}
	return append(commands, []any{"BATON", "LOAD", p, verb, block})
}
