// Package replication carries the conversations between actives and their other copies. All
// the partitions that one node leads on another share one link, so one write and one
// acknowledgement serve a whole batch. Copies that are far behind are filled on the side.
package replication

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/peer"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/keeper"
)

// frameBytes is how much a link gathers before it waits for the socket.
const frameBytes = 512 << 10

// Config is what replication needs of a node.
type Config struct {
	Endpoint *peer.Endpoint
	Workers  []*loop.Loop
	Copies   *partition.Table
	Map      func() *partmap.Map
	Keeper   *keeper.Keeper
	Log      *slog.Logger
}

// Links is a node's replication. It is safe for concurrent use.
type Links struct {
	Config
	host    host.Host
	turns   [2]atomic.Uint32 // spreads links over the workers
	stopped atomic.Bool

	sending, taking pacer

	mu        rank.Mutex[rank.Connections]
	senders   map[partmap.NodeID]*sender
	receivers map[partmap.NodeID]*receiver
	fillers   map[partmap.NodeID]*filler
}

// New returns a node's replication, with no links yet.
func New(cfg Config) *Links {
	return &Links{
		Config: cfg, host: cfg.Endpoint.Host,
		senders: map[partmap.NodeID]*sender{}, receivers: map[partmap.NodeID]*receiver{}, fillers: map[partmap.NodeID]*filler{},
	}
}

// Stop ends the fills. Links end with their workers.
func (ls *Links) Stop() { ls.stopped.Store(true) }

// nextWorker deals out half of the workers to the links that send, and half to those that receive.
// With two, an active's followers are then served by one core, which finds the copy in its cache.
func (ls *Links) nextWorker(half int) *loop.Loop {
	return ls.Workers[(2*int(ls.turns[half].Add(1))+half)%len(ls.Workers)]
}

// each hands a frame's messages to their copies, a group at a time.
func (ls *Links) each(payload []byte, handle func(*partition.Copy, partition.Message)) (err error) {
	var messages [partition.GroupSize]partition.Message
	var visits [partition.GroupSize]partition.Visit
	for len(payload) > 0 {
		n := 0
		for ; n < len(messages) && len(payload) > 0; n++ {
			m := &messages[n]
			if payload, err = m.Cut(payload); err != nil {
				return err
			}
			if int(m.Partition) >= ls.Copies.Partitions() {
				return fmt.Errorf("there is no partition %d", m.Partition)
			}
			visits[n] = partition.Visit{Copy: ls.Copies.Get(m.Partition), Bytes: len(m.Body)}
			visits[n].Copy.Prefetch()
		}
		partition.Prepare(visits[:n])
		for i := range n {
			handle(visits[i].Copy, messages[i])
		}
	}
	return nil
}

// sender is the link to a node that follows this one.
type sender struct {
	*Links
	link   peer.Outbound
	ready  *partition.Ready[*partition.Follower]
	queue  []*partition.Follower
	wanted bool
	gathering
}

// Outlet returns the list through which the link to a node pulls.
func (ls *Links) Outlet(id partmap.NodeID) *partition.Ready[*partition.Follower] {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.senders[id] == nil {
		s, worker := &sender{Links: ls, wanted: true}, ls.nextWorker(0)
		s.link = peer.Outbound{Endpoint: ls.Endpoint, Loop: worker, Task: worker.NewTask(s.run), To: id, Purpose: peer.Replication}
		s.ready, ls.senders[id] = partition.NewReady[*partition.Follower](s.link.Task), s
	}
	return ls.senders[id].ready
}

// Retain closes the links to all but these nodes. Call it after each change of map.
func (ls *Links) Retain(wanted func(partmap.NodeID) bool) {
	ls.mu.Lock()
	senders := maps.Clone(ls.senders)
	ls.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(senders)) {
		s, keep := senders[id], wanted(id)
		s.link.Loop.Do(func() {
			s.wanted = keep
			s.run()
		})
	}
}

func (ls *Links) sender(id partmap.NodeID) *sender {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.senders[id]
}

// Reset dials a node afresh, since after a cut TCP may take minutes to try again.
func (ls *Links) Reset(id partmap.NodeID) {
	if s := ls.sender(id); s != nil {
		s.link.Loop.Do(func() {
			s.disconnect()
			s.link.Hurry()
			s.run()
		})
	}
}

