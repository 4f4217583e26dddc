package peer

import (
	"fmt"

	"example.com/baton/internal/format"
)

// Folder is the format level of a node's folder, below which no program may open it or be the node's peer.
type Folder interface {
	Level() format.Level
	// Stamp raises the level durably, unless it is that high already. It blocks.
	Stamp(format.Level) error
}

// levels is the format levels at which a node can run. Release 0.3 sends neither.
type levels struct {
	Floor   format.Level `cbor:",omitempty"` // that of its folder
	Ceiling format.Level `cbor:",omitempty"` // the latest that its program knows
}

// Floor returns the level of the node's folder.
func (e *Endpoint) Floor() format.Level {
	if e.Folder == nil {
		return format.Level3
	}
	return e.Folder.Level()
}

func (e *Endpoint) levels() levels { return levels{Floor: e.Floor(), Ceiling: format.Latest} }

// meet returns an error unless two nodes have a level in common. Both of them log it.
func (l levels) meet(other levels) error {
	floor, ceiling := max(l.Floor, other.Floor), min(l.Ceiling.Stated(), other.Ceiling.Stated())
	if floor > ceiling {
		return fmt.Errorf("the cluster is at format level %d, so a node whose release stops at level %d must be upgraded",
			floor, ceiling)
	}
	return nil
}

// keepUp stamps the folder with a peer's level before anything is heard from that peer. So not even an old disk takes
// in what the programs that it admits could not read.
func (e *Endpoint) keepUp(peer levels, purpose Purpose) error {
	if e.Folder == nil || !purpose.forMembers() || peer.Floor <= e.Floor() {
		return nil
	}
	return e.Folder.Stamp(peer.Floor)
}
