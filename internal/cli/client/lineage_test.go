package client

import (
	"testing"

	"example.com/baton/internal/cluster/admin"
)

func TestLineageCoversADatabaseThatARecoveryMayHaveGivenUp(t *testing.T) {
	status := func(first, second uint32, databases ...admin.Database) *admin.Status {
		return &admin.Status{Partitions: []admin.Partition{{Recovered: first}, {ID: 1, Recovered: second}}, Databases: databases}
	}
	used := admin.Database{Number: 1, Partition: admin.Partition{ID: 2}}
	for name, c := range map[string]struct {
		earlier, later *admin.Status
		lost           bool
	}{
		"given up":                       {status(0, 0, used), status(9, 9), true},
		"first used since, and given up": {status(0, 0), status(9, 9), true},
		"given up earlier":               {status(9, 9), status(9, 9), false},
		"unused, by the same map":        {status(0, 0), status(9, 0), false},
		"untouched":                      {status(0, 0, used), status(9, 9, used), false},
	} {
		if err := LineageOf(c.earlier).Check(c.later, func(database int) bool { return database == 1 }); (err != nil) != c.lost {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
