package exec

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// firstUses says, for each database, that this node is asking the controller to give it copies.
type firstUses [partmap.Databases]atomic.Bool

// AwaitDatabase is given a verdict that turns a command away. If that is only because its database has never served, it
// returns one that has the command wait, and asks for the database's copies if need be. That is only for a user who may use it.
func (x *Executor) AwaitDatabase(p record.PartitionID, v partition.Verdict) partition.Verdict {
	const lookAgain, askAgain = 2 * time.Millisecond, 20 * time.Millisecond
	m := x.Env.Map()
	if v.Outcome != partition.Down || m == nil {
		return v
	}
	database := m.DatabaseOf(p)
	if database == 0 || m.HasServed(p) || x.Env.Guide() != nil || x.Env.Shut.Load() || !x.Client.Limits.AllowsDatabase(database) {
		return v
	}
	if env := x.Env; m.Entries[p].Epoch == 0 && !env.firstUses[database].Swap(true) {
		env.Host.Go(func() {
			defer env.firstUses[database].Store(false)
			if _, err := env.Admin(admin.Request{Op: admin.OpDatabase, Database: database}); err != nil {
				env.Host.Sleep(askAgain)
			}
		})
	}
	return partition.Verdict{Outcome: partition.Wait, Until: x.Request.Now.Add(lookAgain)}
}
