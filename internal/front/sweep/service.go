// Package sweep runs the commands that cover many partitions, such as SCAN, KEYS and FLUSHALL.
package sweep

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// Service is what all the sweeps of a node share. It is safe for concurrent use.
type Service struct {
	firstMapAt host.Instant
	revivedAt  atomic.Int64 // a host.Instant

	env        *exec.Env
	tenures    atomic.Pointer[tenures]
	currency   currency
	forwarders turnstile
}

// NewService returns the service of a node that has no map yet.
func NewService(env *exec.Env) *Service { return &Service{env: env} }

// MapChanged must be told each new map, by one thread.
func (sv *Service) MapChanged(m *partmap.Map) {
	sv.tenures.Store(sv.tenures.Load().advance(m, sv.env.Self(), sv.env.Host.Now()))
	now := sv.env.Host.Now()
	sv.firstMapAt = cmp.Or(sv.firstMapAt, now)
	recovered := func(e *partmap.Entry) bool { return e.Cause == partmap.Recovery && e.Names(sv.env.Self()) }
	if now.Sub(sv.firstMapAt) < revivalTime && slices.ContainsFunc(m.Entries, recovered) {
		sv.revivedAt.Store(int64(sv.firstMapAt.Add(revivalTime)))
	}
}

// revivalTime is how long gateways are given to find nodes that have restarted together.
const revivalTime = 800 * time.Millisecond

// RevivedAt returns when that ends, or 0. Until then no copy of a partition may know its subscribers.
func (sv *Service) RevivedAt() host.Instant { return host.Instant(sv.revivedAt.Load()) }

// Tenure returns a partition's active, and when that last changed or may have. The time is 0 if it has had no other.
func (sv *Service) Tenure(p record.PartitionID) (active partmap.Member, began host.Instant) {
	t := sv.tenures.Load()
	return t.Entries[p].Active, t.began[p]
}
