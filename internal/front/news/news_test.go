package news

import (
	"strings"
	"testing"

	"example.com/baton/internal/cluster/partmap"
)

func TestAFailoverIsPushedWithAddressesAsClientsKnowThem(t *testing.T) {
	first, second := partmap.Member{Node: 1, Boot: 1}, partmap.Member{Node: 2, Boot: 1}
	node := func(id partmap.NodeID, addr string, down bool) *partmap.Node {
		return &partmap.Node{ID: id, Boot: 1, Down: down, Profile: partmap.Profile{Addr: addr}}
	}
	old := (&partmap.Map{Settings: partmap.Settings{Partitions: 1, Copies: 2, MinCopies: 1}, Formed: true}).Blank().Apply(&partmap.Command{
		Nodes:   []*partmap.Node{node(1, "[10.0.0.1]:7000", false), node(2, "[10.0.0.2]:7000", false)},
		Changes: []partmap.Change{{Entry: partmap.Entry{Active: first, Set: []partmap.Member{first, second}}}},
	}, 1)
	m := old.Apply(&partmap.Command{
		Base: 1, Nodes: []*partmap.Node{node(1, "[10.0.0.1]:7000", true)},
		Changes: []partmap.Change{{Entry: partmap.Entry{Active: second, Set: []partmap.Member{second}}}},
	}, 2)
	if push := string(smigrated(old, m)); !strings.Contains(push, "\n10.0.0.1:7000\r") || !strings.Contains(push, "\n10.0.0.2:7000\r") {
		t.Errorf("the push is %q", push)
	}
}
