package partmap

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"

	"github.com/fxamacker/cbor/v2"
)

func TestAGroupedCommandMakesTheSameMap(t *testing.T) {
	r, m := rand.New(rand.NewPCG(1, 1)), New(Settings{Partitions: 1024}, Profile{}, 1)
	c := &Command{Base: m.Index}
	for p := range record.PartitionID(768) {
		set := []Member{{Node: 1, Boot: BootID(1 + r.IntN(2))}, {Node: NodeID(2 + r.IntN(2)), Boot: 1}}
		e := Entry{Active: set[r.IntN(2)], Set: set, Cause: []Cause{Failover, Shrink}[r.IntN(2)]}
		if r.IntN(2) == 0 {
			e.Pending = []NodeID{4}
		}
		c.Changes = append(c.Changes, Change{Partition: p, Entry: e})
	}
	encoded, err := cbor.Marshal(c.Grouped())
	var decoded Command
	if err != nil || blockfile.Decode(encoded, &decoded) != nil || len(decoded.Groups) != 32 || len(decoded.Changes) != 0 {
		t.Fatalf("there are %d groups and %d changes: %v", len(decoded.Groups), len(decoded.Changes), err)
	}
	if decoded.Ungroup(); !reflect.DeepEqual(m.Apply(&decoded, 2), m.Apply(c, 2)) {
		t.Error("the maps differ")
	}
}
