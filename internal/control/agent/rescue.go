package agent

import (
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/storage/record"
)

// Vote ends this node's wait for reports after a restart.
func (a *Agent) Vote() *admin.Voter {
	var v admin.Voter
	done := a.host.NewSignal()
	a.Loop.Do(func() {
		a.group.Vote()
		v = a.group.Describe()
		done.Notify()
	})
	if !done.Wait(a.Timing.Call) {
		return &admin.Voter{}
	}
	directory := a.Map.Load()
	if directory.Index != 0 {
		return &v
	}
	v.NoMap, v.Epoch, v.Starved = true, uint32(a.highestEpoch()), a.Node.Starved()
	for _, n := range directory.Nodes {
		v.Nodes, v.LastNode = append(v.Nodes, n.Name), uint32(n.ID)
	}
	return &v
}

// Remap starts a new line of maps in which an excused node votes again or, with no map, from what the node's other files say.
func (a *Agent) Remap(epoch uint32) {
	directory := a.Map.Load()
	if directory.Index != 0 {
		a.Loop.Do(a.group.Reinstate)
		return
	}
	last := controller.StandIn(directory, max(record.Epoch(epoch), a.highestEpoch()))
	a.Loop.Do(func() { a.group.StartFrom(last) })
}

func (a *Agent) highestEpoch() (highest record.Epoch) {
	for _, c := range a.Copies.All() {
		highest = max(highest, c.FailoverLog().At(c.Marks().Last).Epoch())
	}
	return highest
}
