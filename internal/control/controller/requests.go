package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

const (
	// MaxNodes bounds a cluster.
	MaxNodes = 4096
	// mostStarting is how many new nodes may be starting at once. Each makes several connections to a voter and needs
	// the whole map, and a new cluster has only one voter. A thousand at once would all time out, and all try again.
	mostStarting = 32
)

// Request is a node's wish to join, or an operator's.
type Request struct {
	Join *partmap.Node // its Profile and Boot
	// Removals is the count in the map of the node that passed the Join on.
	Removals int
	Admin    *admin.Request
	// Done is called once the request has taken effect, or has been refused.
	Done func(Result, error)

	result Result
	heldAt host.Instant // when it first had to wait for other nodes
}

// Result is what an operation did, or would do.
type Result struct {
	Moves     []admin.Move
	Losses    []admin.Loss
	Directory *partmap.Map // for a node that has joined
	Node      partmap.NodeID
	Queued    bool `cbor:",omitempty"` // a join has not had its turn yet
}

// Submit queues a request for the next decision.
func (c *Controller) Submit(r *Request) { c.requests, c.dirty = append(c.requests, r), true }

func (c *Controller) answer(applied bool) {
	for _, r := range c.inFlight {
		if applied {
			r.Done(r.result, nil)
		} else {
			r.Done(Result{}, admin.ErrRetry)
		}
	}
	c.inFlight = nil
}

// serveRequests takes every move, every join that there is room for, and one other operation.
func (d *draft) serveRequests() {
	var held []*Request
	defer func() { d.requests = append(held, d.requests...) }()
	room := mostStarting - d.countStarting()
	for len(d.requests) > 0 {
		r := d.requests[0]
		d.requests = d.requests[1:]
		var err error
		switch {
		case r.Join == nil && (r.Admin.Op != admin.OpRecover || d.surveyed()):
			err = d.operate(r.Admin, &r.result)
		case r.Join != nil && (room > 0 || d.m.NodeNamed(r.Join.Name) != nil):
			err, room = d.join(r.Join, r.Removals, &r.result), room-1
		case r.heldAt == 0 || d.now.Sub(r.heldAt) < d.Timing.Call*2/3: // its caller still waits
			r.heldAt, held = cmp.Or(r.heldAt, d.now), append(held, r)
			continue
		default:
			r.Done(Result{Queued: true}, admin.ErrRetry)
			continue
		}
		if err != nil {
			r.Done(Result{}, err)
			continue
		}
		d.inFlight = append(d.inFlight, r)
		if d.refresh(); r.Join == nil && r.Admin.Op != admin.OpMove {
			d.dirty = len(d.requests) > 0
			return
		}
	}
}

// join gives a node with an empty folder its id. The name alone says whether it is a known one, since addresses are reused.
func (d *draft) join(n *partmap.Node, removals int, result *Result) error {
	known := d.m.NodeNamed(n.Name)
	switch {
	case known != nil && known.PeerAddr == n.PeerAddr: // it has lost its disk
	case known != nil && (!known.Down || d.starting(known)):
		return fmt.Errorf("a node named %q is running at %s", known.Name, known.Addr)
	case known == nil && len(d.m.Nodes) >= MaxNodes:
		return fmt.Errorf("a cluster has at most %d nodes", MaxNodes)
	case known == nil && removals < d.m.Removals():
		return admin.ErrRetry // the request may have been held up while its node joined another way, and was removed
	case known == nil:
		known = &partmap.Node{Profile: n.Profile, ID: d.m.LastNode + 1, Boot: n.Boot, FirstBoot: n.Boot}
		// It gets no copies until it has made its files and reports.
		known.Down, known.Away, known.Joining = d.m.LaidOut(), d.m.LaidOut(), d.m.LaidOut()
		d.state(known.ID).heardAt = d.now
		d.setNode(known)
		d.refresh()
		d.Log.Info("node has joined", "peer", n.Name)
	}
	result.Node, result.Directory = known.ID, d.m.Directory(known.ID)
	return nil
}

