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

// awaitDatabase is given a verdict that turns a command away. If that is only because its database has never served, it
// returns one that has the command wait, and asks for the database's copies if need be.
func (x *executor) awaitDatabase(p record.PartitionID, v partition.Verdict) partition.Verdict {
	const lookAgain, askAgain = 2 * time.Millisecond, 20 * time.Millisecond
	m := x.Map()
	if v.Outcome != partition.Down || m == nil {
		return v
	}
	database := m.DatabaseOf(p)
	if database == 0 || m.HasServed(p) || x.Guide() != nil || x.shut.Load() {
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
