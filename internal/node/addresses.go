package node

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/control/finder"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/peer"
)

const saveRetry = 500 * time.Millisecond

// addresses is what a node keeps in its identity file to find the others. It belongs to the control loop.
type addresses struct {
	directory       *partmap.Map
	edition         uint64 // of the address book
	saving, failing bool
}

// startFinder makes the node answer under its id, and fails if another process does so already.
func (m *member) startFinder(id *identity) error {
	book := &m.endpoint.Book
	book.Learn(id.Claims...)
	book.MarkSaved(book.Edition())
	m.saved = addresses{directory: id.Directory, edition: book.Edition()}
	m.finder = finder.New(finder.Config{
		Endpoint: m.endpoint, Loop: m.control, Home: id.Directory.Node(id.Node).PeerAddr,
		Map: m.view.Load, Seeds: func() []string { return *m.seeds.Load() }, Led: m.led, Fail: m.fail, Log: m.cfg.Log,
	})
	book.Contests, book.Changed = m.contests, func() {
		m.finder.Post()
		m.control.Do(m.saveAddresses)
	}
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

// saveAddresses writes the identity file if the voters or any address have changed.
func (m *member) saveAddresses() {
	if m.member.Load() == nil || m.saved.saving {
		return // MapChanged, or the write under way, calls it again
	}
	view, book, directory := m.view.Load(), &m.endpoint.Book, m.saved.directory
	if self := view.Node(m.Self()); self != nil && self.Boot == m.boot {
		directory = view.Directory(self.ID)
		book.Forget(func(id partmap.NodeID) bool { return id <= view.LastNode && view.Node(id) == nil })
	}
	claims, edition := book.Since(0)
	if edition == m.saved.edition && slices.EqualFunc(directory.Nodes, m.saved.directory.Nodes, func(a, b *partmap.Node) bool {
		return a.PeerAddr == b.PeerAddr && a.Voter == b.Voter
	}) {
		return
	}
	m.saved.saving = true
	id := &identity{Node: m.Self(), Directory: directory, Lease: m.env.Lease, Claims: claims}
	m.host.Go(func() {
		err := m.folder.saveIdentity(id)
		if err != nil {
			m.host.Sleep(saveRetry)
		}
		m.control.Do(func() {
			if m.saved.saving = false; err == nil {
				m.saved = addresses{directory: directory, edition: edition}
				book.MarkSaved(edition)
			} else if !m.saved.failing {
				m.saved.failing = true
				m.cfg.Log.Warn("cannot save the other nodes' addresses, and will keep trying", "error", err)
			}
			m.saveAddresses()
		})
	})
}
