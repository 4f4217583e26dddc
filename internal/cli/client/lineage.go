package client

import (
	"errors"
	"fmt"
	"slices"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// A Lineage changes whenever a cluster may have given up saved writes.
type Lineage struct {
	Cluster   string         `json:"cluster"`
	Recovered map[int]uint32 `json:"recovered,omitempty"` // by partition
}

// LineageOf returns the lineage as of a status.
func LineageOf(status *admin.Status) Lineage {
	l := Lineage{Cluster: status.Cluster, Recovered: map[int]uint32{}}
	for _, p := range status.AllPartitions() {
		if p.Recovered != 0 {
			l.Recovered[p.ID] = p.Recovered
		}
	}
	return l
}

// Check says how some databases may have lost writes by the time of a later status, or returns nil.
func (l Lineage) Check(status *admin.Status, covers func(database int) bool) error {
	if status.Cluster != l.Cluster {
		return errors.New("the cluster has been restored or recovered")
	}
	for _, p := range status.AllPartitions() {
		if p.Recovered > l.Recovered[p.ID] && covers(max(0, p.ID-len(status.Partitions)+1)) {
			return fmt.Errorf("the cluster has been restored or recovered, in partition %d", p.ID)
		}
	}
	if len(status.Partitions) == 0 || slices.ContainsFunc(status.Partitions, func(p admin.Partition) bool { return p.Recovered <= l.Recovered[p.ID] }) {
		return nil
	}
	// A new map has every partition recovered, and takes a database with no copy left for unused.
	for database := 1; database < partmap.Databases; database++ {
		if covers(database) && !slices.ContainsFunc(status.Databases, func(d admin.Database) bool { return d.Number == database }) {
			return fmt.Errorf("the cluster has been restored or recovered, and has no copy of database %d", database)
		}
	}
	return nil
}
