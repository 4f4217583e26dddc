package moving

import (
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/host"
)

// Keeper holds sockets and trails outside the process. Workers call it.
type Keeper interface {
	// Keep returns nil if it cannot.
	Keep(host.Socket) *trail.Trail
	Drop(*trail.Trail)
	// KeepScript and DropScript follow the cache, under its lock.
	KeepScript(trail.Script)
	DropScript(trail.Script)
	// KeepBriefing is given one that names only the cluster.
	KeepBriefing(*Briefing)
	// Briefing returns the last of those, which at first is a predecessor's, or else an empty one.
	Briefing() *Briefing
}

// Step is a command's place in a trail. Only at one that opens can a successor begin.
type Step struct {
	Input, Log uint64
	Opens      bool
	Within     *Transaction // its transaction, if any
}

// Transaction is a transaction, from its first WATCH or its MULTI. A successor can also begin there while its EXEC is the
// oldest command that is unanswered.
type Transaction struct {
	Start      trail.Mark
	ReplyBytes int
}

// NoteReply counts a reply towards those of its transaction, if any.
func (s Step) NoteReply(reply []byte) {
	if s.Within != nil {
		s.Within.ReplyBytes += len(reply)
	}
}
