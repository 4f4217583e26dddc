package admit

import "testing"

func TestTheTableLeavesAWayOutOfEveryShortage(t *testing.T) {
	for c := range classes {
		for s := range shortages {
			for _, shared := range []bool{false, true} {
				a := Decide(c, s, shared)
				for rule, broken := range map[string]bool{
					"everything runs while there is room":    s == None && a != Run,
					"reads always run":                       c == Read && a != Run,
					"deletes run while the journal has room": c == Delete && s < CommitsOnly && a != Run,
					"no data is added at a shortage":         c == Grow && s != None && a == Run,
					"half of the journal is for deletes":     c > Delete && c != Unlock && s >= DeletesOnly && a == Run,
					"nothing is refused ahead of a trim":     (s == AwaitsTrim || s == DeletesUntilTrim) && a == Refuse,
					"the last quarter logs no other job":     s == CommitsOnly && c != Read && c != Unlock && a != Wait,
					"a loan can always end":                  c == Unlock && a != Run,
					"a shared job waits only if it must":     shared && a == Wait && s >= Memory && s <= DeletesOnly,
				} {
					if broken {
						t.Errorf("class %d at shortage %d gets action %d, but %s", c, s, a, rule)
					}
				}
			}
		}
	}
}
