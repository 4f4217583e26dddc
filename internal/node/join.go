package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/bits"
	"slices"
	"strconv"
	"time"

	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/control/agent"
	"example.com/baton/internal/control/consensus"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/peer"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
)

// An identity file is a block file with one identity, as CBOR. It is the one file that peers
// cannot refill, so it is kept twice. The first is written first, and so is never the older.
var identityFiles = [...]string{"identity", "identity-twin"}

const (
	identityFormat blockfile.Format = "batonnod"
	maxCopies      int              = 5
)

// identity is a node's place in its cluster, and enough of the map to find the others.
type identity struct {
	Node      partmap.NodeID
	Directory *partmap.Map
	Lease     time.Duration // the longest that the node may have granted
}

// changeLease records a new length of lease before the node grants any. A restarted copy outwaits
// only a lease of today's length, so the node first outwaits any longer one.
func (n *Node) changeLease(id *identity) error {
	if id.Lease == n.cfg.lease() {
		return nil
	}
	if id.Lease > n.cfg.lease() {
		n.cfg.Log.Info("the failure timeout is lower, so waiting for earlier leases to end", "lease", id.Lease)
		n.host.Sleep(partition.Outwait(id.Lease))
	}
	id.Lease = n.cfg.lease()
	return writeIdentity(n.host.Disk(), id)
}

// readIdentity returns nil for a new folder. It mends a file that is damaged or missing from the other.
func readIdentity(disk host.Disk, log *slog.Logger) (id *identity, err error) {
	var damage []error
	for _, name := range identityFiles {
		found, err := readIdentityFile(disk, name)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, blockfile.ErrCorrupt) {
			damage = append(damage, err)
		} else if err != nil {
			return nil, err
		}
		id = cmp.Or(id, found)
	}
	switch err = errors.Join(damage...); {
	case err == nil:
	case id != nil:
		log.Warn("restoring an identity file from its twin", "error", err)
		if err := writeIdentity(disk, id); err != nil {
			log.Warn("cannot restore an identity file", "error", err)
		}
	case errors.Is(err, blockfile.ErrCorrupt) || hasJournal(disk):
		return nil, fmt.Errorf("%w; which cluster the data belongs to is unknown, so move the folder aside and let the node join again", err)
	}
	return id, nil
}

func hasJournal(disk host.Disk) bool {
	journal, err := disk.Open("journal", host.ReadOnly)
	if err == nil {
		_ = journal.Close()
	}
	return err == nil
}

