package consensus

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/storage/blockfile"
)

// floors are those that a node knows, all of one line of maps, since another's epochs may have other branches.
//
// They come in Raft entries. But a voter may take a map in place of the entries before it (adoptView, adoptLine), so they
// also come with each map that a voter is sent. Each is a fact by itself, so they can be taken in any order.
type floors struct {
	line uint64
	all  partmap.Floors
}

// Floors returns a copy of those that the node knows of a line.
func (g *Group) Floors(line uint64) partmap.Floors {
	if line != g.floors.line {
		return nil
	}
	return slices.Clone(g.floors.all)
}

// TakeFloors takes committed floors of a line.
func (g *Group) TakeFloors(line uint64, all []partmap.Floor) {
	if len(all) == 0 || line < g.floors.line {
		return
	}
	if line > g.floors.line {
		g.floors = floors{line: line}
	}
	for _, f := range all {
		if f.Epoch != 0 {
			g.floors.all.Raise(f)
		}
	}
}

// state is what stands for a whole log. With no floors, as below format level 5, its bytes are those of the map.
type state struct {
	*partmap.Map
	Floors partmap.Floors `cbor:",omitempty"`
}

func (g *Group) encodeState() []byte { return peer.Encode(state{g.current, g.Floors(g.line())}) }

func decodeState(b []byte) (state, error) {
	s := state{Map: &partmap.Map{}}
	err := blockfile.Decode(b, &s)
	return s, err
}
