package history

import "example.com/baton/internal/platform/host"

// Visit is a disk for one thread that reads many pieces in a row. Streams that take turns mostly
// read the same segment, so it keeps the last file open, until End. That pins a trimmed segment, so keep it short.
type Visit struct {
	host.Disk
	name string
	file host.File
}

type keptFile struct{ host.File }

func (keptFile) Close() error { return nil }

// Open returns a file that stays usable until the next Open.
func (v *Visit) Open(name string, mode host.Mode) (host.File, error) {
	if v.file == nil || name != v.name {
		v.End()
		f, err := v.Disk.Open(name, mode)
		if err != nil {
			return nil, err
		}
		v.name, v.file = name, f
	}
	return keptFile{v.file}, nil
}

// End closes the last file.
func (v *Visit) End() {
	if v.file != nil {
		_ = v.file.Close()
		v.file = nil
	}
}
