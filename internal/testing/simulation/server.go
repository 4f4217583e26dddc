package simulation

import (
	"errors"
	"strings"
	"syscall"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/agent"
	"example.com/baton/internal/control/consensus"
	"example.com/baton/internal/control/finder"
	"example.com/baton/internal/node"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/simhost"
)

// server is a machine, and the node that its service manager keeps running.
type server struct {
	*simhost.Machine
	cluster *cluster
	profile partmap.Profile
	seeds   []string        // in place of all the others, if it is not nil
	images  []simhost.Image // of its disk in the past

	id                partmap.NodeID // kept after its removal, for it may win an election before it finds out
	inService         bool           // it has been started, and not removed
	starts            int
	moves             int    // to a new peer address
	cloned            bool   // so it may find that its place has been taken
	reads, staleReads probes // those that tests make, and those that the audit makes on a deposed active
	// These are of the running process. The node is nil until it has loaded.
	node     *node.Node
	arena    *store.Arena
	err      error // why it is about to exit
	stopping bool
	votes    bool // it has had time to catch up with the Raft log
	// endOutage tells the record that the server runs again. It is nil while it does.
	endOutage func()
	// endRemoval does the same for a removed server that joins again.
	endRemoval func()
	// endAbsence is not nil while a disaster keeps the server away.
	endAbsence func()

	faults   int           // that touch it now
	wellFrom time.Duration // when the last one ended
	// everDamaged says that its disk has lost something, or been replaced by one that may have.
	everDamaged bool
	// diskShortUntil is when its disk last got its room back, or far ahead while it has none.
	diskShortUntil time.Duration
	// wholeSizes has the history files that damage has shortened, and their former sizes.
	wholeSizes map[string]int64
}

func (s *server) String() string { return s.Machine.Name() }

// ail records that a fault touches the server, until end is called.
func (s *server) ail(what string) (end func()) {
	s.faults++
	recorded := s.cluster.record.Fault(what, s.profile.Addr)
	return func() {
		recorded()
		s.faults, s.wellFrom = s.faults-1, s.cluster.world.Now()
	}
}

func (s *server) start() {
	if s.Process() != nil || !s.inService || s.endAbsence != nil {
		return
	}
	c, p := s.cluster, s.Boot()
	c.tracef("*** start %s", s)
	s.starts++
	s.recordStart()
	s.arena = store.NewArena()
	cfg := c.shape.node
	cfg.Profile, cfg.Arena, cfg.ReadLeases = s.profile, s.arena, s.usesLeases()
	cfg.Log = c.logger(s.String(), func(l logLine) { c.heard(s, l) })
	cfg.Observe = func(m *partmap.Map, d *consensus.Delta) { c.observe(s, m, d) }
	cfg.ObserveRecord = c.written.note
	for _, other := range c.servers {
		if other != s && other.inService {
			cfg.Join = append(cfg.Join, other.seedAddr())
		}
	}
	if s.seeds != nil {
		cfg.Join = s.seeds
	}
	p.Go(func() {
		clients, clientsErr := p.Listen(s.profile.Addr)
		peers, peersErr := p.Listen(s.profile.PeerAddr)
		if s.err = errors.Join(clientsErr, peersErr); s.err == nil {
			s.node, s.err = node.Start(c.hostOf(p), cfg, clients, peers)
		}
		if s.err == nil {
			s.endOutage()
			s.endOutage = nil
		}
	})
}

// end kills the process, or cuts the power.
func (s *server) end(powerCut bool) {
	if s.endOutage == nil {
		s.endOutage = s.ail(check.Down)
	}
	if p := s.Process(); powerCut {
		s.PowerCut()
	} else if p != nil {
		p.Kill()
	}
	if s.arena != nil {
		s.arena.Close()
	}
	s.node, s.arena, s.err, s.stopping, s.votes = nil, nil, nil, false, false
}

// restartLater is what a service manager does.
func (s *server) restartLater() {
	starts := s.starts
	s.cluster.world.After(s.cluster.outage(), func() {
		if s.starts == starts {
			s.start()
		}
	})
}

var errStopped = errors.New("stopped")

// failure returns why the process is about to exit, if it is.
func (s *server) failure() error {
	if s.node != nil && s.err == nil {
		select {
		case s.err = <-s.node.Failed():
		default:
		}
	}
	return s.err
}

// supervise ends a process that has failed or stopped. Only a fault may make it fail.
func (s *server) supervise() {
	c, err := s.cluster, s.failure()
	if err == nil {
		return
	}
	c.tracef("*** %s exits: %v", s, err)
	served := s.view() != nil
	s.end(false)
	switch {
	case errors.Is(err, agent.ErrRemoved):
		s.inService = false
	case errors.Is(err, errStopped):
	case errors.Is(err, finder.ErrDuplicate) && (s.cloned || s.moves > 0 && c.badDisk == s): // an old disk may not know its own claim
		c.counts["exits of replaced processes"]++
	case c.badDisk == s && strings.Contains(err.Error(), "move the folder aside"):
		s.Disk().Wipe()
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.ENOSPC) && !served:
		c.counts["exits for disk errors"]++
	default:
		c.violate("node: %s failed for no good reason: %v", s, err)
	}
	s.restartLater()
}

// ask sends the node an operator's request. If the node dies, done is never called.
func (s *server) ask(q admin.Request, done func(any, error)) {
	if n := s.node; n != nil {
		s.Process().Go(func() { done(n.Admin(q)) })
	}
}

// caughtUp reports whether the node's part in the Raft group is as good as before its restart.
func (s *server) caughtUp() bool {
	view := s.view()
	if view == nil {
		return false
	}
	self := view.NodeNamed(s.Name())
	return s.votes || self != nil && self.Boot == self.FirstBoot
}

// view returns the node's map, if it runs and the cluster knows this boot.
func (s *server) view() *partmap.Map {
	if s.node == nil {
		return nil
	}
	return s.node.Map()
}
