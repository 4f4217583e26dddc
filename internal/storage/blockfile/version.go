package blockfile

import (
	"fmt"

	"example.com/baton/internal/format"
)

// Version is the latest format version that this release reads.
const Version = 5

// Stamp is how a file states its format. The version is its low 16 bits.
type Stamp uint32

// The stamps that this release reads.
const (
	Format1 Stamp = 1
	Format2 Stamp = 9<<16 | 2 // it was released with the number of its last draft in the high bits
	Format3 Stamp = 3
)

// Current is the stamp of most new files, at any format level. Only the file by which a program enters a folder or a
// backup, its identity or its manifest, needs to keep earlier releases out. That one has the stamp of its level.
const Current = Format3

// StampOf returns the stamp that only releases which know a level can read.
func StampOf(level format.Level) Stamp { return Stamp(level.Stated()) }

// Level returns the format level at which a folder or a backup with this stamp is opened.
func (s Stamp) Level() format.Level { return format.Level(uint16(s)).Stated() }

// Check returns a VersionError unless this release reads files with that stamp.
func (s Stamp) Check() error {
	if s != Format1 && s != Format2 && (s < Format3 || s > Version) {
		return VersionError{s}
	}
	return nil
}

func (s Stamp) String() string {
	if version, draft := uint16(s), uint16(s>>16); draft != 0 && s != Format2 {
		return fmt.Sprintf("%d (draft %d)", version, draft)
	}
	return fmt.Sprint(uint16(s))
}

// VersionError reports a file from a release that this one does not know.
type VersionError struct{ Found Stamp }

func (e VersionError) Error() string {
	return fmt.Sprintf("format version %v is unknown to this release, which reads versions %v to %v", e.Found, Format1, Version)
}
