// Package upkeep decides what one copy keeps: which history it holds or trims, whether it may be removed, and whether it
// must first be set aside.
//
// It knows nothing of roles or keys, and has no lock: package partition shows it a View under the copy's.
package upkeep

import (
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/replica/names"
	"example.com/baton/internal/storage/record"
)

// ToldBranches is how much of the failover log consumers see.
const ToldBranches = 256

// Retention is what a copy remembers from one tick to the next. It ends when the copy's files are replaced.
type Retention struct {
	// catchingUp says that the copy is being filled, and that no member needs its history.
	catchingUp bool
	// The state of Outdated, for the limit on age.
	outdated     bool
	leftBehindAt host.Instant
}

// View is the parts of a copy that upkeep looks at and changes.
type View struct {
	*Retention
	Log       *log.Log
	Files     *files.Files
	Names     *names.Table
	Self      partmap.Member
	Partition record.PartitionID
	Level     format.Level
}

// Sources names the nodes that may have the history.
func (v View) Sources(m *partmap.Map) files.Sources {
	return files.Sources{Map: m, Partition: v.Partition, Self: v.Self.Node}
}
