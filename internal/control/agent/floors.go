package agent

// The controller gathers the actives' floors (partmap.Floor) with the totals, so they cost no packets of their own. Each
// answer has all of a node's, so none is missed when a round fails or the controller changes.

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/replica/partition"
)

// keptFirstFloors bounds those in a report. Rounds bring the earlier ones.
const keptFirstFloors = 64

// floorsQuestion names the controller's line of maps. The epochs of another line mean nothing in it.
type floorsQuestion struct{ Line uint64 }

func (a *Agent) askForFloors() *floorsQuestion {
	if a.view().Level() < format.Level5 {
		return nil
	}
	return &floorsQuestion{a.view().Line}
}

func (a *Agent) ownFloors(q *floorsQuestion) (floors []partmap.Floor) {
	if ticked := a.holdings.ticked; q == nil || ticked == nil || ticked.Line != q.Line {
		return nil
	}
	for _, c := range a.holdings.held {
		if f, ok := c.Floor(); ok {
			floors = append(floors, f)
		}
	}
	return floors
}

func (a *Agent) hearFloors(q *floorsQuestion, floors []partmap.Floor) {
	if q != nil && q.Line == a.view().Line && a.driver.leads() {
		a.driver.controller.HearFloors(a.view(), floors)
	}
}

// noteFirstFloors has the next report tell of the partitions that a restore has just loaded. Until the controller knows
// that one has served, it would let empty nodes load it anew.
func (a *Agent) noteFirstFloors(openings []partition.Opening) {
	if m := a.view(); m.Formed || m.RestoredEpoch == 0 {
		a.firstFloors = nil
		return
	}
	for _, o := range openings {
		if f, ok := a.Copies.Peek(o.Partition).Floor(); ok {
			a.firstFloors = append(slices.Clip(a.firstFloors[max(0, len(a.firstFloors)+1-keptFirstFloors):]), f)
		}
	}
}

// lineFloors are all that a voter has logged.
type lineFloors struct {
	Line   uint64
	Floors partmap.Floors
}

// withFloors adds them to an update for another voter, which may put that map in its log in place of their entries.
func (a *Agent) withFloors(u *update, to partmap.NodeID) *update {
	m := a.view()
	if !m.InElectorate(to) {
		return u
	}
	floors := a.group.Floors(m.Line)
	if len(floors) == 0 {
		return u
	}
	return &update{Map: u.Map, Deltas: u.Deltas, Floors: &lineFloors{m.Line, floors}}
}

// takeUpdate applies an update from the upstream. Its floors count only if the node goes by their line.
func (a *Agent) takeUpdate(u *update, led bool) error {
	err := a.maps.take(u, led)
	if f := u.Floors; f != nil && f.Line == a.view().Line {
		a.group.TakeFloors(f.Line, f.Floors)
	}
	return err
}
