package sweep

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

// A node that runs out of descriptors must stop, so only a few sweeps forward at a time, each with a few connections.
const maxForwarders, maxForwarderConns = 16, 4

// forwarder holds a sweep's connections to other nodes. Its calls block.
type forwarder struct {
	entered bool // the server's forwarders
	nodes   []partmap.NodeID
	conns   []host.Conn
	// failingSince is when the present step was first refused, or 0.
	failingSince host.Instant
}

// forward has a partition's active take the sweep's next step. If the verdict is Go, the step has been
// taken or should be tried again: the other node may be changing roles, or have a later map.
func (w *Sweep) forward(to partmap.NodeID) partition.Verdict {
	f, h := &w.forwarder, w.x.Host
	if f.entered = f.entered || w.service.forwarders.enter(h, maxForwarders, partition.Deadline); !f.entered {
		return partition.Verdict{Outcome: partition.Down}
	}
	if conn := f.connect(w.x.Env, to); conn != nil {
		var request resp.Writer
		request.Strings(slices.Concat([]string{"BATON", "SWEEP", strconv.Itoa(int(w.at))}, w.Request())...)
		reply, err := exchange(conn, request.Buf)
		refused := err == nil && reply[0] == '-' && !bytes.HasPrefix(reply, []byte("-UNKNOWN"))
		w.Touched = w.Touched || w.Spec.Write && !refused
		if err == nil && w.Merge(reply) {
			f.failingSince = 0
			w.next()
			return partition.Verdict{}
		}
		if f.close(); w.Spec.Write && !refused {
			return partition.Verdict{Outcome: partition.Unknown}
		}
	}
	if f.failingSince == 0 {
		f.failingSince = h.Now()
	}
	if h.Now().Sub(f.failingSince) >= partition.ParkTime {
		return partition.Verdict{Outcome: partition.Down}
	}
	h.Sleep(10 * time.Millisecond)
	return partition.Verdict{}
}

func (f *forwarder) connect(env *exec.Env, to partmap.NodeID) host.Conn {
	if i := slices.Index(f.nodes, to); i >= 0 {
		return f.conns[i]
	}
	node := env.Map().Node(to)
	if node == nil || node.Down {
		return nil
	}
	if len(f.conns) == maxForwarderConns {
		_ = f.conns[0].Close()
		f.nodes, f.conns = f.nodes[1:], f.conns[1:]
	}
	conn, err := env.DialAnyWay(node)
	if err != nil {
		return nil
	}
	conn.SetTimeout(partition.Deadline)
	f.nodes, f.conns = append(f.nodes, to), append(f.conns, conn)
	return conn
}

func (f *forwarder) close() {
	for _, conn := range f.conns {
		_ = conn.Close()
	}
	f.nodes, f.conns = nil, nil
}

// end lets another sweep forward.
func (f *forwarder) end(sv *Service) {
	if f.close(); f.entered {
		f.entered = false
		sv.forwarders.leave()
	}
}

// exchange sends a request, and returns its whole reply.
func exchange(conn host.Conn, request []byte) (reply []byte, err error) {
	if _, err := conn.Write(request); err != nil {
		return nil, err
	}
	for checked, missing := 0, 1; missing > 0; {
		if e, rest, ok := resp.CutElement(reply[checked:]); ok {
			checked, missing = len(reply)-len(rest), missing-1+e.Len
			continue
		}
		reply = slices.Grow(reply, 16<<10)
		n, err := conn.Read(reply[len(reply):cap(reply)])
		if reply = reply[:len(reply)+n]; n == 0 && err != nil {
			return nil, err
		}
	}
	return reply, nil
}
