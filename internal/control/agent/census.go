package agent

import (
	"time"

	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// censusWidth is how many nodes are asked at once. They may have to be dialled, and a thousand dials at once would
// nearly all time out, as if those nodes were down.
const censusWidth = 64

// censusTime is how long a node has to answer. In a large cluster its answer waits behind many others.
func censusTime(m *partmap.Map) time.Duration {
	return 500*time.Millisecond + time.Duration(len(m.Nodes))*time.Millisecond
}

// Question says what a census asks.
type Question struct {
	Log       bool // only Partition's failover log
	Partition record.PartitionID
	Past      bool `cbor:",omitempty"` // only the cluster's past load
	// Totals are the cluster's, and ask only for the node's part of the next (totals.go).
	Totals *admin.Totals `cbor:",omitempty"`
}

// Census is what one node says of itself, for baton status and the status page.
type Census struct {
	Node        partmap.NodeID
	Abstains    bool // it is a voter that may not vote yet
	Problem     string
	Usage       admin.Usage
	Actives     []partition.Info
	Databases   []int // that are in use, by its map
	RoleChanges []admin.RoleChange
	NowMs       int64
	Full        partition.Limit
	Log         record.FailoverLog
	Totals      *admin.Totals   `cbor:",omitempty"`
	Past        []admin.Moment  `cbor:",omitempty"`
	Gateways    []admin.Gateway `cbor:",omitempty"`
	// Keys is set only in the first census of a Response, and covers them all. So each voter passes on just the highest.
	Keys *admin.Keys `cbor:",omitempty"`
}

// Scope says whose census a request wants, besides that of the node asked.
type Scope uint8

// The scopes.
const (
	Subscribers Scope = iota + 1 // the nodes that get the map from it
	Everyone                     // every node that is up
)

// censusTaker gathers one census.
type censusTaker struct {
	*Agent
	all   Response
	heard map[partmap.NodeID]bool
}

// takeCensus asks the voters, and each voter asks its own subscribers, since those connections are already open. Only
// the nodes that this misses are dialled.
func (a *Agent) takeCensus(scope Scope, respond func(*Response)) {
	t := &censusTaker{Agent: a, heard: map[partmap.NodeID]bool{}}
	t.add([]*Census{a.Node.Census(Question{})})
	finish, alone, timeout := func() { respond(&t.all) }, Request{Census: &Question{}}, censusTime(a.view())
	if scope == Subscribers {
		t.ask(alone, timeout/2, finish, a.subscribes)
		return
	}
	t.ask(Request{Scope: Subscribers}, timeout, func() {
		t.ask(alone, timeout, finish, func(n *partmap.Node) bool { return !n.Voter })
	}, func(n *partmap.Node) bool { return n.Voter })
}

// subscribes reports whether a node gets the map from this one. A voter does if it is cut off from the controller.
// With no controller they all do, and are asked directly.
func (a *Agent) subscribes(n *partmap.Node) bool {
	p := a.peers[n.ID]
	return (!n.Voter || a.Controller() != 0) && p != nil && p.last.Subscribed && a.host.Now().Sub(p.lastAt) < a.Timing.Silence
}

func (t *censusTaker) add(censuses []*Census) {
	for _, c := range censuses {
		if c != nil && c.Keys != nil && len(t.all.Censuses) > 0 {
			t.all.Censuses[0].Keys.Add(*c.Keys)
			c.Keys = nil
		}
		if c != nil && !t.heard[c.Node] {
			t.heard[c.Node], t.all.Censuses = true, append(t.all.Censuses, c)
		}
	}
}

// ask sends q to the chosen nodes that have not been heard and may be up, and then calls finish.
func (t *censusTaker) ask(q Request, timeout time.Duration, finish func(), chosen func(*partmap.Node) bool) {
	var ids []partmap.NodeID
	for _, n := range t.view().Nodes {
		if p := t.peers[n.ID]; !t.heard[n.ID] && chosen(n) && (!n.Down || !t.driver.leads()) && (p == nil || !p.Suspected()) {
			ids = append(ids, n.ID)
		}
	}
	width := censusWidth
	if !t.driver.leads() {
		width = len(ids) // most of them may be silent
	}
	inTurns(ids, width, finish, func(id partmap.NodeID, done func()) {
		t.call(id, q, timeout, func(r *Response) {
			t.add(r.Censuses)
			done()
		})
	})
}

// inTurns starts a job for each node, no more than width at a time, and then calls finish.
func inTurns(nodes []partmap.NodeID, width int, finish func(), start func(id partmap.NodeID, done func())) {
	running := 1
	var done func()
	done = func() {
		for running--; len(nodes) > 0 && running < width; {
			id := nodes[0]
			nodes, running = nodes[1:], running+1
			start(id, done)
		}
		if running == 0 {
			finish()
		}
	}
	done()
}
