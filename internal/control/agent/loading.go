package agent

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
)

// noteLoaded takes account of the copies that have been loaded since the last call.
func (a *Agent) noteLoaded() {
	before := len(a.unloaded)
	a.unloaded = slices.DeleteFunc(a.unloaded, func(c *partition.Copy) bool {
		if c.Loading() {
			return false
		}
		a.noteLog(c)
		return true
	})
	if len(a.unloaded) == before {
		return
	}
	a.lookAhead(a.told, &partmap.Map{}) // as at the first map after a boot
	if len(a.unloaded) == 0 {
		a.earlier = slices.DeleteFunc(a.earlier, func(c peerClock) bool { return !a.authors[c.of] })
	}
}
