package simhost

import "strings"

// UsedBy is the room taken by the files whose names start with prefix.
func (d *Disk) UsedBy(prefix string) (bytes int64) {
	for name, f := range d.live {
		if strings.HasPrefix(name, prefix) {
			bytes += wholeBlocks(f.live.size)
		}
	}
	return bytes
}