// starting reports whether a node has only just joined.
func (d *draft) starting(n *partmap.Node) bool {
	s := d.state(n.ID)
	return s.report == nil && s.heardAt != 0 && d.now.Sub(s.heardAt) < d.Timing.Unreported
}

func (d *draft) countStarting() (count int) {
	for _, n := range d.m.Nodes {
		if d.starting(n) {
			count++
		}
	}
	return count
}

func (d *draft) operate(q *admin.Request, result *Result) (err error) {
	if !d.m.LaidOut() && q.Op != admin.OpRemove {
		return errors.New("the cluster is still waiting for its first nodes")
	}
	switch q.Op {
	case admin.OpRecover:
		result.Losses, err = d.forceRecovery(q)
		return err
	case admin.OpCopies:
		return d.setCopies(q, result)
	case admin.OpDatabase:
		return d.useDatabase(q)
	case admin.OpArchive, admin.OpForgetArchive:
		return d.listArchive(q)
	case admin.OpMirror, admin.OpMark, admin.OpPromote, admin.OpFence:
		return d.changeReign(q)
	case admin.OpRebalance:
		d.adopt(q, result, nil, d.replan(d.m))
		return nil
	}
	n := d.m.NodeNamed(q.Node)
	if n == nil && d.before.Leaver != 0 {
		return admin.ErrRetry // it may be the one whose removal is not done yet
	} else if n == nil {
		return admin.NoSuchNode(q.Node)
	}
	switch q.Op {
	case admin.OpDrain, admin.OpUndrain:
		return d.drain(q, result, *n)
	case admin.OpMove:
		return d.move(q, result, n)
	case admin.OpRemove:
		return d.remove(q, n)
	}
	return fmt.Errorf("unknown operation %q", q.Op)
}

func (d *draft) adopt(q *admin.Request, result *Result, changed *partmap.Node, rows []partmap.PlanRow) {
	if result.Moves = describeMoves(d.m, rows); q.DryRun {
		return
	}
	d.formerPlans = nil
	if changed != nil && *changed != *d.m.Node(changed.ID) {
		d.setNode(changed)
	}
	if d.setPlan(rows); q.Op != admin.OpMove {
		d.planned = d.m
	}
}

func (d *draft) checkRoomWithout(n *partmap.Node) error {
	left := len(eligibleNodes(d.m))
	if !n.Away && !n.Drained {
		left--
	}
	if left < d.m.Copies && d.m.LaidOut() {
		return fmt.Errorf("without %s, %d nodes would be left for %d copies of each partition: add a node first, or lower that with baton copies", n.Name, left, d.m.Copies)
	}
	return nil
}

func (d *draft) drain(q *admin.Request, result *Result, n partmap.Node) error {
	if q.Op == admin.OpDrain {
		if err := d.checkRoomWithout(&n); err != nil {
			return err
		}
	}
	n.Drained = q.Op == admin.OpDrain
	rows, err := d.replanAfter(&partmap.Command{Nodes: []*partmap.Node{&n}})
	if err != nil && n.Drained {
		return fmt.Errorf("without %s, %w", n.Name, err)
	}
	d.adopt(q, result, &n, rows)
	return nil
}

func (d *draft) move(q *admin.Request, result *Result, to *partmap.Node) error {
	if q.Partition < 0 || q.Partition >= len(d.m.Entries) || d.m.Entries[q.Partition].Epoch == 0 {
		return fmt.Errorf("there is no partition %d: they run from 0 to %d, and each database in use has one more", q.Partition, d.m.Partitions-1)
	}
	if to.Down || to.Drained {
		return fmt.Errorf("%s is down or drained, and cannot take a copy", to.Name)
	}
	row := slices.Clone(d.m.Plan[q.Partition])
	at := slices.Index(row, to.ID)
	if err := d.checkMemory(to, q.Partition); err != nil {
		return err
	}
	if at < 0 && q.From != "" {
		if at = slices.Index(d.m.Names(row), q.From); at < 0 {
			return fmt.Errorf("%q holds no copy of partition %d", q.From, q.Partition)
		}
	} else if at < 0 {
		at = d.nearest(row, to)
	}
	var rows []partmap.PlanRow
	if row = slices.Insert(slices.Delete(row, at, at+1), 0, to.ID); !slices.Equal(row, d.m.Plan[q.Partition]) {
		rows = append(rows, partmap.PlanRow{Partition: record.PartitionID(q.Partition), Nodes: row})
	}
	d.adopt(q, result, nil, rows)
	return nil
}

