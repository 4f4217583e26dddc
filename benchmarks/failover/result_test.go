package failover

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster"
)

func TestOnlyAVictimThatHasBeenStruckMayBeFailedOver(t *testing.T) {
	struck := time.Now()
	log := []testcluster.Entry{
		{Time: struck.Add(-ms), Down: "n1"}, // for its hiccup
		{Time: struck.Add(ms), Down: "n1,n2"},
		{Time: struck.Add(ms), Shunned: "n3"},
		{Time: struck.Add(ms), Shunned: "n1"},
	}
	if innocent, told := falseFailovers(log, []string{"n1"}, struck); !told || !slices.Equal(innocent, []string{"n1", "n2", "n3"}) {
		t.Errorf("the false failovers are %v, and told is %v", innocent, told)
	}
	if innocent, told := falseFailovers([]testcluster.Entry{{Time: struck}}, []string{"n1"}, struck); told || innocent != nil {
		t.Errorf("a log with no failover gave %v, %v", innocent, told)
	}
}

func TestAnyLateOrLostRequestMissesTheTarget(t *testing.T) {
	kill := &event{target: limits{50 * ms, 75 * ms}}
	if r := (result{event: kill, Fault: waits{50, 75}, Healing: waits{100, 125}}); !r.met() {
		t.Errorf("%v missed", &r)
	}
	for _, r := range []result{{Fault: waits{50.1, 0}}, {Fault: waits{0, 75.1}}, {Healing: waits{100.1, 0}}, {Healing: waits{0, 125.1}}, {GivenUp: 1}} {
		if r.event = kill; r.met() {
			t.Errorf("%v met its target", &r)
		}
	}
}
