package consensus

import (
	"go.etcd.io/raft/v3"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

// lines keeps a history of the map that may have been lost apart from the one that goes on without it.
//
// Voters that vote without the reports that they need may elect a leader whose log lacks committed entries. If it
// appended others, Raft would never reconcile them with those of a voter that returns. So such votes are marked as
// doubted, and a leader that counted one appends nothing. It starts a new line instead (partmap.Map.Renewed), whose
// first map replaces the whole log. Nodes of different lines exchange no Raft messages: the one in the later line sends
// its map, and the other adopts that.
//
// A new line stops every partition, so it is the last resort. A doubted voter goes on asking for its reports. If it gets
// them, or hears from a leader that was elected without it, it abstains again and rejoins in the ordinary way.
type lines struct {
	doubted bool // this node votes, or has voted, without its reports
	toldAt  map[partmap.NodeID]host.Instant
	standIn *partmap.Map // see StartFrom
	rival   rival

	reinstating bool // see Reinstate
}

// line is that of the node's log. Its view may be in a later one already.
func (g *Group) line() uint64 {
	if g.current == nil {
		return 0
	}
	return g.current.Line
}

func (g *Group) inEarlierLine() bool { return g.line() < g.View().Line }

// stamped says in which line a message is sent.
func (g *Group) stamped(m *Message) *Message {
	m.Line, m.Doubted = g.line(), g.doubted
	return m
}

// sameLine reports whether a message is for this node's log. If not, it helps the node that is behind to catch up.
func (g *Group) sameLine(from partmap.NodeID, m *Message, now host.Instant) (bool, error) {
	switch {
	case m.Map != nil:
		first, err := decodeState(m.Map)
		if err != nil {
			return false, err
		}
		if g.accepts(from, first.Map) {
			g.TakeFloors(first.Line, first.Floors)
			g.Applied(first.Map, nil)
		}
	case g.inEarlierLine() || g.writing && g.line() > g.View().Line: // until adoptLine has had its turn, or a new line is on disk
	case m.Line > g.line():
		g.Send(from, g.stamped(&Message{})) // which the map will answer
	case m.Line < g.line():
		if at := g.toldAt[from]; at == 0 || now.Sub(at) >= g.Timing.Election {
			g.toldAt[from] = now
			g.Send(from, g.stamped(&Message{Map: g.encodeState()}))
		}
	default:
		return true, nil
	}
	return false, nil
}

// renewIfDoubted has a leader start a new line, if it was elected with a doubted vote. It reports whether it has.
// Nobody hears of the line before it is on disk, since one who had would ignore all maps of the old line.
func (g *Group) renewIfDoubted() bool {
	if !g.doubted && !g.ballot.doubted || g.inEarlierLine() || g.raft.BasicStatus().RaftState != raft.StateLeader {
		return false
	}
	g.renew(g.newest())
	return true
}

// newest returns the latest map that the node knows of, committed or not.
func (g *Group) newest() *partmap.Map {
	last := g.logged()
	if view := g.View(); view.Index > last.Index {
		return view
	}
	return last
}

// StartFrom has a node with no map start a line from a made-up one, with no election, since no voter could stand.
// An operator's tool tells just one node, after all have been told to Vote. It also starts one from a rival's map.
func (g *Group) StartFrom(standIn *partmap.Map) {
	g.standIn = standIn
	g.Wake.Post()
}

// renewStandIn does that, unless such a map has come meanwhile. It reports whether it has.
func (g *Group) renewStandIn() bool {
	last := g.standIn
	g.standIn = nil
	hasMap := g.current != nil || g.View().Index != 0
	if last == nil || hasMap && last.Line <= g.View().Line {
		return false
	}
	g.renew(last)
	return true
}

func (g *Group) renew(last *partmap.Map) {
	first := last.Renewed(max(g.raft.BasicStatus().GetTerm(), last.Term, 1), g.Host.Wall())
	g.Log.Warn("the map may be out of date, so every partition waits for baton recover", "last_map", last.Index, "map", first.Index)
	g.enterLine(first, func() { g.Applied(first, nil) })
}

// adoptLine replaces the log by the node's newest map, if that is of a later line. It reports whether it has.
func (g *Group) adoptLine() bool {
	if !g.inEarlierLine() {
		return false
	}
	g.enterLine(g.View(), func() {})
	return true
}

func (g *Group) enterLine(m *partmap.Map, saved func()) {
	g.replaceLog(position{m.Term, m.Index}, m)
	g.hard = update{Term: max(g.hard.Term, m.Term), Vote: uint64(g.Self.Node), Commit: m.Index}
	if m.Index == m.Line { // in a line that is under way, this node may have voted before it lost its disk
		g.doubted, g.emptied = false, g.emptied && g.abstaining
	}
	g.ballot.doubted, g.proposed = false, false
	g.canvass, g.asks, g.floor, g.vacantAt, g.attempts = nil, nil, position{}, 0, 0
	g.restartRaft()
	g.write(nil, true, saved)
}
