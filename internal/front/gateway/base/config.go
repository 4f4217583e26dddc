package base

import (
	"log/slog"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/audit"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/resp"
)

// A Consumer serves one client's CHANGES.CONSUME, over connections of its own.
type Consumer interface {
	// Consume writes the reply. It may block, and is called from any thread, once at a time.
	Consume(call ConsumeCall, out *resp.Writer)
	// Interrupt ends the wait of the call that is under way, or else of the next. It must not block.
	Interrupt()
	// HangUp says that the client has gone, perhaps during a call. It must not block.
	HangUp()
}

// A ConsumeCall is a command, with who sent it and the gateway's cluster.
type ConsumeCall struct {
	Args           [][]byte
	User, Password string
	Grant          auth.Grant
	Users          auth.Users // all of the gateway's
	Cluster        string     // its id
	Nodes          []string
	// DialTime returns how long it takes to connect to a node, or 0 if that is not known.
	DialTime func() time.Duration
	// Borrow sets descriptors aside until giveBack is called. That is nil if there are too few.
	Borrow func(descriptors int) (giveBack func())
	// Flush sends the reply so far, and empties its buffer. It blocks, and reports whether the client is still there.
	Flush func() bool
}

// The defaults of a Config.
const (
	// DefaultTimeout outlasts a failover under overload, and is under the 2 s that Jedis waits, and go-redis's 3 s.
	DefaultTimeout        = 1800 * time.Millisecond
	DefaultMaxConnections = 16000
	// DefaultRefuseAfter lets what is left of a backlog clear within a second of a surge's end.
	DefaultRefuseAfter = 300 * time.Millisecond
	DefaultBufferBytes = 512 << 20
	// DefaultShareAbove is some dozens of small requests. Below it sharing gains little, and nodes count hot keys exactly.
	DefaultShareAbove = 8 << 10
)

// Config is a gateway's settings. Only Nodes is required.
type Config struct {
	// Nodes are the client addresses of some of the cluster's nodes.
	Nodes []string
	// Peers are the same for the other region, which is followed once it has been promoted.
	Peers []string
	// Cluster, if set, is the id of the only cluster to serve, or the id of its history, which a restore keeps.
	Cluster string
	// Addr and ClusterAddr are where clients reach the two ports, and TLS says that those need it.
	Addr, ClusterAddr string
	TLS               bool
	// Users returns who may log in now. A client's password is checked here, and then used on its links.
	Users func() auth.Users
	// LinkPassword, if set, gives the links their password instead, also when that changes. It is for a program that is its own gateway's only client.
	LinkPassword func() string
	// NewConsumer is called for each client that sends CHANGES.CONSUME. If it is nil, that is refused.
	NewConsumer func() Consumer
	// Crossings lets transactions, scripts and commands span slots (client/crossing.go). Without it they get CROSSSLOT, as on a node.
	Crossings bool
	// Keeper, if set, lets connections outlive a crash.
	Keeper moving.Keeper
	// KeepsAll has it keep every connection, and not only those that pop.
	KeepsAll bool
	// Relatives is asked while the gateway has any (client/relatives.go).
	Relatives moving.Relatives

	Workers, MaxConnections int
	// SpareDescriptors is how many the consumers may have beside MaxConnections. Each further one takes a connection's place.
	SpareDescriptors int
	// Timeout is how long a command waits for its partition.
	Timeout time.Duration
	// UserTimeouts has longer ones, by user. They lapse when the gateway is drained.
	UserTimeouts map[string]time.Duration
	IdleTimeout  time.Duration
	// RefuseAfter, unless it is 0, is how long a queue may stand before commands are refused (admit/overload.go).
	RefuseAfter time.Duration
	// BufferBytes bounds the memory of all clients together, past the little that each may hold.
	BufferBytes int64
	// ShareAbove is the weight in a window from which identical reads share a request (queue/share.go).
	ShareAbove int
	// Magnify may be zero. In the simulator each caller counts as so many, so that a few get a beat (pace.go).
	Magnify int
	// GeneralWay keeps every command off the short way (client/plain.go). It only slows a gateway, and is for tests.
	GeneralWay bool

	Version   string
	ProcessID int
	Log       *slog.Logger
	Audit     *audit.Log
}

func (c *Config) fillDefaults() {
	if c.Users == nil {
		c.Users = func() auth.Users { return nil }
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	c.Workers = max(c.Workers, 1)
	if c.MaxConnections == 0 {
		c.MaxConnections = DefaultMaxConnections
	}
	if c.Timeout == 0 {
		c.Timeout = DefaultTimeout
	}
	if c.ShareAbove == 0 {
		c.ShareAbove = DefaultShareAbove
	}
	if c.BufferBytes == 0 {
		c.BufferBytes = DefaultBufferBytes
	}
}

// Program describes the gateway's release to the cluster.
func (c *Config) Program() admin.Program {
	return admin.Program{Version: c.Version, MaxLevel: format.Latest}
}