func readIdentityFile(disk host.Disk, name string) (*identity, error) {
	var id identity
	f, err := blockfile.Open(disk, name, identityFormat)
	if err == nil {
		err = errors.Join(f.Value(&id), f.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return &id, nil
}

func writeIdentity(disk host.Disk, id *identity) error {
	for _, name := range identityFiles {
		w := blockfile.Create(disk, name, identityFormat)
		w.Value(id)
		w.End()
		if err := w.Commit(name, 0); err != nil {
			return err
		}
	}
	return nil
}

var errInCluster = errors.New("this node is in a cluster already")

// create makes this node the first of a new cluster.
func (n *Node) create(q *admin.Init) error {
	switch {
	case q == nil || q.Nodes < 1 || q.Nodes > controller.MaxNodes:
		return fmt.Errorf("a cluster has 1 to %d nodes", controller.MaxNodes)
	case q.Partitions < 1 || q.Partitions > partmap.Slots || bits.OnesCount(uint(q.Partitions)) != 1:
		return fmt.Errorf("the number of partitions must be a power of two up to %d", partmap.Slots)
	case q.Copies < 1 || q.Copies > min(q.Nodes, maxCopies):
		return fmt.Errorf("the number of copies must be from 1 to %d, and no more than the nodes", maxCopies)
	case q.MinCopies < min(2, q.Copies) || q.MinCopies > q.Copies:
		return fmt.Errorf("the least number of copies must be from %d to %d", min(2, q.Copies), q.Copies)
	}
	s := partmap.Settings{
		Cluster: partmap.ID(n.host.Random() | 1), History: partmap.ID(n.host.Random() | 1), Seed: n.host.Random(),
		Partitions: q.Partitions, Copies: q.Copies, MinCopies: q.MinCopies, Founders: q.Nodes, RestoredEpoch: record.Epoch(q.Epoch),
	}
	if q.History != "" {
		history, err := strconv.ParseUint(q.History, 16, 64)
		backup, badBackup := strconv.ParseUint(q.Backup, 16, 64)
		if err != nil || badBackup != nil || q.Epoch == 0 {
			return errors.New("a restore needs the backup's id, history id and epoch")
		}
		s.History, s.Backup = partmap.ID(history), partmap.ID(backup)
	}
	if n.entering.Swap(true) {
		return errInCluster
	}
	m := partmap.New(s, n.cfg.Profile, n.boot)
	return n.settle(&identity{Node: 1, Directory: m.Directory(1)}, m)
}

// settle records the node's place in a cluster, and takes it. A founder brings the first map.
func (n *Node) settle(id *identity, first *partmap.Map) (err error) {
	if first != nil {
		err = consensus.Create(n.host.Disk(), first)
	} else {
		err = consensus.Forget(n.host.Disk()) // a crash may have interrupted the creation of another cluster
	}
	if id.Lease = n.cfg.lease(); err == nil {
		err = writeIdentity(n.host.Disk(), id)
	}
	if err == nil {
		err = n.enter(id)
	}
	if err != nil {
		n.fail(err)
	}
	return err
}

// seek asks the seeds in turn to let this node join, until one does or it founds a cluster.
func (n *Node) seek() {
	complained := map[string]bool{}
	for pause := 10 * time.Millisecond; !n.entering.Load() && !n.stopped.Load(); pause = min(pause+pause/2, 250*time.Millisecond) {
		for _, seed := range *n.seeds.Load() {
			r, err := n.ask(seed)
			if err == nil && !n.entering.Swap(true) {
				_ = n.settle(&identity{Node: r.Node, Directory: r.Directory}, nil)
			}
			if n.entering.Load() {
				return
			}
			if !complained[seed+err.Error()] && len(complained) < 64 {
				complained[seed+err.Error()] = true
				n.cfg.Log.Info("cannot join yet", "through", seed, "error", err)
			}
		}
		n.host.Sleep(pause)
	}
}

func (n *Node) ask(seed string) (*agent.Response, error) {
	c, err := n.endpoint(0, 0).Dial(seed, 0, peer.Join)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	c.SetTimeout(5 * time.Second)
	var r agent.Response
	if err := c.SendValue(&partmap.Node{Profile: n.cfg.Profile, Boot: n.boot}); err != nil {
		return nil, err
	}
	if err := c.ReceiveValue(&r); err != nil {
		return nil, err
	}
	return &r, r.Err()
}

func (m *member) serveJoin(c *peer.Conn) {
	defer c.Close()
	var joiner partmap.Node
	if c.ReceiveValue(&joiner) != nil {
		return
	}
	r := m.agent.Call(m.agent.Controller(), agent.Request{Join: &joiner, Removals: m.view.Load().Removals()})
	// A node that has only lost its disk needs no controller. There may be none until it has reported, or one that can commit nothing until it votes.
	// One that never finished joining is awaited by nobody, and may have another id by now.
	view := m.view.Load()
	if i := slices.IndexFunc(view.Nodes, func(n *partmap.Node) bool { return n.PeerAddr == joiner.PeerAddr }); i >= 0 && r.Retry && !view.Nodes[i].Joining {
		r = &agent.Response{}
		r.Node, r.Directory = view.Nodes[i].ID, view.Directory(view.Nodes[i].ID)
	}
	_ = c.SendValue(r)
}
