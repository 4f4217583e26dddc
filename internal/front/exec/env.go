// Package exec runs requests on a node's copies. An Executor runs one operation at a time, parks it if it has to wait,
// and holds each reply until its gate opens. A connection has one, and a link lends some to its tracks.
//
//	executor.go, job.go   a command, script or transaction runs under its partition's lock
//	operation.go          or it waits
//	long.go               or it moves to another thread
//	replies.go            its reply is held until it is safe to give
//
// An executor sees its node only through an Env, and its connection only as an owner.
package exec

import (
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/platform/stats"
	"example.com/baton/internal/replica/keeper"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// The limits that hold for every kind of request.
const (
	// SmallBytes is the buffer memory that any connection may hold. More comes from the allowance.
	SmallBytes = 32 << 10
	// MaxUnsentBytes is how far commands run ahead of a client that is not reading its replies.
	MaxUnsentBytes = 8 << 20
	// TurnCommands is how many commands a connection runs before the others get a turn.
	TurnCommands = 512
	// TurnTime is how long a worker takes new requests before it looks at its links again.
	TurnTime = 250 * time.Microsecond
	// StallTime is how long a client may leave a reply or a snapshot unread.
	StallTime = time.Minute
	// WatchedKeyBytes is what a watch or a wait takes for each key, beyond what ArgBytes counts.
	WatchedKeyBytes = 40
	// RecheckTime is how often work that waits for memory looks for a change of roles, and a stalled client for waiters.
	RecheckTime = 250 * time.Millisecond
)

// Node is what requests need of the rest of their node. Any thread may call it.
type Node interface {
	// Map and Keeper are nil until the node has a current map of a cluster that is laid out.
	Map() *partmap.Map
	Keeper() *keeper.Keeper
	Self() partmap.NodeID
	// Controller is 0 if the node knows of none.
	Controller() partmap.NodeID
	// Guide is nil unless the node is cut off, so that its map may be old. Clients are then sent there.
	Guide() *partmap.Node
	// ClockMs is the clock of deadlines at an instant, or 0 if that is not set yet.
	ClockMs(host.Instant) int64
	// ClockUs is ClockMs in microseconds.
	ClockUs(host.Instant) int64
	// UseClock is ClockMs for a caller that may give deadlines, or move them between partitions. It must add the margin to each lifetime.
	UseClock(now host.Instant, moves bool) (nowMs, marginMs int64)
	Info() command.Info
	MemoryLimit() int64
	// SaveTime is how long a write may take to be saved by its slowest copy, when it meets no queue.
	SaveTime() time.Duration
	// Totals are the cluster's.
	Totals() *admin.Totals
	// DialPeer blocks until it has a connection that the other node has given to Server.Adopt.
	DialPeer(*partmap.Node) (host.Conn, error)
	// DialPeerThrough is DialPeer by way of a third node.
	DialPeerThrough(via, to *partmap.Node) (host.Conn, error)
	// Admin may block.
	Admin(admin.Request) (any, error)
}

// Env is what all the executors of a node share. Any thread may use it.
type Env struct {
	Node
	Host host.Host
	Log  *slog.Logger
	// Scheduler is the whole node's. It is steered by how long clients' writes take.
	Scheduler *scheduler.Scheduler
	Allowance *allowance.Allowance
	// Commands is the node as commands see it.
	Commands command.Server
	Audience Audience
	Users    func() auth.Users
	// Jammed reports whether too much mail is waiting for the partition of a slot. It takes no lock.
	Jammed func(home int) bool
	// Counts returns the homes' replies to a partition's mail, if this node has posted it lately.
	Counts      func(record.PartitionID, partition.Receipt) []byte
	HomeReplies HomeReplies
	// GeneralWay has plain commands and their answers treated as any others are. Tests compare the two ways.
	GeneralWay bool

	Blocked atomic.Int64 // pops that are waiting, those of links included
	Shut    atomic.Bool  // every partition's commands are refused, whatever its copy says

	firstUses      firstUses
	stoppedScripts atomic.Uint64
	stopLoggedAt   atomic.Int64 // a host.Instant
}

// Audience is what a node knows of who subscribes to its channels.
type Audience interface {
	// Refusal returns the error for a message that may not be published, or "".
	Refusal(*record.Message) string
	// AudienceOf counts those who would hear a message.
	AudienceOf(*record.Message) int
	Subscribers(cl *command.Client, sharded bool, channel []byte) int
	Subscribed(cl *command.Client, sharded bool) []string
	Patterns() int
	Topics() (channels, patterns int)
}

// HomeReplies are the counts that a node has lately given for messages from outboxes.
type HomeReplies interface {
	// KeepReply returns the reply to give, which for a repeat is the first.
	KeepReply(s *record.Stamp, m *record.Message, reply []byte) (first string)
	// KeptReply returns that to the mail of a partition's record on a message's channel, or "".
	KeptReply(from record.PartitionID, index record.Index, m *record.Message) string
}

// Worker is what the executors of one event loop share.
type Worker struct {
	*loop.Loop
	Txn           partition.Txn // for work that ends before the loop goes on
	Reads, Writes stats.Histogram
	Refusals      atomic.Uint64
	Unknowns      atomic.Uint64

	tally   command.Tally
	sampler sampler
}

// NewWorker returns the worker of a loop.
func NewWorker(l *loop.Loop) *Worker { return &Worker{Loop: l, tally: command.NewTally()} }

// Tally is for command.AddUp.
func (w *Worker) Tally() *command.Tally { return &w.tally }
