package exec

import (
	"fmt"
	"strings"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/replica/partition"
)

// These errors all mean "certainly not applied".
const (
	errDown     = "CLUSTERDOWN The partition has no active at the moment"
	errAdrift   = "CLUSTERDOWN This node is cut off from the others, so its map may be old"
	ErrChanging = "TRYAGAIN One of this node's partitions is changing roles"
	errBusy     = "TRYAGAIN The partition is too busy; nothing was applied"
	errLost     = "TRYAGAIN The active failed before the write was saved; nothing was applied"
)

// Refusal is the error for a command that was certainly not applied.
type Refusal struct {
	MovedTo string // an address
	Text    string // if there is none, or for a sweep, which cannot be redirected
	Adrift  bool   // the node is cut off, and MovedTo is only a node that may know better
}

// RefusalFor says where a command should go that a verdict has turned away.
func (env *Env) RefusalFor(v partition.Verdict) Refusal {
	if v.Active != 0 {
		if n := env.Map().Node(v.Active); n != nil && !n.Down {
			return Refusal{MovedTo: n.Addr, Text: ErrChanging}
		}
	}
	switch v.Outcome {
	case partition.Lost:
		return Refusal{Text: errLost}
	case partition.Wait:
		return Refusal{Text: errBusy}
	}
	if m := env.Map(); m != nil && !m.Reign.Serves() {
		return Refusal{Text: "CLUSTERDOWN This cluster is not the primary; its mode is " + string(m.Reign.Mode)}
	}
	if n := env.Guide(); n != nil {
		return Refusal{MovedTo: n.Addr, Text: errAdrift, Adrift: true}
	}
	return Refusal{Text: errDown}
}

// Wording is the refusal's text, for a command on a slot.
func (r Refusal) Wording(slot int) string {
	if r.MovedTo != "" {
		return fmt.Sprintf("MOVED %d %s", partmap.HashSlot(slot), command.Endpoint(r.MovedTo))
	}
	return r.Text
}

// Unavailable is the refusal in a gateway's words, after which no client sends the command again by itself.
func (r Refusal) Unavailable() string {
	_, why, _ := strings.Cut(r.Text, " ")
	return "UNAVAILABLE " + why
}
