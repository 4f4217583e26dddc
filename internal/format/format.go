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

import (
	"errors"
	"fmt"
)

// Level is a version of the files and protocols together. A field that holds one is left out at Level3, which
// predates such fields.
type Level uint8

// The levels.
const (
	// Level3 is only found in stored data. Files of formats 1 and 2 count as of it.
	Level3 Level = 3
	Level4 Level = 4
	Level5 Level = 5

	Oldest = Level4 // the first at which this release runs
	Latest = Level5 // that of a new cluster
)

// Stated returns the level that a field stands for, even if it was left out.
func (l Level) Stated() Level { return max(l, Level3) }

// ErrRetired refuses a cluster that runs at Level3.
var ErrRetired = errors.New("the cluster runs at format level 3, and this release needs 4: " +
	"finish the upgrade to v0.4.1 with that release, or stop all nodes and then start them with this one")

// Require returns an error for a user if a cluster at this level is too low for a feature.
func (l Level) Require(needed Level, feature string) error {
	if l.Stated() >= needed {
		return nil
	}
	return fmt.Errorf("%s needs format level %d, and the cluster is at %d: run baton upgrade --finish",
		feature, needed, l.Stated())
}
