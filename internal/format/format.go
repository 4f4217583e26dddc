// Package format numbers the levels of all that Baton stores, and all that its programs say to each other.
//
// A cluster has one level, which is in its map. Every program speaks and writes exactly that level, even if it knows a
// later one. So two releases can run side by side, and a node can go back to the earlier one, until the operator
// finishes the upgrade. The level never falls.
//
// Whoever writes or sends asks for the level first. Whoever reads or receives accepts every level that it knows, and
// does not ask: the news of a raise reaches the programs one by one, so a peer may have heard it first. That is safe,
// since the level is raised only after every node has given up its way back.
package format

import "fmt"

// Level is a version of the files and protocols together. A field that holds one is left out at Level3, which
// predates such fields.
type Level uint8

// The levels at which a cluster can run. Files of formats 1 and 2 are opened at Level3.
const (
	Level3 Level = 3
	Level4 Level = 4
	Level5 Level = 5 // not released yet, so it takes every new format

	Oldest = Level3
	Latest = Level5 // that of a new cluster
)

// OrOldest returns the level that a field stands for, even if it was left out.
func (l Level) OrOldest() Level { return max(l, Oldest) }

// Require returns an error for a user if a cluster at this level is too low for a feature.
func (l Level) Require(needed Level, feature string) error {
	if l.OrOldest() >= needed {
		return nil
	}
	return fmt.Errorf("%s needs format level %d, and the cluster is at %d: run baton upgrade --finish",
		feature, needed, l.OrOldest())
}
