package sweep

import (
	"strconv"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

// ErrUnchecked refuses a FLUSHALL that could miss a database.
const ErrUnchecked = "TRYAGAIN This node cannot check its map with the controller, so nothing was flushed"

// successionPoll is how often a check looks whether the controller that it has asked still is that.
const successionPoll = 20 * time.Millisecond

// currency lets a node learn that its map is at least as new as any that a client has, by asking the controller.
type currency struct {
	doubted atomic.Bool // the last check failed
	// One thread checks at a time, for all that came before it began. checks counts those that have begun.
	checker turnstile
	checks  atomic.Uint64
	spare   atomic.Pointer[controllerConn]
}

type controllerConn struct {
	host.Conn
	node partmap.NodeID
}

// CatchUpWithMap blocks until the node has the map that the controller has now, and reports whether it got there.
func (sv *Service) CatchUpWithMap() (current bool) {
	h, c := sv.env.Host, &sv.currency
	before := c.checks.Load()
	if !c.checker.enter(h, 1, partition.Deadline) {
		return false
	}
	defer c.checker.leave()
	if c.checks.Load() > before {
		return !c.doubted.Load()
	}
	c.checks.Add(1)
	version, ok := sv.controllersVersion()
	for began := h.Now(); ok && sv.tenures.Load().Index < version; h.Sleep(2 * time.Millisecond) {
		ok = h.Now().Sub(began) < partition.ParkTime
	}
	c.doubted.Store(!ok)
	return ok
}

// controllersVersion turns to a new controller as soon as there is one, since a dial of one that is stuck takes seconds to fail.
func (sv *Service) controllersVersion() (version uint64, ok bool) {
	t := sv.tenures.Load()
	controller := t.Node(sv.env.Controller())
	if controller == nil || controller.ID == t.self {
		return 0, controller != nil
	}
	var answer struct {
		version uint64
		ok      bool
	}
	answered := sv.env.Host.NewSignal()
	sv.env.Host.Go(func() {
		answer.version, answer.ok = sv.askController(controller, t.Index)
		answered.Notify()
	})
	for !answered.Wait(successionPoll) {
		if now := sv.env.Controller(); now != 0 && now != controller.ID {
			return sv.controllersVersion()
		}
	}
	return answer.version, answer.ok
}

func (sv *Service) askController(controller *partmap.Node, known uint64) (version uint64, ok bool) {
	if c := sv.currency.spare.Swap(nil); c != nil && c.node != controller.ID {
		_ = c.Close()
	} else if c != nil {
		if version, ok = sv.askVersion(c, known); ok { // else it may only have been closed as idle
			return version, true
		}
	}
	conn, err := sv.env.DialAnyWay(controller)
	if err != nil {
		return 0, false
	}
	conn.SetTimeout(partition.ParkTime / 2)
	return sv.askVersion(&controllerConn{conn, controller.ID}, known)
}

// askVersion takes the connection over.
func (sv *Service) askVersion(c *controllerConn, known uint64) (version uint64, ok bool) {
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
	if err != nil || !sv.currency.spare.CompareAndSwap(nil, c) {
		_ = c.Close()
	}
	return version, err == nil
}
