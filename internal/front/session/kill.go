package session

import (
	"slices"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/conn"
)

// Kill closes a connection once it has been given the replies that it is owed. Its requests that have not begun are dropped.
func (srv *Server) Kill(c *command.Client) {
	if s := srv.roster.Find(c.ID); s != nil {
		s.worker.Do(func() {
			s.Advance(conn.Closing)
			s.killed = true
			s.unblock()
			s.link.DropWaiting()
			s.Run()
		})
	}
}

// CheckPeers kills the connections of peers that are no longer trusted.
func (srv *Server) CheckPeers() {
	for _, s := range srv.roster.All() {
		if s.peerCheck != nil && s.peerCheck() != nil {
			srv.Kill(s.Client)
		}
	}
}

// StartLeaving has publishers sent to other nodes, as those who write keys are once the partitions have moved.
func (srv *Server) StartLeaving() { srv.leaving.Store(true) }

// Dismiss kills the clients' connections, takes no new ones, and waits for the replies that are owed.
// Peers' stay, since the node's own messages pass through one. Gateways' go last, since a partition that no other
// node could take is out from then on.
func (srv *Server) Dismiss(patience time.Duration) {
	srv.roster.Shut()
	var gateways, others []*command.Client
	for _, s := range srv.roster.All() {
		switch {
		case s.peerCheck != nil:
		case s.Client.Labels().Name == "gateway":
			gateways = append(gateways, s.Client)
		default:
			others = append(others, s.Client)
		}
	}
	srv.killAndWait(others, patience)
	srv.killAndWait(gateways, patience/10) // they send again what is left unanswered
}

func (srv *Server) killAndWait(clients []*command.Client, patience time.Duration) {
	for _, c := range clients {
		srv.Kill(c)
	}
	left := func() int {
		clients = slices.DeleteFunc(clients, func(c *command.Client) bool { return srv.roster.Find(c.ID) == nil })
		return len(clients)
	}
	for h, began := srv.cfg.Host, srv.cfg.Host.Now(); left() > 0 && h.Now().Sub(began) < patience; {
		h.Sleep(time.Millisecond)
	}
}
