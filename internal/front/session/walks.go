package session

// node-redis takes each next node of a scan from its latest map. So it never asks a node that has lost all its slots, and
// the last node that it does ask may already have passed over them. Its scan must then fail. So a cursor bears the count
// of such departures at which its walk began.

const errDeparted = "ERR a node has lost its slots during the scan, which might miss keys; start again from 0"

// paged is the Sweeper of SCAN.
type paged interface {
	// Cursors returns the request's, and the reply's once the page is done.
	Cursors() (given, next uint64)
	Bears(mark uint64) bool
}

func (s *session) scansByLatestMap() bool { return s.isNodeRedis() }

// mayGivePage is for a sweep that has succeeded. It reports false if its client might never cover what it has passed over.
func (s *session) mayGivePage(w *sweep) bool {
	page, isScan := w.Sweeper.(paged)
	return !isScan || w.only() || w.spec.Name != "scan" || !s.scansByLatestMap() || page.Bears(s.tenures.Load().departures)
}
