// Package admin defines what operators' tools and nodes say to each other. On the
// client port a request is `BATON ADMIN <Request as JSON>`. Any node accepts it
// and passes it to the controller. The reply is the result as JSON in a bulk
// string, or an error: `-TRYAGAIN` while there is no controller, else `-ERR` and why.
//
// Operations change the map's plan and return. The cluster then works towards
// the plan by itself, and tools show progress by polling Status. So an
// operation can be interrupted and run again, and outlives the controller.
package admin

import (
	"errors"
	"fmt"

	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/eviction"
)

// ErrRetry says that a request may not have taken effect, and is safe to send again.
var ErrRetry = errors.New("there is no controller at the moment")

// NoSuchNode refuses a request that names a node which the cluster does not have.
func NoSuchNode(name string) error { return fmt.Errorf("there is no node named %q", name) }

// Op names a request.
type Op string

// The ops, and their results. Those with no result return null.
const (
	OpNode      Op = "node"      // Node: the node that was asked, even outside a cluster; or Node, if it reaches that one
	OpInit      Op = "init"      // creates a cluster on the node that was asked; see Init
	OpJoin      Op = "join"      // tells the node that was asked to join through Seeds
	OpStatus    Op = "status"    // Status
	OpLog       Op = "log"       // []Branch: Partition's failover log
	OpPast      Op = "past"      // []Moment: the cluster's load in the last 15 minutes
	OpDrain     Op = "drain"     // []Move: takes all copies off Node
	OpUndrain   Op = "undrain"   // []Move: lets a drained Node hold copies again
	OpRemove    Op = "remove"    // forgets Node, which must hold no live copy: drain it first
	OpMove      Op = "move"      // []Move: makes Node the active of Partition, in place of From's copy if need be
	OpRebalance Op = "rebalance" // []Move
	OpCopies    Op = "copies"    // []Move: sets Copies and, unless it is zero, MinCopies
	OpDatabase  Op = "database"  // gives Database its copies if it is unused, and sets its MemoryLimit and Evicts if they are given
	OpRecover   Op = "recover"   // []Loss: restarts waiting partitions from the best copy that answers
	// OpArchive has every database that comes into use hold its history for Archive, until OpForgetArchive.
	OpArchive       Op = "archive"
	OpForgetArchive Op = "forget-archive"
	// OpVote tells the node that was asked to vote without the reports that a restart needs. It returns a Voter.
	OpVote Op = "vote"
	// OpRemap tells the node that was asked to make a new map, since those that are up can elect nobody by theirs.
	OpRemap Op = "remap"
	// OpFinishUpgrade gives up the way back, if all are ready. The format level then rises to the latest by itself.
	OpFinishUpgrade Op = "finish-upgrade"
)

// Request is one operation.
type Request struct {
	Op        Op       `json:"op"`
	Node      string   `json:"node,omitempty"`
	From      string   `json:"from,omitempty"`
	Partition int      `json:"partition,omitempty"`
	Copies    int      `json:"copies,omitempty"`
	MinCopies int      `json:"min_copies,omitempty"`
	DryRun    bool     `json:"dry_run,omitempty"` // return the result and change nothing
	Seeds     []string `json:"seeds,omitempty"`   // peer addresses
	Init      *Init    `json:"init,omitempty"`
	Pass      uint64   `json:"pass,omitempty"`  // of a scrub
	Epoch     uint32   `json:"epoch,omitempty"` // that a new map must pass
	// Keep names the nodes whose copies a recovery prefers to their rivals, the most preferred first.
	Keep []string `json:"keep,omitempty"`
	// Despite has the hosts whose gateways are not to hold up the finish of an upgrade.
	Despite []string `json:"despite,omitempty"`
	// Accepted, unless empty, is the only Outcome that a recovery may have.
	Accepted string `json:"accepted,omitempty"`
	// ToolLevel is the latest format level that a tool says it knows. It is zero only in a node's own requests.
	ToolLevel format.Level `json:"tool_level,omitempty"`
	// KeyNames lets a status name keys. It is set from the rights of who asks, and never by the request.
	KeyNames bool `json:"-"`

	Database    int              `json:"database,omitempty"`
	MemoryLimit *int64           `json:"memory_limit,omitempty"` // 0 removes it
	Evicts      *eviction.Policy `json:"evicts,omitempty" cbor:",omitempty"`

	Archive string `json:"archive,omitempty"`

	// Pairing is for the ops in reign.go. With OpDatabase it says that a shipper asks.
	Pairing *Pairing `json:"pairing,omitempty" cbor:",omitempty"`
}

// Init describes a new cluster. It is laid out once Nodes nodes have joined.
type Init struct {
	Nodes      int `json:"nodes"`
	Partitions int `json:"partitions"`
	Copies     int `json:"copies"`
	MinCopies  int `json:"min_copies"`
	// Level is the format level. Zero is the latest.
	Level format.Level `json:"level,omitempty"`
	// Grow says that Copies was not the operator's choice, and rises to three as nodes join.
	Grow bool `json:"grow,omitempty"`
	// Backup, History and Epoch are set by a restore: the backup's id, history id and
	// highest epoch. Each partition then waits for its snapshot before it serves.
	Backup  string `json:"backup,omitempty"`
	History string `json:"history,omitempty"`
	Epoch   uint32 `json:"epoch,omitempty"`
	// So are TimeMs and SkewMs: the time of the backup's newest record, and the skew of the clock that gave it.
	TimeMs int64 `json:"time_ms,omitempty"`
	SkewMs int64 `json:"skew_ms,omitempty"`
	// Databases lists the backup's databases above 0.
	Databases []RestoredDatabase `json:"databases,omitempty"`
	// Bytes is about what a copy of each of the backup's partitions takes.
	Bytes []int64 `json:"bytes,omitempty"`

	Standby *StandbyInit `json:"standby,omitempty" cbor:",omitempty"`
}

// RestoredDatabase is a database that a restore will load.
type RestoredDatabase struct {
	Number      int             `json:"database"`
	MemoryLimit int64           `json:"memory_limit,omitempty"`
	Evicts      eviction.Policy `json:"evicts,omitempty" cbor:",omitempty"`
}

// Move is a change to one partition's plan. Nodes are listed active first.
type Move struct {
	Partition int      `json:"partition"`
	From      []string `json:"from"`
	To        []string `json:"to"`
}
