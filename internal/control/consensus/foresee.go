package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/baton/internal/cluster/partmap"
)

// foreseen is the map that an entry makes of another.
type foreseen struct {
	entry         position
	before, after *partmap.Map
}

// foresee works out the next map while its entry is being synced, since a failover's takes a millisecond to decode.
func (g *Group) foresee(entries []*pb.Entry) {
	if len(entries) == 0 || entries[0].GetIndex() != g.applied.Index+1 || g.current == nil {
		return
	}
	if g.Flush != nil {
		g.Flush()
	}
	g.mapAfter(g.current, entries[0])
}

// mapAfter returns what an entry makes of a map. It decodes each only once, though every poll for a permit asks.
func (g *Group) mapAfter(before *partmap.Map, e *pb.Entry) *partmap.Map {
	at := position{e.GetTerm(), e.GetIndex()}
	for _, f := range g.foreseen {
		if f.entry == at && f.before == before {
			return f.after
		}
	}
	data, _ := decode(e)
	after := (&Delta{Index: at.Index, Term: at.Term, Command: data}).Apply(before)
	g.foreseen = append(slices.DeleteFunc(g.foreseen, func(f foreseen) bool { return f.entry.Index >= at.Index }), foreseen{at, before, after})
	return after
}
