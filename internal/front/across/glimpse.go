package across

// A glimpse is the short way for a small MGET, EXISTS or TOUCH. It has the two steps of any read (reads.go), but sends one
// message to each node, where those send one to each partition. And it waits for no key. If it meets a loan, a key that is
// due, a large value or a new map, it has changed nothing, and the read goes the general way.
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
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

const (
	// maxGlimpsed is how many keys a worker reads in about a millisecond.
	maxGlimpsed = 1024
	// A read takes up to maxGlimpses, but no more after one in which manyChanged slots have. The next would hardly do better.
	maxGlimpses, manyChanged = 4, 4
)

// glimpser takes a transaction's glimpses.
type glimpser struct {
	*transaction
	by     *partmap.Map
	pieces command.Pieces // one for each node
	taken  int
}

// glimpse is one try.
type glimpse struct {
	record.Attempt
	views   []view // one for each piece
	awaited int    // answers
	changed int    // slots
	failed  bool
	ended   bool
}

// view is one node's part in a glimpse.
type view struct {
	share   // only its partition, by which the node is found
	isHomes bool
	watches bool // until it is sent a recheck
	reply   []byte
}

// mayGlimpse reports whether the transaction is such a read.
func (t *transaction) mayGlimpse() bool {
	j, m := &t.req.Job, t.Env.Map()
	if t.Env.GeneralWay || !t.reads() || j.Failure != "" || j.Exec || len(j.Steps) != 1 || m.Level() < format.Level5 {
		return false
	}
	st, tooLong := j.Steps[0], func(key []byte) bool { return len(key) > store.MaxKeyBytes }
	return isGlimpsed(st) && st.BadKeys == "" && !slices.ContainsFunc(st.Args, tooLong) && m.Entries[t.copy.ID()].Active.Node == t.Env.Self()
}

func isGlimpsed(st exec.Step) bool {
	return !st.Spec.Write && st.Spec.Stride() == 1 && len(st.Args)-1 <= maxGlimpsed
}

func (t *transaction) startGlimpses() (done bool) {
	g, st := &glimpser{transaction: t, by: t.Env.Map()}, t.req.Job.Steps[0]
	g.pieces = command.Split(st.Spec, st.Args, func(key []byte) partmap.NodeID { return g.by.Entries[g.partitionOf(key)].Active.Node })
	return g.begin()
}

func (g *glimpser) partitionOf(key []byte) record.PartitionID {
	return g.by.PartitionOf(resp.Slot(key))
}

func (g *glimpser) begin() (done bool) {
	a := &glimpse{Attempt: record.Attempt{Home: g.copy.ID(), ID: g.Host.Random()}, views: make([]view, len(g.pieces.Commands))}
	g.taken++
	for i, args := range g.pieces.Commands {
		v := &a.views[i]
		v.partition = g.partitionOf(args[1])
		v.isHomes = g.by.Entries[v.partition].Active.Node == g.Env.Self()
	}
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
	for i, args := range g.pieces.Commands {
		v, o, task := &a.views[i], g.office, g.Task
		if v.isHomes != atHome {
			continue
		}
		p := petition{attempt: a.Attempt, proto: g.req.Proto, claim: claim{class: admit.Read, keys: args[1:], tried: []exec.Step{{Args: args[:2]}}}}
		a.awaited++
		g.callAsUser(&v.share, p.encode(sight), func(status once.Status, answer []byte) {
			if given := a.take(status, answer); given.ruling == lent {
				v.reply, v.watches = bytes.Clone(given.text), true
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
		bytes += len(a.views[i].reply)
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
	replies := make([][]byte, len(a.views))
	for i := range a.views {
		replies[i] = a.views[i].reply
	}
	g.pieces.Join(&g.Out, replies)
	g.Worker.Tally().CalledShort(g.req.Job.Steps[0].Spec)
	g.office.Committed.Add(1)
	return g.answer(once.Done, g.Out.Buf)
}