func (s *sender) run() {
	now, node := s.host.Now(), s.Map().Node(s.link.To)
	if !s.wanted || node == nil {
		s.disconnect()
		s.queue = s.ready.Take(s.queue)
		return
	}
	err := s.link.Receive(func(payload []byte) error {
		s.waitUntil = 0
		return s.each(payload, func(c *partition.Copy, m partition.Message) { c.FromFollower(s.link.Remote.Member, &m, now) })
	})
	if err == nil && s.link.Connected() {
		err = s.send(now)
	}
	if err != nil {
		s.Log.Debug("replication link broke", "to", node.Name, "error", err)
		s.disconnect()
	}
	s.link.Connect(node.PeerAddr, now)
}

func (s *sender) send(now host.Instant) error {
	if now < s.waitUntil {
		s.link.Task.RunBy(s.waitUntil)
		return s.link.Flush()
	}
	if s.queue = s.ready.Take(s.queue); s.link.Queued() < frameBytes {
		s.link.Frame(func(out []byte) []byte {
			n, start := 0, len(out)
			for ; n < len(s.queue) && len(out) < start+frameBytes; n++ {
				if n%partition.GroupSize == 0 {
					partition.PrepareToPull(s.queue[n:min(n+partition.GroupSize, len(s.queue))])
				}
				out = s.queue[n].Pull(out, now)
			}
			if len(out)-start > n*partition.MessageHeaderBytes {
				s.sentRecords(len(out)-start, now)
			}
			s.queue = slices.Delete(s.queue, 0, n)
			return out
		})
	}
	err := s.link.Flush()
	if len(s.queue) > 0 && s.link.Queued() < frameBytes {
		s.link.Task.Post()
	}
	return err
}

func (s *sender) disconnect() {
	if !s.link.Connected() {
		return
	}
	s.link.Close()
	s.waitUntil = 0
	for _, c := range s.Copies.All() {
		c.Unlink(s.link.To)
	}
}

// receiver is a link from a node that this one follows.
type receiver struct {
	*Links
	link   peer.Link
	worker *loop.Loop
	task   *loop.Task
	inlet  partition.Inlet
	queue  []*partition.Intake
	serial uint64
}

// Accept takes a link that an active has dialled, in place of any that it dialled before.
// A later one has a higher serial.
func (ls *Links) Accept(c *peer.Conn, serial uint64) {
	r := &receiver{Links: ls, serial: serial}
	ls.mu.Lock()
	old := ls.receivers[c.Remote.Member.Node]
	if old != nil && old.serial > serial {
		ls.mu.Unlock()
		_ = c.Close()
		return
	}
	// Keeping the worker means that the old link is closed before the new one is read.
	if r.worker = ls.nextWorker(1); old != nil {
		r.worker = old.worker
	}
	r.task = r.worker.NewTask(r.run)
	r.inlet = partition.Inlet{Ready: partition.NewReady[*partition.Intake](r.task), From: c.Remote.Member, Lane: ls.Keeper.Journal.Lane(r.worker)}
	ls.receivers[c.Remote.Member.Node] = r
	ls.mu.Unlock()
	r.worker.Do(func() {
		if old != nil {
			old.close()
		}
		ls.mu.Lock()
		current := ls.receivers[c.Remote.Member.Node] == r
		ls.mu.Unlock()
		if !current {
			_ = c.Close()
		} else if err := r.link.Attach(r.task, c); err != nil {
			ls.Log.Warn("cannot take a replication link", "from", c.Remote.Name, "error", err)
		}
	})
}

func (r *receiver) run() {
	if !r.link.Connected() {
		return
	}
	var err error
	if r.Keeper.Journal.Congested() {
		r.task.RunBy(r.host.Now().Add(time.Millisecond)) // TCP passes the pressure on to the active
	} else {
		err = r.link.Receive(r.receive)
	}
	r.queue = r.inlet.Take(r.queue[:0])
	r.link.Frame(func(out []byte) []byte {
		for _, f := range r.queue {
			out = f.Pull(out)
		}
		return out
	})
	if err != nil || r.link.Flush() != nil {
		r.close()
	}
}

func (r *receiver) receive(payload []byte) error {
	now := r.host.Now() // after the frame came, since Open asks for a lease
	return r.each(payload, func(c *partition.Copy, m partition.Message) {
		if f := c.FromActive(&r.inlet, &m, now); f != nil {
			r.fill(job{intake: f, kind: m.Kind})
		}
	})
}

func (r *receiver) close() {
	if !r.link.Connected() {
		return
	}
	r.link.Close()
	now := r.host.Now()
	for _, c := range r.Copies.All() {
		c.Unfollow(&r.inlet, now)
	}
}
