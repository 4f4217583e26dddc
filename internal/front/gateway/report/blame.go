package report

import (
	"encoding/json"
	"time"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway/link"
)

// A gateway sees only that an active was slow to answer, and the active may have waited for its disk or a replica.
// So for an entry of its slow log, it asks (keeper.Delays), and amends the entry.

// Slow asks what held up a partition for a time that has just ended.
type Slow struct {
	Entry     uint64        `json:"entry"`
	Partition int           `json:"partition"`
	Took      time.Duration `json:"took"`
}

// Blame is the answer.
type Blame struct {
	Entry uint64 `json:"entry"`
	Cause string `json:"cause,omitempty"` // empty if the node knows of none
	Node  string `json:"node,omitempty"`  // the address of a replica
}

// AskWhy asks the node of a link, unless that could be too old to understand.
func AskWhy(l *link.Link, q Slow) {
	if l.Up && l.Nodes.Level >= format.Level5 {
		text, _ := json.Marshal(Report{Slow: &q}) // which fails only for a number that is not finite
		l.Command("BATON", "GATEWAY", string(text))
	}
}
