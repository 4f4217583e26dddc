package faults

import (
	"fmt"

	"example.com/baton/internal/testing/check"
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
	if r.Mixed == "" {
		return
	}
	event := check.Event{Kind: check.KindRelease, Sent: r.record.Now(), Node: n.Addr}
	if n.Binary == "" {
		n.Binary, event.Note = r.earlier, r.Mixed
		r.Logf("  %s gets release %s", n.Name, r.Mixed)
	} else {
		n.Binary = ""
		r.Logf("  %s gets this release", n.Name)
	}
	r.record.Add(event)
}
