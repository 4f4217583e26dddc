package check

import (
	"iter"
	"slices"
	"strings"
)

// A gateway may run a bare command across slots, and the plain commands that are pipelined behind it, as one transaction:
// a bundle. Each call must still give its own reply in its own turn, but streams show their changes together. A client
// cannot tell which were bundled, so the checker only notes which may have been: a run. It allows those calls no more
// than to share a step of a stream with their neighbours in the run.

// run is a connection's latest.
type run struct {
	name    int   // never 0
	got     int64 // when its last call was answered
	members []member
}

type member struct {
	serial     int
	partitions []int
}

// noteRun is given each call of a connection in turn.
func (k *checker) noteRun(c *call) {
	if !c.Relayed {
		return
	}
	r := k.gateways.runs[c.conn]
	if r != nil && (r.got < c.sent || !mayBeBundled(c)) {
		r = nil
	}
	if r == nil && !c.Unbundled && spansSlots(c) && hasSeveralGroups(c) {
		r = &run{name: c.Serial + 1}
	}
	k.gateways.runs[c.conn] = r
	if r != nil {
		c.Run, r.got = r.name, c.got
		r.members = append(r.members, member{serial: c.Serial})
		if hasWrite(c) {
			k.gateways.writingRuns[r.name] = true
		}
	}
}

// noteMember is given the partitions of the call that noteRun was last given.
func (k *checker) noteMember(c *call, partitions []int) {
	if c.Run != 0 {
		members := k.gateways.runs[c.conn].members
		members[len(members)-1].partitions = partitions
	}
}

func mayBeBundled(c *call) bool {
	name := c.args()[0]
	_, _, known := shape(c)
	return spansSlots(c) || known && len(c.Commands) == 1 && name != "WATCH" && !strings.HasPrefix(name, "EVAL") && blocksFor(c) == 0
}

// isShared reports whether several calls are in a run. It accepts nil.
func (r *run) isShared() bool { return r != nil && len(r.members) > 1 }

// partitionsWith returns those of all calls that may be in one bundle with a member. Streams have named the transactions of
// some members, and a bundle ends before one that has another name. It accepts nil.
func (r *run) partitionsWith(serial int, id string, names map[int]*Part) (all []int) {
	if r == nil {
		return nil
	}
	at := slices.IndexFunc(r.members, func(m member) bool { return m.serial == serial })
	for _, way := range []int{-1, 1} {
		for i := at; i >= 0 && i < len(r.members); i += way {
			if name := names[r.members[i].serial]; name != nil && name.ID != id {
				break
			}
			all = append(all, r.members[i].partitions...)
		}
	}
	return all
}

// neighbours are the nearest writes of a call's run, before it and from it on, that marks place in the stream. Each may be nil.
type neighbours struct{ before, after *call }

// amidSteps finds the calls that may have seen a part of a step, which no stream shows by itself. Such a call has an earlier
// write in its run that may share a step with it, or with a later one. The calls are in the order of their connections.
func (p *partition) amidSteps(calls []*call) map[*call]neighbours {
	runs, amid := map[int][]*call{}, map[*call]neighbours{}
	for _, c := range calls {
		if c.Run != 0 && c.Fate != refused {
			runs[c.Run] = append(runs[c.Run], c)
		}
	}
	for _, members := range runs {
		for i, c := range members {
			before, othersBefore := p.nearestPlaced(slices.Backward(members[:i]))
			after, othersAfter := p.nearestPlaced(slices.All(members[i:]))
			if othersBefore && (othersAfter || after != nil) || before != nil && (othersAfter || after != nil && p.endOf(before) == p.endOf(after)) {
				amid[c] = neighbours{before, after}
			}
		}
	}
	return amid
}

// nearestPlaced returns the first write that a mark places in the stream, if any, and whether other writes precede it.
func (p *partition) nearestPlaced(calls iter.Seq2[int, *call]) (placed *call, others bool) {
	for _, c := range calls {
		if p.endOf(c) != 0 {
			return c, others
		}
		_, writes, _ := shape(c)
		others = others || writes
	}
	return nil, others
}

// endOf returns the last sequence of the transaction that has a call's mark, or 0 if no stream has shown that.
func (p *partition) endOf(c *call) int64 {
	change := p.marks[c.Mark]
	if change == nil || change.Seq == 0 {
		return 0
	}
	return change.Seq + int64(len(p.transaction(change.Seq))) - 1
}
