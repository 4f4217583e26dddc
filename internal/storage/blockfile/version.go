package blockfile

import "fmt"

const (
	// Version is the format version of every file, the journal included.
	Version = 2
	// Draft numbers the changes to a version that is not released yet. Raise it with each change
	// to any file's bytes, and set it to 0 for the release. No draft reads another's files.
	Draft = 9
)

// Stamp is how a file states its format: the version in the low 16 bits, and the draft in the high.
type Stamp uint32

// The stamps that this release reads.
const (
	Format1 Stamp = 1
	Current Stamp = Draft<<16 | Version
)

// Check returns a VersionError unless this release reads files with that stamp.
func (s Stamp) Check() error {
	if s != Format1 && s != Current {
		return VersionError{s}
	}
	return nil
}

func (s Stamp) String() string {
	if version, draft := uint16(s), uint16(s>>16); draft != 0 {
		return fmt.Sprintf("%d (draft %d)", version, draft)
	}
	return fmt.Sprint(uint32(s))
}

// VersionError reports a file from a release that this one does not know.
type VersionError struct{ Found Stamp }

func (e VersionError) Error() string {
	text := fmt.Sprintf("format version %v is unknown to this release, which reads versions %v and %v", e.Found, Format1, Current)
	if e.Found>>16 != 0 {
		text += "; only the build that wrote a draft can read it"
	}
	return text
}
