package session

import (
	"example.com/baton/internal/command"
	"example.com/baton/internal/loop"
	"example.com/baton/internal/partition"
	"example.com/baton/internal/rank"
	"example.com/baton/internal/resp"
)

// The other side of a trade-off, here to be measured: partition p's plain commands run only on
// worker p mod workers. A session parses all that it can, and makes a parcel for each owner. It
// runs its own worker's at once. The others leave together at the end of the round, come back
// together, and the replies are put in order. Nothing is allocated, and arguments are not copied.

type errand struct {
	spec       *command.Spec
	from, to   int // in errands.args
	slot       int
	parcel     *parcel
	copy       *partition.Copy
	start, end int // in the parcel's output; end is 0 if it did not run
	gate       partition.Gate
}

type parcel struct {
	session *session
	errands []int
	out     resp.Writer
	call    command.Call
}

type errands struct {
	list    []errand
	args    [][]byte
	parcels []parcel // by owner
	away    int
	merged  int
}

// mailbox is a worker's parcels, coming and going.
type mailbox struct {
	send, receive *loop.Task
	outgoing      [][]*parcel // by worker
	spare         []*parcel

	mu       rank.Mutex[rank.Leaf]
	incoming []*parcel
}

func (w *worker) openMailbox(srv *Server) {
	m := &w.mailbox
	m.outgoing = make([][]*parcel, len(srv.cfg.Workers))
	send := func() {
		for i, parcels := range m.outgoing {
			if len(parcels) > 0 {
				to := &srv.workers[i].mailbox
				to.mu.Lock()
				to.incoming = append(to.incoming, parcels...)
				to.mu.Unlock()
				to.receive.Post()
				m.outgoing[i] = parcels[:0]
			}
		}
	}
	m.send = w.NewTask(send)
	m.receive = w.NewTask(func() {
		m.mu.Lock()
		m.spare, m.incoming = m.incoming, m.spare[:0]
		m.mu.Unlock()
		for _, p := range m.spare {
			if s := p.session; s.worker != w {
				p.run(w)
				home := s.client.ID % uint64(len(srv.workers))
				m.outgoing[home] = append(m.outgoing[home], p)
			}
		}
		send()
		for _, p := range m.spare {
			if s := p.session; s.worker == w {
				if s.errands.away--; s.errands.away == 0 {
					if s.busy = false; s.closed {
						s.cleanUp()
					}
					s.run()
				}
			}
		}
	})
}

// run stops at the first command that cannot simply run, and leaves the rest to the session.
func (p *parcel) run(w *worker) {
	s, t := p.session, &w.txn
	for _, i := range p.errands {
		e := &s.errands.list[i]
		if e.copy.Begin(t, e.slot, e.spec.Write, &s.request).Outcome != partition.Go {
			return
		}
		p.call.Tx, p.call.Args, e.start = t.Tx, s.errands.args[e.from:e.to], len(p.out.Buf)
		if t.Full != partition.NoLimit || e.spec.Heavy != nil && e.spec.Heavy(&p.call) {
			t.Abort(false)
			return
		}
		if e.spec.Run(&p.call); t.Commit(false, &e.gate) != nil {
			return
		}
		e.end = len(p.out.Buf)
	}
}

// handOver deals with the plain commands at the start of the input. It reports whether it is done with them.
func (s *session) handOver() (done bool) {
	if tradeOff != "owners" {
		return true
	}
	es := &s.errands
	if len(es.list) == 0 && !s.admitted && !s.multi.open && s.refused == nil && s.reader == nil && s.client.Rights != 0 && s.hasRoom() {
		s.pack()
	}
	for ; !s.busy && es.merged < len(es.list); es.merged++ {
		e := &es.list[es.merged]
		if start := len(s.out.Buf); e.end > 0 {
			s.out.Raw(e.parcel.out.Buf[e.start:e.end])
			s.hold(&e.gate, start, e.spec.Write)
		} else if s.admitted = true; !s.execute(&job{steps: []step{{spec: e.spec, args: es.args[e.from:e.to]}}, slot: e.slot}) {
			return false
		}
		s.admitted, s.parkedAt, s.slow = false, 0, false
	}
	if s.busy {
		return false
	}
	es.list, es.args, es.merged = es.list[:0], es.args[:0], 0
	return true
}

func (s *session) pack() {
	es, k := &s.errands, s.Keeper()
	if es.parcels == nil {
		es.parcels = make([]parcel, len(s.workers))
	}
	for i := range es.parcels {
		p := &es.parcels[i]
		p.session, p.errands, p.out.Buf, p.out.Proto = s, p.errands[:0], p.out.Buf[:0], s.out.Proto
		p.call = command.Call{Out: &p.out, Client: s.client, Server: s.Server}
	}
	for s.parser.Limits = resp.Default; k != nil && len(es.list) < turnCommands; {
		args, size, err := s.parser.Parse(s.socket.Input())
		if err != nil || len(args) == 0 {
			break
		}
		spec, _ := command.Lookup(args)
		if spec == nil || spec.Scope != command.Keyed || s.client.Admit(spec) != "" {
			break
		}
		slot, why := spec.Slot(args)
		if why != "" || slot < 0 {
			break
		}
		p := &es.parcels[int(k.Env.Settings.PartitionOf(slot))%len(es.parcels)]
		p.errands = append(p.errands, len(es.list))
		es.list = append(es.list, errand{spec: spec, from: len(es.args), to: len(es.args) + len(args), slot: slot, parcel: p, copy: k.Copies[k.Env.Settings.PartitionOf(slot)]})
		es.args = append(es.args, args...)
		s.socket.Take(size)
	}
	for i := range es.parcels {
		switch p, m := &es.parcels[i], &s.worker.mailbox; {
		case len(p.errands) == 0:
		case s.workers[i] == s.worker:
			p.run(s.worker)
		default:
			m.outgoing[i] = append(m.outgoing[i], p)
			m.send.Post()
			s.busy = true
			es.away++
		}
	}
}
