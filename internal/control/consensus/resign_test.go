package consensus

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
)

type countedWakes int

func (n *countedWakes) Post() { *n++ }

// The agent decides whenever it is woken, so it would spin until the successor took over.
func TestAProposalThatIsDroppedWakesNobody(t *testing.T) {
	a, _ := convene(t, 3)
	leader, wakes := a.leader(), new(countedWakes)
	leader.Resign(func(partmap.NodeID) bool { return true })
	leader.Wake = wakes
	if err := leader.Propose(&partmap.Command{Base: leader.view.Index}); err == nil || *wakes > 0 {
		t.Errorf("a leader that has resigned got %v, and was woken %d times", err, *wakes)
	}
}
