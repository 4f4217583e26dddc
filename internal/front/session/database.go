package session

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// firstUses says, for each database, that this node is asking the controller to give it copies.
type firstUses [partmap.Databases]atomic.Bool

// awaitDatabase is for a partition of which the node has no copy. If that is because its database is unused, it asks for
// copies, and returns a verdict that has the command wait for them.
func (x *executor) awaitDatabase(p record.PartitionID, v partition.Verdict) partition.Verdict {
	const lookAgain, askAgain = 2 * time.Millisecond, 20 * time.Millisecond
	m := x.Map()
	database := m.DatabaseOf(p)
	if database == 0 || v.Outcome != partition.Down || x.Guide() != nil {
		return v
	}
	if srv := x.Server; m.Entries[p].Epoch == 0 && !srv.firstUses[database].Swap(true) {
		srv.cfg.Host.Go(func() {
			defer srv.firstUses[database].Store(false)
			if _, err := srv.Admin(admin.Request{Op: admin.OpDatabase, Database: database}); err != nil {
				srv.cfg.Host.Sleep(askAgain)
			}
		})
	}
	return partition.Verdict{Outcome: partition.Wait, Until: x.request.Now.Add(lookAgain)}
}