// nearest returns the place in a row that a node should take, so that the copies stay apart: one on its machine, or else
// in its zone, or else the active's.
func (d *draft) nearest(row []partmap.NodeID, to *partmap.Node) int {
	nearness := func(id partmap.NodeID) uint {
		n := d.m.Node(id)
		if n == nil {
			return 1
		}
		return oneIf(n.Zone == to.Zone) + oneIf(n.Zone == to.Zone && n.Machine == to.Machine)
	}
	return slices.Index(row, slices.MaxFunc(row, func(a, b partmap.NodeID) int { return cmp.Compare(nearness(a), nearness(b)) }))
}

func (d *draft) remove(q *admin.Request, n *partmap.Node) error {
	if d.before.Node(n.ID) == nil {
		return admin.ErrRetry // it joins in this very command, which must record that its id is taken
	}
	if d.m.MayLackNodes() {
		return errors.New("no node can be removed while every partition waits: run baton recover first")
	}
	if err := d.checkRoomWithout(n); err != nil {
		return err
	}
	for p, e := range d.m.Entries {
		switch {
		case !n.Down && slices.Contains(d.m.DonorsOf(record.PartitionID(p)), n.ID):
			return fmt.Errorf("the older history of partition %d is still being fetched from %s: try again once the cluster is settled", p, n.Name)
		case !e.Names(n.ID):
		case !n.Down:
			return fmt.Errorf("%s still holds a copy of partition %d: drain it first", n.Name, p)
		case !slices.ContainsFunc(e.Set, d.m.Live):
			return fmt.Errorf("partition %d is waiting for %s: bring it back, or run baton recover", p, n.Name)
		default: // the set has too few others, and one more crash would need this node's answer
			return fmt.Errorf("partition %d still counts on the copy on %s: try again once it has been rebuilt elsewhere", p, n.Name)
		}
	}
	if err := d.checkNoneWaits(n); err != nil {
		return err
	}
	voters := slices.DeleteFunc(d.m.Voters(), func(id partmap.NodeID) bool { return id == n.ID })
	up := slices.DeleteFunc(slices.Clone(voters), func(id partmap.NodeID) bool { return d.m.Node(id).Down })
	switch {
	case len(up) <= len(voters)/2:
		return fmt.Errorf("without %s, only %d of %d voters would be up", n.Name, len(up), len(voters))
	case q.DryRun:
	case n.ID == d.Self:
		d.Resign()
		return admin.ErrRetry
	default:
		if ready := !n.Voter || d.spaceChanges(); !ready {
			return admin.ErrRetry
		}
		d.Nodes = slices.DeleteFunc(d.Nodes, func(other *partmap.Node) bool { return other.ID == n.ID })
		d.Remove = n.ID
	}
	return nil
}

// checkNoneWaits keeps a node while a forced recovery may need it. The map does not say who once held a copy, and a
// node that is down or loading cannot.
func (d *draft) checkNoneWaits(n *partmap.Node) error {
	if n.Joining {
		return nil
	}
	all := d.gatherNews()
	for p, e := range d.m.Used() {
		if !d.mayServe(e, cmp.Or(all[record.PartitionID(p)], &noNews).answers) {
			return fmt.Errorf("partition %d is waiting, and %s may have its best copy: bring its nodes back, or run baton recover", p, n.Name)
		}
		if !slices.ContainsFunc(e.Set, func(m partmap.Member) bool { return d.reportOf(m.Node) != nil }) {
			return admin.ErrRetry // a new controller has yet to find out whether they are lost
		}
	}
	return nil
}
