package blockfile

import "fmt"

// Version is the format version of every file, the journal included.
const Version = 3

// Stamp is how a file states its format. The version is its low 16 bits.
type Stamp uint32

// The stamps that this release reads.
const (
	Format1 Stamp = 1
	Format2 Stamp = 9<<16 | 2 // it was released with the number of its last draft in the high bits
	Current Stamp = Version
)

// Check returns a VersionError unless this release reads files with that stamp.
func (s Stamp) Check() error {
	if s != Format1 && s != Format2 && s != Current {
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
	return fmt.Sprintf("format version %v is unknown to this release, which reads versions %v to %v", e.Found, Format1, Current)
}
