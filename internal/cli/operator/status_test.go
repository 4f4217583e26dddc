package operator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

func TestStatusForPeople(t *testing.T) {
	now := time.Unix(1e9, 0)
	status := &admin.Status{
		Cluster: "c1", Controller: "n0", Copies: 2, Problems: []string{"one more failure stops role changes"},
		Nodes: []admin.Node{
			{Name: "n0", Addr: "a:1", Zone: "z", Up: true, Actives: 1, Usage: admin.Usage{Keys: 1234, MemoryBytes: 1 << 28, MemoryLimit: 1 << 30}},
			{Name: "n1", Addr: "b:1", Drained: true, Actives: 6},
		},
		Partitions: []admin.Partition{{Serving: true}},
		Consumers:  []admin.Consumer{{Name: "quick", Partitions: 7}, {Name: "slow\n\x1b[2J", Partitions: 7, LagChanges: 9000, LagSeconds: 61.4}},
		RoleChanges: []admin.RoleChange{
			{Time: now.Add(-3 * time.Second), Count: 85, Partition: 0, Cause: "failover", Seconds: 0.01},
			{Time: now.Add(-3 * time.Second), Count: 1, Partition: 1, Cause: "failover", Seconds: 4, Failed: "no replica"},
			{Time: now.Add(-4 * time.Second), Count: 1, Partition: 2, Cause: "failover", Seconds: 0.25},
			{Time: now.Add(-time.Hour), Count: 1, Partition: 0, Cause: "failover", Seconds: 0.02},
		},
	}
	for id := range 6 {
		status.Partitions = append(status.Partitions, admin.Partition{ID: id + 1, Problem: "waiting for n1"})
	}
	var got strings.Builder
	printStatus(&got, status, now)
	const want = `NOT HEALTHY: 1 of 7 partitions serving, 0 with 2 copies
cluster c1, 1 of 2 nodes up, controller n0
problem: one more failure stops role changes

NODE  ADDRESS  ZONE  ACTIVE  REPLICA  PENDING  KEYS   MEMORY         STATE
n0    a:1      z     1       0        0        1,234  256 MiB (25%)  up
n1    b:1      -     6       0        0        -      -              DOWN, drained

NOT SERVING  PARTITIONS  WHY
6            1,2,3,4,…   waiting for n1

CONSUMER         PARTITIONS  CHANGES BEHIND  LAG
"slow\n\x1b[2J"  7           9,000           1m1s
quick            7           0               0s

ROLE CHANGES  WHEN           CAUSE     PARTITIONS  LONGEST
86            3 seconds ago  failover  0,2,…       250ms
1             3 seconds ago  failover  1           4s, FAILED: no replica
1             1 hour ago     failover  0           20ms
`
	if got.String() != want {
		t.Errorf("got:\n%s", &got)
	}
}

func TestStatusShowsNoZerosForFiguresThatAreWithheld(t *testing.T) {
	status := &admin.Status{
		Nodes: []admin.Node{{Name: "n0", Usage: admin.Usage{Keys: 1234, MemoryBytes: 1 << 28, MemoryLimit: 1 << 30}}},
		Databases: []admin.Database{
			{Number: 1, Keys: 5, MemoryBytes: 512, MemoryLimit: 1024},
			{Number: 2, Keys: 7, MemoryBytes: 512, MemoryLimit: 1024},
		},
	}
	status = status.WithoutTotals(func(database int) bool { return database == 1 }, nil)
	if got := nodeRows(status)[1][6:8]; !slices.Equal(got, []string{"", ""}) {
		t.Errorf("the node has %q", got)
	}
	for i, want := range [][]string{{"5", "512 B", "1.0 KiB (50% used)"}, {"", "", "1.0 KiB"}} {
		if got := databaseRows(status)[i+1][3:]; !slices.Equal(got, want) {
			t.Errorf("database %d has %q", i+1, got)
		}
	}
}
