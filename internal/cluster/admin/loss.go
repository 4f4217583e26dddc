package admin

import (
	"crypto/sha256"
	"fmt"
	"time"
)

// Loss is what recovering one partition by force may lose.
type Loss struct {
	Partition int      `json:"partition"`
	Source    string   `json:"source"`  // the node whose copy is kept, if any is
	Seq       uint64   `json:"seq"`     // changes after this one are given up, if there were any
	Missing   []string `json:"missing"` // nodes that may hold them
	// Keep is the last record that the kept copy is cut back to, or 0 if it stays whole.
	Keep uint64 `json:"keep,omitempty"`
	// Unfenced lists those of them that may have missed the end of an upgrade, and so would not stop by themselves.
	Unfenced []string `json:"unfenced,omitempty"`
	// Rivals lists the copies between which only the operator can choose, by Request.Keep.
	Rivals    []Rival `json:"rivals,omitempty"`
	Undecided bool    `json:"undecided,omitempty"`
	// GivenUp says that an earlier recovery gave this database up. It stays empty unless one of the Rivals is chosen.
	GivenUp bool `json:"given_up,omitempty"`
}

// Rival describes copies that go on from one recovery, of which the others know nothing.
type Rival struct {
	Nodes     []string  `json:"nodes"`
	Seq       uint64    `json:"seq"`
	LastWrite time.Time `json:"last_write,omitzero"` // by the clocks of that time, which may have been wrong
}

// Outcome is a short name for the copies that a recovery keeps, however many partitions it has.
func Outcome(losses []Loss) string {
	var kept []byte
	for _, l := range losses {
		kept = fmt.Appendf(kept, "%d %q %d\n", l.Partition, l.Source, l.Seq)
	}
	return fmt.Sprintf("%x", sha256.Sum256(kept))
}

// CheckDecided refuses a recovery for which the operator has yet to choose.
func CheckDecided(losses []Loss) error {
	for _, l := range losses {
		if l.Undecided {
			return fmt.Errorf("partition %d has rival copies, from recoveries that knew nothing of each other: "+
				"say whose to keep, with --keep NODE", l.Partition)
		}
	}
	return nil
}
