package hub

import (
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A listener names its own place, and the past is only for users who may follow changes. So any other may go back no
// further than the earliest place that this node has given it.
//
// A former active has given places too, and nothing records those. They are taken on trust, but only from a user who
// was listening here by the time that a gateway could have come over.

// comeOverTime is how long after a role change that is.
const comeOverTime = time.Minute

// account is what a hub knows of one user.
type account struct {
	firstHeard host.Instant
	earliest   map[record.PartitionID]record.Index // it belongs to the hub's thread
}

func (h *Hub) accountOf(user string) *account {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.accounts[user] == nil {
		h.accounts[user] = &account{firstHeard: h.host.Now(), earliest: map[record.PartitionID]record.Index{}}
	}
	return h.accounts[user]
}

// checkPlace returns the outlook of a new ear that is behind, whose user may not follow changes.
func (e *ear) checkPlace(o partition.Outlook) partition.Outlook {
	a := e.listener.account
	if earliest, given := a.earliest[e.tap.Partition()]; given && earliest <= o.Next {
		return o
	}
	began, succeeds, serves := e.tap.Tenure()
	if !serves {
		return partition.Outlook{Later: true}
	}
	// A listener that subscribed while a database was unused begins at the start of its log.
	trusted := (succeeds || e.tap.database != 0) && a.firstHeard < began.Add(comeOverTime)
	o.Lost = o.Lost || !trusted
	return o
}

func (e *ear) notePlace() {
	a, p := e.listener.account, e.tap.Partition()
	if earliest, given := a.earliest[p]; !given || e.place.Record < earliest {
		a.earliest[p] = e.place.Record
	}
}
