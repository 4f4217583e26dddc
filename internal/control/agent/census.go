package agent

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/replica/admit"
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
	Shared    bool `cbor:",omitempty"` // only the shared settings
	// Totals are the cluster's, and ask only for the node's part of the next (totals.go).
	Totals *admin.Totals `cbor:",omitempty"`
}

// Census is what one node says of itself, for baton status and the status page.
type Census struct {
	Node         partmap.NodeID
	Abstains     bool // it is a voter that may not vote yet
	Problem      string
	Usage        admin.Usage
	Actives      []partition.Info
	Databases    []int // that are in use, by its map
	RoleChanges  []admin.RoleChange
	NowMs        int64
	Full         admit.Shortage
	Log          record.FailoverLog
	Totals       *admin.Totals      `cbor:",omitempty"`
	Past         []admin.Moment     `cbor:",omitempty"`
	Gateways     []admin.Gateway    `cbor:",omitempty"`
	Program      *admin.Program     `cbor:",omitempty"`
	FolderLevel  format.Level       `cbor:",omitempty"`
	Shared       *Shared            `cbor:",omitempty"`
	SharedDigest uint64             `cbor:",omitempty"`
	OldPasswords admin.OldPasswords `cbor:",omitempty"`
	// Profile is set while there is no controller, since the map cannot then follow a node to a new address.
	Profile *partmap.Profile `cbor:",omitempty"`
	// Keys is set only in the first census of a Response, and covers them all. So each voter passes on just the highest.
	Keys *admin.Keys `cbor:",omitempty"`
}

// Scope says whose census a request wants, besides that of the node asked.
type Scope uint8

// The scopes.
const (
	Subscribers Scope = iota + 1 // the nodes that get the map from it
	Everyone                     // every node that is up
	Named                        // the request's Nodes
)

// censusTaker gathers one census.
type censusTaker struct {
	*Agent
	all   Response
	heard map[partmap.NodeID]bool
}

// takeCensus asks the voters, and each voter asks its own subscribers, since those connections are already open. Only
// the nodes that this misses are dialled.
func (a *Agent) takeCensus(q *Request, respond func(*Response)) {
	t := &censusTaker{Agent: a, heard: map[partmap.NodeID]bool{}}
	own := a.Node.Census(Question{})
	if q.Scope == Named {
		own.Keys = &admin.Keys{} // they have been counted
	}
	t.add([]*Census{own})
	finish, alone, timeout := func() { respond(&t.all) }, Request{Census: &Question{}}, censusTime(a.view())
	switch q.Scope {
	case Subscribers:
		t.ask(alone, timeout/2, finish, a.subscribes)
	case Named:
		t.ask(alone, timeout/2, finish, func(n *partmap.Node) bool { return slices.Contains(q.Nodes, n.ID) })
	default:
		t.ask(Request{Scope: Subscribers}, timeout, func() {
			left := 2
			done := func() {
				if left--; left == 0 {
					finish()
				}
			}
			t.askRound(timeout, done)
			t.ask(alone, timeout, done, func(n *partmap.Node) bool { return !n.Voter })
		}, func(n *partmap.Node) bool { return n.Voter })
	}
}

// askRound has the controller ask another node about the voters that are up, and have not answered. Their short reports
// may get through on a path that loses or delays a census.
func (t *censusTaker) askRound(timeout time.Duration, finish func()) {
	q := Request{Scope: Named}
	for _, n := range t.view().Nodes {
		if n.Voter && !n.Down && !t.heard[n.ID] {
			q.Nodes = append(q.Nodes, n.ID)
		}
	}
	others := t.all.Censuses[1:]
	if len(q.Nodes) == 0 || len(others) == 0 || !t.driver.leads() {
		finish()
		return
	}
	t.call(others[0].Node, q, timeout, func(r *Response) {
		t.add(r.Censuses)
		finish()
	})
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
