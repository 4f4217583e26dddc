package record

import "testing"

// Copies that were pruned at different points would otherwise name different recoveries, and pass for rivals.
func TestPruningInventsNoRecoveryForALossThatLevel3LeftUnnamed(t *testing.T) {
	for name, c := range map[string]struct {
		first Branch
		want  BranchID
	}{
		"the recovery's own":  {Branch{ID: 2, Lossy: true, LossMs: 1}, 2},
		"in place of another": {Branch{ID: 2, Lossy: true, PrunedLoss: 1}, 1},
		"from level 3":        {Branch{ID: 2, Lossy: true}, 0},
	} {
		log := FailoverLog{c.first, {ID: 3, Seq: 10}, {ID: 4, Seq: 20}}
		loss := log.LastLoss()
		for _, floor := range []Seq{11, 21} {
			if log = log.Prune(floor); log.LastRecovery() != c.want || log.LastLoss() != loss {
				t.Errorf("%s, pruned at %d: the recovery is %v, and the loss %v", name, floor, log.LastRecovery(), log.LastLoss())
			}
		}
	}
}
