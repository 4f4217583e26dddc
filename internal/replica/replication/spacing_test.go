package replication

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/loop"
)

func TestOnlyALinkWithLittleToSayAmongManyNodesSkipsBeats(t *testing.T) {
	const beat, records = 400 * time.Microsecond, 500
	for _, c := range []struct {
		nodes, valueBytes int
		skips             bool
	}{{manyNodes, 100, true}, {manyNodes, sparseBytes, false}, {manyNodes - 1, 100, false}} {
		p := newPair(t, 1, 1<<30)
		for id := 3; id <= c.nodes; id++ {
			p.change(partmap.Command{Nodes: []*partmap.Node{{ID: partmap.NodeID(id)}}})
		}
		p.epoch([]*node{p.a}, p.b.self.Node)
		p.write(p.a, 20)
		p.epoch([]*node{p.a, p.b})
		p.write(p.a, 20)
		for _, n := range []*node{p.a, p.b} {
			h := n.Process()
			h.Go(func() {
				for ; ; h.Sleep(loop.BeatWindow) {
					n.crew.SetBeat(beat, h.Now())
				}
			})
		}
		began := p.world.Now()
		p.valueBytes, p.a.Writes = c.valueBytes, 0
		p.write(p.a, records)
		beats := int((p.world.Now() - began) / beat)
		if p.a.Writes < beats*3/5 != c.skips {
			t.Errorf("%+v took %d packets in %d beats", c, p.a.Writes, beats)
		}
	}
}
