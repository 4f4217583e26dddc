package changes

import (
	"fmt"
	"strconv"
)

// An Event is one step of one partition's stream.
type Event struct {
	// Database is the partition's. Each one above 0 is a single partition, numbered after those of database 0.
	Database  int
	Partition int
	Kind      Kind
	// History names the cluster's data. A cluster that is created anew has another, and numbers
	// its changes from 1 again.
	History ID
	// Branch and Seq say where the stream stands after the event. (History, Partition, Branch, a
	// change's Seq) names that change for good.
	Branch ID
	Seq    uint64
	// After is the sequence at which the stream stood before the event.
	After uint64
	// Changes is filled for KindChanges and KindSnapshot. It never splits a transaction, and is
	// empty if Config.Prefixes matched nothing, or if the event only brings a Resume to store.
	Changes []Change
	// Transaction is set, with Config.Transactions, if Changes is this partition's part of one that changed several.
	// The event then has no other changes.
	Transaction *Transaction
	// Reason is filled for KindRollback and KindEnd.
	Reason Reason
	// Resume is the position to store along with the event's effects.
	Resume Position
	// Token is a named consumer's claim on the partition. Later claims have higher ones, so a
	// sink that processes share can refuse the late writes of one that was deposed. A standby's is 0.
	// Without a name it is that of the Consumer, and later Consumers have higher ones.
	Token uint64
}

// A Transaction is one that changed keys in several partitions. The stream of each has one event with its part, unless
// the consumer began after that, or a snapshot took its place.
type Transaction struct {
	ID         ID
	Partitions []int // in rising order
}

// Kind tells events apart.
type Kind uint8

// The kinds of event.
const (
	KindChanges       Kind = iota // apply Changes
	KindRollback                  // forget every change of the partition after Seq
	KindSnapshotBegin             // forget all of the partition; its keys follow
	KindSnapshot                  // apply Changes, whose sequences are 0
	KindSnapshotEnd               // the sink now holds the partition as of Seq
	KindEnd                       // the stream ended; unless Deposed, the Consumer reopens it
)

var kindNames = []string{"changes", "rollback", "snapshot-begin", "snapshot", "snapshot-end", "end"}

func (k Kind) String() string { return nameOf(kindNames, k) }

// A Reason says why a stream rolled back or ended.
type Reason string

// The reasons for a rollback.
const (
	Diverged  Reason = "diverged"  // the position's changes have left history
	Trimmed   Reason = "trimmed"   // the changes after the position are gone; also ends a stream
	Requested Reason = "requested" // the consumer asked for a snapshot
	Rewound   Reason = "rewound"   // a restore, a forced recovery or an unfinished snapshot followed the stored position
)

// The reasons for an end.
const (
	EpochChanged Reason = "epoch-changed"
	LostLease    Reason = "lost-lease"
	Deposed      Reason = "deposed" // another process of this name owns the partition now
	Stalled      Reason = "stalled"
	ReadFailed   Reason = "read-failed"
	// Unsupported says that the next change has an op that Config.Accept lacks, and cannot be given as another.
	// It is also the reason for the rollback and snapshot that follow.
	Unsupported Reason = "unsupported"
)

// A Change is the effect of a write on one key.
//
// Its bytes are never overwritten, but they share a buffer with their neighbours: copy the few
// that you keep for long.
type Change struct {
	Seq  uint64
	Op   Op
	Type Type
	// Last marks the last delivered change of a command, transaction or script.
	Last bool
	Key  []byte

	Value    []byte   // a string's value; nil if the change carries none
	Members  []Member // of a hash, set or sorted set
	Elements [][]byte // of a list
	Steps    []Step   // of a Redis stream
	// A list's patch removes Remove elements at Index, then inserts Elements there. An overwrite and a cut use them too.
	Index, Remove int

	DeadlineMs int64 // Unix milliseconds; 0 for none
	TimeMs     int64 // Unix milliseconds
}

// A Member is a hash's field, a set's member with an empty Value, or a sorted set's with its
// score. In a patch, a nil Value removes the member.
type Member struct{ Name, Value []byte }

// DeadlineMs returns what an OpTouchFields gives the field: Unix milliseconds, or 0 for none.
func (m Member) DeadlineMs() int64 {
	ms, _ := strconv.ParseInt(string(m.Value), 10, 64)
	return ms
}

// A Step sets or removes one part of a Redis stream. It is a verb and its arguments, such as "entry", an id, and
// fields with their values. docs/streams.md lists the verbs.
type Step = [][]byte

// Op is what a change does.
type Op uint8

// The ops.
const (
	OpPut    Op = iota // replaces the value and deadline
	OpPatch            // changes part of a collection and keeps its deadline
	OpTouch            // replaces the deadline
	OpDelete           // removes the key
	OpExpire           // removes the key; carries its last value, up to 64 KiB
	OpClear            // removes every key of the partition

	// The ops below come only if Config.Accept lists them.

	OpOverwrite // writes Value into a string at Index, after zeros if the string is shorter
	OpCut       // removes Remove members of a sorted set, from the rank Index on
	// OpTouchFields replaces the deadlines of a hash's Members (see Member.DeadlineMs). A put or patch of a field takes its deadline away.
	OpTouchFields
	// OpExpireFields removes a hash's Members at their deadlines, of which DeadlineMs is the latest. Each has its last value, or
	// nil if that is over 64 KiB. If they were the last, an OpDelete follows.
	OpExpireFields
	// OpRename gives Key the value and deadlines of the key that Value names, in place of any that it had. An OpDelete of
	// that key follows. It comes only for a very large value, and only if Config.Prefixes cover both names.
	OpRename
	OpEvict // removes the key of a cache to make room. A consumer that does not accept it gets an OpDelete.
)

var opNames = []string{"put", "patch", "touch", "delete", "expire", "clear", "overwrite", "cut", "touch-fields", "expire-fields", "rename", "evict"}

func (o Op) String() string { return nameOf(opNames, o) }

// ParseOp returns the op that has a name.
func ParseOp(name string) (Op, error) {
	o, ok := named[Op](opNames, []byte(name))
	if !ok {
		return 0, fmt.Errorf("%q is none of the ops %v", name, opNames)
	}
	return o, nil
}

// Type is the type of a change's value.
type Type uint8

// The types.
const (
	TypeNone Type = iota
	TypeString
	TypeHash
	TypeSet
	TypeZSet
	TypeList
	TypeStream // a Redis stream. It comes only with Config.RedisStreams.
)

var typeNames = []string{"none", "string", "hash", "set", "zset", "list", "stream"}

func (t Type) String() string { return nameOf(typeNames, t) }

func nameOf[T ~uint8](names []string, v T) string {
	if int(v) < len(names) {
		return names[v]
	}
	return strconv.Itoa(int(v))
}

func named[T ~uint8](names []string, text []byte) (T, bool) {
	for i, name := range names {
		if name == string(text) {
			return T(i), true
		}
	}
	return 0, false
}
