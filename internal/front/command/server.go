package command

import (
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/audit"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/script"
)

// Server is the node, as commands see it. Any thread may call it.
type Server interface {
	// Map is nil before the cluster exists.
	Map() *partmap.Map
	Self() partmap.NodeID
	// Guide is nil unless this node is cut off from the others.
	Guide() *partmap.Node
	// Authenticate returns no rights for a wrong user or password.
	Authenticate(from, user, password string) (grant auth.Grant, slowed bool)
	// Clients returns the connections in any order, in a slice that the caller may change.
	Clients() []*Client
	// Kill closes a connection. One that kills itself should get its reply first.
	Kill(*Client)
	// NowMs is the clock of deadlines, in Unix milliseconds.
	NowMs() int64
	// NowUs is NowMs in microseconds.
	NowUs() int64
	Random() uint64
	Info() Info

	// Embedding Caches supplies these four.
	Audit() *audit.Log
	SlowLog() *SlowLog
	Scripts() *script.Cache
	Topology() *Topology
}

// Caches is what commands keep for a whole node. The zero value is ready for use.
type Caches struct {
	scripts  script.Cache
	topology Topology
	slowLog  SlowLog
	AuditLog *audit.Log
}

// Audit returns the audit log, which may be nil.
func (c *Caches) Audit() *audit.Log { return c.AuditLog }

// Scripts returns the compiled scripts.
func (c *Caches) Scripts() *script.Cache { return &c.scripts }

// SlowLog returns the slow commands.
func (c *Caches) SlowLog() *SlowLog { return &c.slowLog }

// Topology returns the replies that describe the map.
func (c *Caches) Topology() *Topology { return &c.topology }

// Info is the figures behind INFO and CONFIG GET.
type Info struct {
	Version   string // Baton's own
	ProcessID int
	UptimeMs  int64

	Clients, MaxClients int
	Connections         uint64 // accepted since the start
	Blocked             int    // clients that wait in a blocking command
	Traffic             Traffic
	SlowTime            time.Duration // from which a command enters the slow log

	// Data is a node's own, and a gateway's cluster's. It is nil while a gateway has not heard of that.
	Data *admin.Totals
	// CountFor, if set, counts a user's keys in place of Data, but for those of some partitions. It gives nil if it cannot yet.
	CountFor func(user string, limited bool) (databases []admin.KeyCount, uncounted int)
}
