package history

import (
	"slices"

	"example.com/baton/internal/platform/host"
)

// visitFiles is how many files a Visit keeps open.
const visitFiles = 4

// Visit is a disk for one thread that reads many pieces in a row. Streams that take turns mostly read the same
// few segments, so it keeps the last files open, until End. That pins a trimmed segment, so keep it short.
type Visit struct {
	host.Disk
	files []keptFile // oldest first
}

type keptFile struct {
	host.File
	name string
}

func (keptFile) Close() error { return nil }

// Open returns a file that stays usable until the next Open.
func (v *Visit) Open(name string, mode host.Mode) (host.File, error) {
	if i := slices.IndexFunc(v.files, func(f keptFile) bool { return f.name == name }); i >= 0 {
		return v.files[i], nil
	}
	v.keep(visitFiles - 1)
	f, err := v.Disk.Open(name, mode)
	if err != nil {
		return nil, err
	}
	v.files = append(v.files, keptFile{f, name})
	return v.files[len(v.files)-1], nil
}

// End closes the files.
func (v *Visit) End() { v.keep(0) }

func (v *Visit) keep(files int) {
	for ; len(v.files) > files; v.files = v.files[1:] {
		_ = v.files[0].File.Close()
	}
}
