package agent

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// Every node keeps the cluster's totals, for gateways' INFO and for the status page's past. The controller gathers them
// in rounds. It asks each voter, which adds up its subscribers, and each question carries the result of the round before.
// So a round is one small message each way on connections that are open already, and nothing is lost with the controller.
// The answers also bring the actives' floors (floors.go).

const (
	// Rounds are a second apart, or as far apart as lets the controller ask 20 voters a second.
	leastRoundTime, roundTimePerVoter = time.Second, 50 * time.Millisecond
	// roundWidth is how many nodes are asked at once.
	roundWidth = 8
	// keptCountTime is how long the counts of keys wait for a round that covers every partition once.
	keptCountTime = 12 * time.Second
)

// round is the controller's state of these rounds.
type round struct {
	running bool
	endedAt time.Duration
	result  *admin.Totals // of the last one, until the next one tells the nodes
}

// GatherTotals starts a round if one is due. Call it on the control loop, with the totals that this node last heard.
func (a *Agent) GatherTotals(heard *admin.Totals) {
	r, now := &a.round, a.host.Now().Sub(0)
	if !a.driver.leads() {
		r.result = nil
		return
	}
	if r.running || now-r.endedAt < leastRoundTime || now-r.endedAt < time.Duration(len(a.view().Voters()))*roundTimePerVoter {
		return
	}
	if r.running = true; r.result != nil {
		heard = r.result
	}
	q := Request{Totals: heard, Scope: Subscribers, Floors: a.askForFloors()}
	a.addTotals(q, func(all *Response) {
		a.hearFloors(q.Floors, all.Floors)
		sum := all.Totals
		sum.Time, sum.Counts = max(a.host.Wall().UnixMilli(), 1), sum.Plus(heard.Counts)
		a.keepWholeCount(sum, heard)
		*r = round{endedAt: a.host.Now().Sub(0), result: sum}
	}, func(n *partmap.Node) bool { return n.Voter })
}

// keepWholeCount keeps the last counts of keys if the new ones miss a partition or have one twice. They do around
// a role change, since the nodes count at different moments. Gateways use these counts until they have their own.
func (a *Agent) keepWholeCount(sum, last *admin.Totals) {
	var all uint64
	for p, e := range a.view().Entries {
		if e.Epoch != 0 {
			all += admin.Share(p)
		}
	}
	if age := sum.Time - last.CoveredAt; sum.Covers == all {
		sum.CoveredAt = sum.Time
	} else if 0 <= age && age < keptCountTime.Milliseconds() {
		sum.Databases, sum.CoveredAt = last.Databases, last.CoveredAt
	}
}

// serveTotals answers a question of a round. A voter also answers for its subscribers, but for those that are asked too.
func (a *Agent) serveTotals(q *Request, respond func(*Response)) {
	if q.Scope != Subscribers {
		respond(a.ownPart(q))
		return
	}
	a.addTotals(Request{Totals: q.Totals, Floors: q.Floors}, respond, func(n *partmap.Node) bool {
		return a.subscribes(n) && !slices.Contains(q.Nodes, n.ID)
	})
}

func (a *Agent) ownPart(q *Request) *Response {
	return &Response{Totals: a.Node.Census(Question{Totals: q.Totals}).Totals, Floors: a.ownFloors(q.Floors)}
}

// addTotals tells the chosen nodes the cluster's totals, and adds up their answers. The controller, which asks with
// the scope Subscribers, asks itself as one of the voters. Any other node adds its own part here.
func (a *Agent) addTotals(q Request, finish func(*Response), chosen func(*partmap.Node) bool) {
	all, timeout := &Response{Totals: new(admin.Totals)}, censusTime(a.view())
	if q.Scope != Subscribers {
		all, timeout = a.ownPart(&q), timeout/2
	}
	var ids []partmap.NodeID
	for _, n := range a.view().Nodes {
		if p := a.peers[n.ID]; chosen(n) && !n.Down && (p == nil || !p.Suspected()) {
			ids = append(ids, n.ID)
		}
	}
	if q.Scope == Subscribers {
		q.Nodes = ids
	}
	inTurns(ids, roundWidth, func() { finish(all) }, func(id partmap.NodeID, done func()) {
		a.call(id, q, timeout, func(r *Response) {
			if r.Totals != nil {
				all.Totals.Add(r.Totals)
			}
			all.Floors = append(all.Floors, r.Floors...)
			done()
		})
	})
}
