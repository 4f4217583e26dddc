package node

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/control/agent"
	"example.com/baton/internal/control/consensus"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

var errInCluster = errors.New("this node is in a cluster already")

// create makes this node the first of a new cluster.
func (n *Node) create(q *admin.Init) error {
	switch {
	case q == nil || q.Nodes < 1 || q.Nodes > controller.MaxNodes:
		return fmt.Errorf("a cluster has 1 to %d nodes", controller.MaxNodes)
	case q.Partitions < 1 || q.Partitions > partmap.Slots || bits.OnesCount(uint(q.Partitions)) != 1:
		return fmt.Errorf("the number of partitions must be a power of two up to %d", partmap.Slots)
	case q.Level != 0 && (q.Level < format.Oldest || q.Level > format.Latest):
		return fmt.Errorf("this release runs at format levels %d to %d", format.Oldest, format.Latest)
	}
	goal := partmap.Goal{Copies: q.Copies, MinCopies: q.MinCopies}
	if err := goal.Check(q.Nodes); err != nil {
		return err
	}
	if q.Grow {
		goal = partmap.Goal{Copies: max(q.Copies, partmap.SafeCopies), MinCopies: max(q.MinCopies, 2)}
	}
	s := partmap.Settings{
		Cluster: partmap.ID(n.host.Random() | 1), History: partmap.ID(n.host.Random() | 1), Seed: n.host.Random(),
		Partitions: q.Partitions, Copies: q.Copies, MinCopies: q.MinCopies, Goal: goal, Founders: q.Nodes, RestoredEpoch: record.Epoch(q.Epoch),
	}
	if q.History != "" && q.Standby == nil {
		history, err := strconv.ParseUint(q.History, 16, 64)
		backup, badBackup := strconv.ParseUint(q.Backup, 16, 64)
		if err != nil || badBackup != nil || q.Epoch == 0 {
			return errors.New("a restore needs the backup's id, history id and epoch")
		}
		s.History, s.Backup = partmap.ID(history), partmap.ID(backup)
		s.RestoredMs, s.SkewMs = q.TimeMs, q.SkewMs
	}
	m := partmap.New(s, n.cfg.Profile, n.boot)
	m.BeginAt(cmp.Or(q.Level, format.Latest))
	if q.Standby != nil {
		if err := standBy(m, q); err != nil {
			return err
		}
	}
	if len(q.Bytes) > m.AllPartitions() || slices.ContainsFunc(q.Bytes, func(bytes int64) bool { return bytes < 0 || bytes > 1<<44 }) {
		return errors.New("the sizes of the backup's partitions are out of range")
	}
	m.RestoredBytes = q.Bytes
	for _, d := range q.Databases {
		if d.Number < 1 || d.Number >= partmap.Databases || q.History == "" {
			return fmt.Errorf("only a restore brings databases, and they run from 1 to %d", partmap.Databases-1)
		}
		if err := d.Evicts.Check(); err != nil {
			return err
		}
		m.SetDatabases([]partmap.DatabaseRow{{Number: d.Number, Is: partmap.Database{Restored: true, MemoryLimit: d.MemoryLimit, Evicts: d.Evicts}}})
	}
	if n.entering.Swap(true) {
		return errInCluster
	}
	return n.settle(&identity{Node: 1, Directory: m.Directory(1)}, m)
}

// settle saves the node's place in a cluster, and enters it. The node that creates a cluster passes its first map.
func (n *Node) settle(id *identity, first *partmap.Map) (err error) {
	if first != nil {
		err = consensus.Create(n.host, id.Node, first)
	} else {
		err = consensus.Join(n.host, partmap.Member{Node: id.Node, Boot: n.boot}, id.Directory)
	}
	if err == nil {
		err = n.folder.Stamp(max(id.Directory.Level(), format.Oldest))
	}
	if err == nil {
		err = n.folder.saveIdentity(id)
	}
	if err == nil {
		err = n.enter(id)
	}
	if err != nil {
		n.fail(err)
	}
	return err
}

// seek asks the seeds to let this node join, until one does or it founds a cluster.
func (n *Node) seek() {
	const longestPause = 4 * time.Second
	complained := map[string]bool{}
	complain := func(through string, err error) {
		if !complained[through+err.Error()] && len(complained) < 64 {
			complained[through+err.Error()] = true
			n.cfg.Log.Info("cannot join yet", "through", through, "error", err)
		}
	}
	for pause := 10 * time.Millisecond; !n.entering.Load() && !n.stopped.Load(); pause = min(pause+pause/2, 250*time.Millisecond) {
		began := n.host.Now()
		seeds, err := n.survey(*n.seeds.Load(), complain)
		if err != nil {
			complain("", err)
		}
		for _, seed := range seeds {
			r, err := n.ask(seed)
			if err == nil && !n.entering.Swap(true) {
				_ = n.settle(&identity{Node: r.Node, Directory: r.Directory}, nil)
			}
			if n.entering.Load() {
				return
			}
			complain(seed.addr, err)
		}
		// A seed that is slow to answer may have a thousand others asking, and each attempt adds to its queue.
		wait := max(pause, min(4*n.host.Now().Sub(began), longestPause))
		n.host.Sleep(wait/2 + time.Duration(n.host.Random()%uint64(wait/2)))
	}
}

