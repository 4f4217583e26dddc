package session

import (
	"os"

	"example.com/baton/internal/host"
	"example.com/baton/internal/loop"
)

// tradeOff picks the other side of a trade-off, to be measured: "goroutines" or "owners".
var tradeOff = os.Getenv("TRADE_OFF")

// connHost gives a loop the poller of one connection.
type connHost struct {
	host.Host
	poller host.Poller
}

func (h connHost) NewPoller() (host.Poller, error) { return h.poller, nil }

// newSession puts a connection on a shared worker, or on a goroutine of its own.
func (srv *Server) newSession(id uint64, c host.Conn) (s *session) {
	if tradeOff != "goroutines" {
		return newSession(srv, srv.workers[id%uint64(len(srv.workers))], id, c)
	}
	h := srv.cfg.Host
	poller := h.(interface {
		NewConnPoller(host.Conn, func() bool) host.Poller
	}).NewConnPoller(c, func() bool { return s.head < len(s.held) })
	l, _ := loop.New(connHost{h, poller})
	s = newSession(srv, &worker{Loop: l}, id, c)
	s.task = l.NewTask(func() {
		if s.run(); s.closed && !s.busy {
			l.Stop()
		}
	})
	s.request.Waker = s.task
	h.Go(l.Run)
	return s
}
