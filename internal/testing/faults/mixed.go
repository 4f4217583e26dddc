package faults

import (
	"fmt"

	"example.com/baton/internal/testing/testcluster"
)

// mix sets a mixed run up, so that every other node starts with the earlier release.
func (r *run) mix() (err error) {
	for _, release := range testcluster.Releases {
		if release.Name == r.Mixed {
			r.earlier, err = release.Build()
			r.Cluster.Level, r.Cluster.Prepare = release.Level, r.chooseRelease
			return err
		}
	}
	return fmt.Errorf("%q is no release that can share a cluster with this one", r.Mixed)
}

func (r *run) chooseRelease(n *testcluster.Node) {
	if n.Index%2 == 0 {
		r.changeRelease(n)
	}
}

// changeRelease has a node or gateway of a mixed run start next with the other release.
func (r *run) changeRelease(n *testcluster.Node) {
	switch {
	case r.Mixed == "":
	case n.Binary == "":
		n.Binary = r.earlier
		r.Logf("  %s gets release %s", n.Name, r.Mixed)
	default:
		n.Binary = ""
		r.Logf("  %s gets this release", n.Name)
	}
}
