package check

import "testing"

// A scout may be wrong in any way, so long as this holds.
func TestOnlyAValidOrderIsAccepted(t *testing.T) {
	var calls []*call
	add := func(sent, got int64, fate outcome, reply any, args ...string) int {
		calls = append(calls, newCall(&Event{Conn: len(calls), Sent: sent, Got: got, Commands: [][]string{args}, Reply: reply}, notes{Fate: fate}))
		return len(calls) - 1
	}
	set, get, other := add(1, 9, answered, "OK", "SET", "k", "v"), add(2, 9, answered, "v", "GET", "k"), add(10, 11, answered, nil, "GET", "x")
	doubt := add(1, 2, doubtful, nil, "INCR", "c")
	free := []step{{gap: true}}
	snapshot := []step{{gap: true, first: calls[other], after: keyspace{{key: "k", kind: "string", items: []string{"v"}}}}, {gap: true, notBefore: 20}}
	for name, c := range map[string]struct {
		guide []step
		order []int
		valid bool
	}{
		"it is right":                 {free, []int{set, get, other}, true},
		"a write in doubt comes late": {free, []int{set, get, other, doubt}, true},
		"a reply is wrong":            {free, []int{get, set, other}, false},
		"a call comes too soon":       {free, []int{other, set, get}, false},
		"one is missing":              {free, []int{set, other}, false},
		"one comes twice":             {free, []int{set, get, get, other}, false},
		"it ends at the snapshot":     {snapshot, []int{set, get, other}, true},
		"it ends elsewhere":           {snapshot, []int{doubt, set, get, other}, false},
	} {
		s := groupModel{guide: c.guide}.search(calls)
		var order []*operation
		for _, i := range c.order {
			order = append(order, s.operations[i].Input.(*operation))
		}
		if s.accepts(order) != c.valid {
			t.Errorf("%s: want %v", name, c.valid)
		}
	}
}
