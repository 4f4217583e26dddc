package across

// A glimpse is the short way for a small MGET, EXISTS or TOUCH, and for a MULTI or bundle of those and of the commonest
// reads. It has the two steps of any read (reads.go), but sends one message to each node, where those send one to each
// partition. And it waits for no key. If it meets a loan, a key that is due, a large value or a new map, it has changed
// nothing, and the read goes the general way.
//
//  1. Each other node reads its keys and watches them. Then the home's node does, last, so that its keys have no time to change.
//  2. Each node says whether they are all unchanged, once their values are saved and known not to be stale.
//
// This file is the home's part, and sighting.go each node's.

import (
	"bytes"
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

const (
	// maxGlimpsed is how many keys a worker reads in about a millisecond.
	maxGlimpsed = 1024
	// A read takes up to maxGlimpses, but no more after one in which manyChanged slots have. The next would hardly do better.
	maxGlimpses, manyChanged = 4, 4
)

var execSpec, _ = command.Lookup([][]byte{[]byte("exec")})

// glimpser takes a transaction's glimpses.
type glimpser struct {
	*transaction
	by     *partmap.Map
	parts  []part
	pieces []pieces // of each step
	taken  int
}

// part is what one node reads. Its share's partition is one by which the node is found.
type part struct {
	share
	node partmap.NodeID
}

// pieces is a step, divided among some sites.
type pieces struct {
	command.Pieces
	parts []int // that have them, if the sites are nodes
}

func piecesOf[Site comparable](st exec.Step, siteOf func(key []byte) Site) pieces {
	if st.Spec.Stride() == 0 {
		return pieces{Pieces: command.Pieces{Commands: [][][]byte{st.Args}}}
	}
	return pieces{Pieces: command.Split(st.Spec, st.Args, siteOf)}
}

func (p *pieces) join(w *resp.Writer, replies [][]byte) {
	if len(replies) == 1 {
		w.Raw(replies[0])
	} else {
		p.Join(w, replies)
	}
}

// glimpse is one try.
type glimpse struct {
	record.Attempt
	views   []view // one for each part
	awaited int    // answers
	changed int    // slots
	failed  bool
	ended   bool
}

// view is what one node has seen in a glimpse.
type view struct {
	partition record.PartitionID
	watches   bool // until it is sent a recheck
	replies   []byte
}

// mayGlimpse reports whether the transaction is such a read.
func (t *transaction) mayGlimpse() bool {
	j, m := &t.req.Job, t.Env.Map()
	if t.Env.GeneralWay || !t.reads() || j.Failure != "" || m.Level() < format.Level5 {
		return false
	}
	return areGlimpsed(j.Steps) && m.Entries[t.copy.ID()].Active.Node == t.Env.Self()
}

// areGlimpsed reports whether some steps are few enough, and show only values. A reply that depends on the time would
// be of another moment than the others.
func areGlimpsed(steps []exec.Step) bool {
	keys := 0
	for _, st := range steps {
		if st.Spec.Write || st.BadKeys != "" || st.Spec.Stride() == 0 && !st.Spec.Glances() {
			return false
		}
		own := glimpsedKeys(st)
		if keys += len(own); keys > maxGlimpsed || slices.ContainsFunc(own, func(key []byte) bool { return len(key) > store.MaxKeyBytes }) {
			return false
		}
	}
	return keys > 0
}

func glimpsedKeys(st exec.Step) [][]byte {
	if st.Spec.Glances() {
		return st.Args[1:2]
	}
	return st.Args[1:]
}

func (t *transaction) startGlimpses() (done bool) {
	g := &glimpser{transaction: t, by: t.Env.Map(), pieces: make([]pieces, len(t.req.Job.Steps))}
	for i, st := range t.req.Job.Steps {
		p := &g.pieces[i]
		*p = piecesOf(st, g.nodeOf)
		for _, args := range p.Commands {
			p.parts = append(p.parts, g.addPiece(exec.Step{Spec: st.Spec, Args: args}))
		}
	}
	return g.begin()
}

// addPiece returns the part that it has gone to.
func (g *glimpser) addPiece(st exec.Step) int {
	node := g.nodeOf(st.Args[1])
	i := slices.IndexFunc(g.parts, func(p part) bool { return p.node == node })
	if i < 0 {
		i, g.parts = len(g.parts), append(g.parts, part{share{partition: g.partitionOf(st.Args[1])}, node})
	}
	p := &g.parts[i]
	p.keys, p.tried = append(p.keys, glimpsedKeys(st)...), append(p.tried, st)
	return i
}

func (g *glimpser) nodeOf(key []byte) partmap.NodeID {
	return g.by.Entries[g.partitionOf(key)].Active.Node
}

func (g *glimpser) partitionOf(key []byte) record.PartitionID {
	return g.by.PartitionOf(resp.Slot(key))
}

func (g *glimpser) begin() (done bool) {
	a := &glimpse{Attempt: record.Attempt{Home: g.copy.ID(), ID: g.Host.Random()}, views: make([]view, len(g.parts))}
	g.taken++
	g.look(a, false)
	return g.await(a, func() bool {
		g.look(a, true)
		return g.await(a, func() bool {
			g.recheck(a)
			return g.await(a, func() bool { return g.conclude(a) })
		})
	})
}

// look asks the home's node, or all the others.
func (g *glimpser) look(a *glimpse, atHome bool) {
	for i := range g.parts {
		at, v, o, task := &g.parts[i], &a.views[i], g.office, g.Task
		if (at.node == g.Env.Self()) != atHome {
			continue
		}
		p := petition{attempt: a.Attempt, proto: g.req.Proto, claim: at.claim}
		v.partition = at.partition
		a.awaited++
		g.callAsUser(&at.share, p.encode(sight), func(status once.Status, answer []byte) {
			if given := a.take(status, answer); given.ruling == lent {
				v.replies, v.watches = bytes.Clone(given.text), true
			}
			if a.ended {
				o.release(a)
			} else if a.awaited == 0 || a.failed {
				task.Post()
			}
		})
	}
}

func (g *glimpser) recheck(a *glimpse) {
	task, message := g.Task, encodeRecheck(a.Attempt, true)
	for i := range a.views {
		a.views[i].watches = false
		a.awaited++
		g.office.call(a.views[i].partition, message, func(status once.Status, answer []byte) {
			if a.take(status, answer); !a.ended && (a.awaited == 0 || a.failed) {
				task.Post()
			}
		})
	}
}

// take counts an answer. The grant is good only as long as that is.
func (a *glimpse) take(status once.Status, answer []byte) (given grant) {
	if a.awaited--; status != once.Done || !given.decode(answer) {
		given = grant{}
	}
	if given.ruling == changed {
		a.changed += given.bytes
	} else if given.ruling != lent {
		a.failed = true
	}
	return given
}

// release ends the watches of a glimpse that has been given up.
func (o *Office) release(a *glimpse) {
	for i := range a.views {
		if v := &a.views[i]; v.watches {
			v.watches = false
			o.call(v.partition, encodeRecheck(a.Attempt, false), func(once.Status, []byte) {})
		}
	}
}

// await takes the next step once all have answered. A node stands for many partitions, and a message follows only one of
// them. So any new map ends the wait.
func (g *glimpser) await(a *glimpse, next step) (done bool) {
	g.then(func() bool {
		delete(g.office.resting, g.Task)
		switch {
		case a.failed || g.Env.Map() != g.by || !g.borrowed.Try(a.chargedBytes()):
		case a.awaited == 0:
			return next()
		case g.waits(host.Never) && g.req.Wanted():
			g.office.resting[g.Task] = g.office.nextTag()
			return false
		}
		a.ended = true
		g.office.release(a)
		return g.giveUp()
	})
	return true
}

func (a *glimpse) chargedBytes() (bytes int) {
	for i := range a.views {
		bytes += len(a.views[i].replies)
	}
	if bytes <= exec.SmallBytes {
		return 0
	}
	return 2 * bytes
}

func (g *glimpser) giveUp() (done bool) {
	g.borrowed.Release()
	g.then(g.transaction.begin)
	return true
}

func (g *glimpser) conclude(a *glimpse) (done bool) {
	switch {
	case a.changed == 0:
	case a.changed < manyChanged && g.taken < maxGlimpses:
		return g.begin()
	default:
		g.holds = a.changed >= manyChanged
		return g.giveUp()
	}
	j, tally := &g.req.Job, g.Worker.Tally()
	if j.Exec {
		g.Out.Array(len(j.Steps))
		tally.CalledShort(execSpec)
	}
	var replies [][]byte
	for i := range g.pieces {
		replies = replies[:0]
		for _, at := range g.pieces[i].parts {
			reply, rest, _ := resp.CutReply(a.views[at].replies)
			replies, a.views[at].replies = append(replies, reply), rest
		}
		g.pieces[i].join(&g.Out, replies)
		tally.CalledShort(j.Steps[i].Spec)
	}
	g.office.Committed.Add(1)
	return g.answer(once.Done, g.Out.Buf)
}
