package agent

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
)

func TestAProbeOutlastsAChangeOfUpstream(t *testing.T) {
	for _, c := range []struct {
		from, to, prober partmap.NodeID
		kept             bool
	}{{1, 0, 5, true}, {0, 1, 5, true}, {1, 2, 5, false}, {1, 0, 0, false}, {0, 2, 0, false}} {
		a := &Agent{reporting: reporting{probed: 7, prober: c.prober}}
		a.leader.Store(uint32(c.from))
		if a.changeController(c.to, 1); (a.probed == 7) != c.kept || (a.prober != 0) != c.kept {
			t.Errorf("%+v: it would echo %v to %d", c, a.probed, a.prober)
		}
	}
}
