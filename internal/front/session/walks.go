package session

import (
	"example.com/baton/internal/platform/host"
)

// node-redis takes each next node of a scan from its latest map. So it never asks a node that has lost all its slots, and
// the last node that it does ask may already have passed over them. Its scan must then fail. A cursor has no room for the
// moment at which its walk began, but that client keeps one connection to each node, so the session remembers it.

const errDeparted = "ERR a node has lost its slots during the scan, which might miss keys; start again from 0"

// walks has, for each cursor that was given to such a client, when its walk over this node began.
type walks map[uint64]host.Instant

// paged is the Sweeper of SCAN.
type paged interface {
	// Cursors returns the request's, and the reply's once the page is done.
	Cursors() (given, next uint64)
}

func (s *session) scansByLatestMap() bool { return s.isNodeRedis() }

// mayGivePage is for a sweep that has succeeded. It reports false if its client might never cover what it has passed over.
func (s *session) mayGivePage(w *sweep) bool {
	const maxWalks = 64
	page, isScan := w.Sweeper.(paged)
	if !isScan || w.only() || !s.scansByLatestMap() {
		return true
	}
	given, next := page.Cursors()
	began, known := s.walks[given]
	if delete(s.walks, given); given == 0 {
		began = w.began
	} else if !known {
		began = w.since
	}
	if at := s.tenures.Load().departedAt; at != 0 && at >= began {
		return false
	}
	if s.walks == nil || len(s.walks) == maxWalks {
		s.walks = walks{}
	}
	if other, shared := s.walks[next]; next != 0 && (!shared || began < other) {
		s.walks[next] = began
	}
	return true
}
