package session

import (
	"strconv"
	"sync/atomic"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

const errUnchecked = "TRYAGAIN This node cannot check its map with the controller, so nothing was flushed"

// currency lets a node learn that its map is at least as new as any that a client has, by asking the controller.
type currency struct {
	doubted atomic.Bool // the last check failed
	// One thread checks at a time, for all that came before it began. checks counts those that have begun.
	checker turnstile
	checks  atomic.Uint64
	spare   *controllerConn
}

type controllerConn struct {
	host.Conn
	node partmap.NodeID
}

// catchUpWithMap blocks until the node has the map that the controller has now, and reports whether it got there.
func (srv *Server) catchUpWithMap() (current bool) {
	h, c := srv.cfg.Host, &srv.currency
	before := c.checks.Load()
	if !c.checker.enter(h, 1, partition.Deadline) {
		return false
	}
	defer c.checker.leave()
	if c.checks.Load() > before {
		return !c.doubted.Load()
	}
	c.checks.Add(1)
	version, ok := srv.controllersVersion()
	for began := h.Now(); ok && srv.tenures.Load().Index < version; h.Sleep(2 * time.Millisecond) {
		ok = h.Now().Sub(began) < partition.ParkTime
	}
	c.doubted.Store(!ok)
	return ok
}

// checkMapFirst has a link's FLUSHALL wait for that. Its gateway goes on to the databases that the nodes have told it of.
func (tr *track) checkMapFirst(args [][]byte) (done bool) {
	current := false
	args = ownArgs(args)
	tr.offload(tr.host.Go, func(*resp.Writer) func() {
		current = tr.catchUpWithMap()
		return nil
	})
	tr.continueWith(func() bool {
		if tr.op.mapChecked = true; current {
			return tr.perform(args)
		}
		tr.refuseTag(errUnchecked)
		return true
	})
	return true
}

func (srv *Server) controllersVersion() (version uint64, ok bool) {
	t := srv.tenures.Load()
	controller := t.Node(srv.Controller())
	if controller == nil || controller.ID == t.self {
		return 0, controller != nil
	}
	c := srv.currency.spare
	if srv.currency.spare = nil; c != nil && c.node != controller.ID {
		_ = c.Close()
	} else if c != nil {
		if version, ok = srv.askVersion(c, t.Index); ok { // else it may only have been closed as idle
			return version, true
		}
	}
	conn, err := srv.DialPeer(controller)
	if err != nil {
		return 0, false
	}
	conn.SetTimeout(partition.ParkTime / 2)
	return srv.askVersion(&controllerConn{conn, controller.ID}, t.Index)
}

// askVersion takes the connection over.
func (srv *Server) askVersion(c *controllerConn, known uint64) (version uint64, ok bool) {
	var request resp.Writer
	request.Strings("CLUSTER", "ACTIVES", strconv.FormatUint(known, 10))
	reply, err := exchange(c, request.Buf)
	if err == nil {
		var e resp.Element
		for range 3 { // the fields' header, and the first one's name and value
			e, reply, _ = resp.CutElement(reply)
		}
		version, err = strconv.ParseUint(string(e.Text), 10, 64)
	}
	if err != nil {
		_ = c.Close()
	} else {
		srv.currency.spare = c
	}
	return version, err == nil
}
