package node

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/control/finder"
)

const saveRetry = 500 * time.Millisecond

// addresses is what a node keeps in its identity file to find the others. It belongs to the control loop.
type addresses struct {
	identity               // as on disk
	edition         uint64 // of the address book in it
	saving, failing bool

	claim   peer.Claim // the node's own, which the book gets only once it is saved
	claimed func()     // nil unless that is awaited
}

// startFinder makes the node answer under its id, and fails if another process does so already.
func (m *member) startFinder(id *identity) error {
	book := &m.endpoint.Book
	book.Learn(id.Claims...)
	book.MarkSaved(book.Edition())
	m.saved = addresses{identity: *id, edition: book.Edition()}
	m.finder = finder.New(finder.Config{
		Endpoint: m.endpoint, Loop: m.control, Home: id.Directory.Node(id.Node).PeerAddr, Claimed: id.Claimed,
		Map: m.view.Load, Seeds: func() []string { return *m.seeds.Load() }, Save: m.saveClaim, Led: m.led, Fail: m.fail, Log: m.cfg.Log,
	})
	book.Contests, book.Changed = m.contests, func() {
		m.finder.Post()
		m.control.Do(m.saveAddresses)
	}
	m.endpoint.Disowned = m.finder.Disowned
	m.endpoint.Held.Store(true)
	m.answering.Store(m)
	return m.finder.Start()
}

func (m *member) led() bool { return m.member.Load() != nil && m.agent.Controller() != 0 }

// contests reports whether a working cluster takes a claim's node to be up somewhere else.
func (m *member) contests(c peer.Claim) bool {
	n := m.view.Load().Node(c.Node)
	return m.current.Load() && m.led() && n != nil && !n.Down && n.PeerAddr != c.Addr
}

// problem says why this node takes no part in elections, if it should and does not.
func (m *member) problem() string { return cmp.Or(m.finder.Problem(), m.agent.Problem()) }

func (m *member) saveClaim(c peer.Claim, saved func()) {
	m.saved.claim, m.saved.claimed = c, saved
	m.saveAddresses()
}

func sameDirectory(a, b *partmap.Map) bool {
	sameNode := func(a, b *partmap.Node) bool { return a.PeerAddr == b.PeerAddr && a.Voter == b.Voter }
	return a.Settings == b.Settings && a.Level() == b.Level() && a.Part().Mode == b.Part().Mode && slices.EqualFunc(a.Nodes, b.Nodes, sameNode)
}

// saveAddresses writes the identity file if that, the settings, the voters or any address have changed.
func (m *member) saveAddresses() {
	s, view, book := &m.saved, m.view.Load(), &m.endpoint.Book
	if s.saving {
		return // it is called again after that write
	}
	id, claimed := s.identity, s.claimed
	if self := view.Node(id.Node); self != nil && self.Boot == m.boot {
		id.Directory = view.Directory(id.Node)
		book.Forget(func(id partmap.NodeID) bool { return id <= view.LastNode && view.Node(id) == nil })
	}
	claims, edition := book.Since(0)
	if id.Claims = claims; claimed != nil {
		id.Claims, id.Claimed = append(id.Claims, s.claim), s.claim.Serial
	} else if edition == s.edition && sameDirectory(id.Directory, s.Directory) {
		return
	}
	s.saving = true
	m.host.Go(func() {
		err := m.folder.saveIdentity(&id)
		if err != nil {
			m.host.Sleep(saveRetry)
		}
		m.control.Do(func() {
			if err != nil && !s.failing {
				m.cfg.Log.Warn("cannot save the nodes' addresses, and will keep trying", "error", err)
			}
			if s.saving, s.failing = false, err != nil; err == nil {
				s.identity, s.edition = id, edition
				if book.MarkSaved(edition); claimed != nil {
					s.claimed = nil
					claimed()
				}
			}
			m.saveAddresses()
		})
	})
}