// seed is an address to join through, and the cluster that answered there.
type seed struct {
	addr    string
	cluster partmap.ID
	level   format.Level // of its folder
	err     error
}

// greet finds out who answers at some of the addresses.
func greet(e *peer.Endpoint, addrs []string) []seed {
	const most = 16
	seeds := make([]seed, min(len(addrs), most))
	var left atomic.Int32
	left.Store(int32(len(seeds)))
	done, first := e.Host.NewSignal(), int(e.Host.Random()>>33)
	for i := range seeds {
		s := &seeds[i]
		s.addr = addrs[(first+i)%len(addrs)]
		e.Host.Go(func() {
			var c *peer.Conn
			if c, s.err = e.Dial(s.addr, 0, peer.Join); s.err == nil {
				s.cluster, s.level = c.Remote.Cluster, c.Floor
				_ = c.Close()
			}
			if left.Add(-1) == 0 {
				done.Notify()
			}
		})
	}
	if len(seeds) > 0 {
		done.Wait(host.Forever)
	}
	return seeds
}

// survey returns the seeds at which a cluster answers, or an error if they are not all of one.
func (n *Node) survey(addrs []string, complain func(addr string, err error)) ([]seed, error) {
	if len(addrs) == 1 {
		return []seed{{addr: addrs[0]}}, nil // there is nothing to compare it with
	}
	seeds := slices.DeleteFunc(greet(n.outsider, addrs), func(s seed) bool {
		if s.err != nil {
			complain(s.addr, s.err)
		}
		return s.err != nil
	})
	slices.SortFunc(seeds, func(a, b seed) int { return cmp.Compare(slices.Index(addrs, a.addr), slices.Index(addrs, b.addr)) })
	for _, s := range seeds {
		if a := seeds[0]; s.cluster != a.cluster {
			return nil, fmt.Errorf("the addresses to join are of different clusters: %s is in %s, and %s in %s", a.addr, a.cluster, s.addr, s.cluster)
		}
	}
	return seeds, nil
}

func (n *Node) ask(s seed) (*agent.Response, error) {
	c, err := n.outsider.Dial(s.addr, 0, peer.Join)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	if s.cluster != 0 && c.Remote.Cluster != s.cluster {
		return nil, errors.New("the address leads to more than one cluster")
	}
	if c.Floor < format.Oldest {
		return nil, format.ErrRetired
	}
	c.SetTimeout(5 * time.Second)
	if err := c.SendValue(&partmap.Node{Profile: n.cfg.Profile, Boot: n.boot}); err != nil {
		return nil, err
	}
	for {
		var r agent.Response
		if err := c.ReceiveValue(&r); err != nil {
			return nil, err
		}
		if !r.Queued || n.stopped.Load() {
			return &r, r.Err()
		}
	}
}

func (m *member) serveJoin(c *peer.Conn) {
	defer c.Close()
	var joiner partmap.Node
	if c.ReceiveValue(&joiner) != nil {
		return
	}
	if m.member.Load() == nil {
		_ = c.SendValue(&agent.Response{Refusal: "this node is loading its data"})
		return
	}
	request := agent.Request{Join: &joiner, Removals: m.view.Load().Removals()}
	r := m.agent.Call(m.agent.Controller(), request)
	for ; r.Queued; r = m.agent.Call(m.agent.Controller(), request) {
		if c.SendValue(r) != nil { // so that the joiner goes on waiting, which costs less than a new connection
			return
		}
	}
	// A known node that has lost its disk is given its id without the controller. There may be no controller until that
	// node is back, or only one that can commit nothing without its vote. If the name is in use elsewhere, the joiner's
	// finder will stop it. This does not apply to a node that never finished joining: nobody waits for it, and it may
	// have another id by now.
	view := m.view.Load()
	if known := view.NodeNamed(joiner.Name); known != nil && r.Retry && !known.Joining {
		r = &agent.Response{}
		r.Node, r.Directory = known.ID, view.Directory(known.ID)
	}
	_ = c.SendValue(r)
}
