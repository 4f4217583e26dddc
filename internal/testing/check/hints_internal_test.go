package check

import (
	"testing"
	"time"
)

// hintedSteps drops a hint that misses its gap's snapshot. This one is put in past that, so only the replay can refuse it.
func TestAnOrderThatFitsOnlyTheHintIsRefused(t *testing.T) {
	holding := func(value string) keyspace { return keyspace{{key: "k", kind: "string", items: []string{value}}} }
	for inSnapshot, right := range map[string]bool{"a": true, "b": false} {
		set := &call{Event: &Event{Commands: [][]string{{"SET", "k", "a"}}, Reply: "OK"}, sent: 100, got: 110}
		snapshot := &call{Event: &Event{}, sent: 200, got: 210}
		hint := map[string][]step{"k": {{seq: 1, after: holding("a"), first: snapshot}}}
		m := groupModel{
			guide: []step{{seq: 1, gap: true, after: holding(inSnapshot), first: snapshot, hinted: hint}, {seq: 2, gap: true}},
			shown: map[*call]int64{},
		}
		k, p := &checker{}, &partition{groups: map[string][]*call{"k": {set}}}
		scouts := func() []*scout { return k.hintedScouts(p, "k", m, m.search(p.groups["k"])) }
		if _, found := scouts()[0].sweep(); !found {
			t.Fatalf("with %s in the snapshot, no order fits the hint", inSnapshot)
		}
		if found := k.anyFinds(scouts(), time.Minute); found != right {
			t.Errorf("with %s in the snapshot, the order is accepted: %v", inSnapshot, found)
		}
	}
}
