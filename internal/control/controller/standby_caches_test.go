package controller

import (
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/eviction"
)

func TestOnlyAPrimaryCountsOnItsCachesToMakeRoom(t *testing.T) {
	for _, mode := range []admin.Mode{admin.Primary, admin.Loading, admin.Standby, admin.Fenced} {
		b := newBench(3)
		b.use(t, 1)
		rows := []partmap.DatabaseRow{{Number: 1, Is: partmap.Database{Evicts: eviction.AllKeysLRU}}}
		m := b.m.Apply(&partmap.Command{Base: b.m.Index, Databases: rows, Reign: &partmap.Reign{Mode: mode}}, b.m.Index+1)
		d := &draft{Controller: b.Controller, m: m}
		if yields := d.memory().Yields[int(m.PartitionOfDatabase(1))]; yields != (mode == admin.Primary) {
			t.Errorf("in mode %v, whether a cache's memory counts as free is %t", mode, yields)
		}
	}
}
