package admin

import (
	"slices"
	"time"

	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/eviction"
)

// Status is the state of a cluster, as `baton status --json` prints it.
type Status struct {
	// Healthy says that the cluster is complete, and that no node is at a limit which refuses writes.
	Healthy bool `json:"healthy"`
	// Complete says that every partition is serving, with all its copies.
	Complete bool `json:"complete"`
	// Settled says that it is complete, every role is where the plan wants it, every copy has its history, and no new node is about to get some.
	Settled    bool     `json:"settled"`
	Cluster    string   `json:"cluster"`
	History    string   `json:"history"`
	Backup     string   `json:"backup,omitempty"` // the one that it was restored from
	Controller string   `json:"controller"`       // empty while there is none
	Copies     int      `json:"copies"`
	MinCopies  int      `json:"min_copies"`
	Problems   []string `json:"problems"` // with the cluster as a whole
	Warnings   []string `json:"warnings"` // risks that leave it healthy
	// ClockSkew is how far the clock by which deadlines are kept is ahead of the time of day, in seconds.
	// It is zero unless the nodes' clocks have been corrected.
	ClockSkew float64 `json:"clock_skew"`
	// LeapEpoch is that to which all partitions last leapt, at a restore or with a new map. It is 0 if they never have,
	// and from nodes up to release 0.4.0.
	LeapEpoch uint32 `json:"leap_epoch,omitempty"`
	// Level is the cluster's format level. A node of release 0.3 leaves it out.
	Level   format.Level `json:"level"`
	Upgrade *Upgrade     `json:"upgrade,omitempty"` // nil at the latest level
	Reign   *Reign       `json:"reign,omitempty"`   // nil unless it has been a standby, or is fenced
	// Withheld says that the user has limits, and gets 0 for each figure to which other users add.
	Withheld bool `json:"withheld,omitempty"`

	Nodes       []Node       `json:"nodes"`
	Partitions  []Partition  `json:"partitions"` // of database 0
	Databases   []Database   `json:"databases"`  // those above 0 that are in use
	Consumers   []Consumer   `json:"consumers"`
	Archives    []Archive    `json:"archives,omitempty"`
	RoleChanges []RoleChange `json:"role_changes"` // the most recent, newest first
	Gateways    []Gateway    `json:"gateways"`     // those that have a link
	Keys
}

// Node is the state of one node.
type Node struct {
	Name        string       `json:"name"`
	Addr        string       `json:"addr"`
	PeerAddr    string       `json:"peer_addr"`
	HTTPAddr    string       `json:"http_addr"`
	Cluster     string       `json:"cluster"` // empty until it has joined one
	Zone        string       `json:"zone"`
	Machine     string       `json:"machine"`
	Up          bool         `json:"up"`
	Voter       bool         `json:"voter"`
	Excused     bool         `json:"excused,omitempty"` // it lost its vote while it was dead
	Drained     bool         `json:"drained"`
	Problem     string       `json:"problem,omitempty"`
	Actives     int          `json:"actives"`
	Replicas    int          `json:"replicas"`
	Pending     int          `json:"pending"`
	FolderLevel format.Level `json:"folder_level,omitempty"` // which a release must know to open its folder
	Program
	Usage
}

// Usage is what a node measures about itself. It is zero for a node that did not answer.
type Usage struct {
	Keys         int64  `json:"keys"` // in its active copies
	MemoryBytes  int64  `json:"memory_bytes"`
	MemoryLimit  int64  `json:"memory_limit"`
	HistoryBytes int64  `json:"history_bytes"`
	DiskFree     int64  `json:"disk_free"`
	DamagedFiles int64  `json:"damaged_files"` // found since it started
	Connections  int64  `json:"connections"`
	Streams      int64  `json:"streams"`
	Reads        uint64 `json:"reads"`  // since it started
	Writes       uint64 `json:"writes"` // since it started
	// ReadP99 and WriteP99 cover a second that ended within the last one, in seconds.
	ReadP99  float64 `json:"read_p99"`
	WriteP99 float64 `json:"write_p99"`
	// ClockOffset is how far its wall clock is ahead of the cluster's time of day, in seconds.
	ClockOffset float64 `json:"clock_offset"`
	// LackingHistory counts its copies that are still fetching older history.
	LackingHistory int `json:"lacking_history"`
	// Orphans counts the files in its folder with changes that a forced recovery gave up.
	Orphans int `json:"orphans,omitempty"`
	// Tails counts those with a partition's last changes, which a restart, a promotion or damage cut off.
	Tails int `json:"tails,omitempty"`
	// HistoryWarning names a named consumer whose unread history is over the budget, or has taken half of its room, or says that it has none.
	HistoryWarning string `json:"history_warning,omitempty"`
	LastTrims      []Trim `json:"last_trims,omitempty"` // one for each cause, since it started
}

// Trim is a node's giving up of history: the cause that it states, and its figures and settings then.
type Trim struct {
	Cause           string        `json:"cause"`
	Through         []Trimmed     `json:"through"`
	HistoryBytes    int64         `json:"history_bytes"`
	FreeBytes       int64         `json:"free_bytes"`
	DiskBytes       int64         `json:"disk_bytes"`
	JournalBytes    int64         `json:"journal_bytes"`
	Budget          int64         `json:"budget"`
	BudgetIsDefault bool          `json:"budget_is_default"`
	AgeLimit        time.Duration `json:"age_limit_ns"`
}

// Trimmed is the last change of a partition that a node has given up for some cause.
type Trimmed struct {
	Partition int    `json:"partition"`
	Seq       uint64 `json:"seq"`
}

// Partition is the state of one partition.
type Partition struct {
	ID       int      `json:"id"`
	Epoch    uint32   `json:"epoch"`
	Active   string   `json:"active"`
	Replicas []string `json:"replicas"`
	Pending  []string `json:"pending"`
	Absent   []string `json:"absent,omitempty"` // nodes of its set that are down, and that it still counts on
	Seq      uint64   `json:"seq"`              // the last saved change
	Serving  bool     `json:"serving"`
	Problem  string   `json:"problem,omitempty"` // why it is not serving
	Plan     []string `json:"plan"`              // where its copies belong, active first
	Settled  bool     `json:"settled"`           // its roles match the plan
	// Recovered is its epoch after the last `baton recover`, which may have given up saved writes, or 0.
	Recovered uint32 `json:"recovered,omitempty"`

	Rate        int64 `json:"rate"` // commands a second
	Keys        int64 `json:"keys"`
	MemoryBytes int64 `json:"memory_bytes"` // of one copy
}

// Database is the state of a database above 0.
type Database struct {
	Number      int             `json:"database"`
	Keys        int64           `json:"keys"`
	MemoryBytes int64           `json:"memory_bytes"` // of one copy
	MemoryLimit int64           `json:"memory_limit"` // or 0
	Evicts      eviction.Policy `json:"evicts,omitempty" cbor:",omitempty"`
	Partition   Partition       `json:"partition"`
	Withheld    bool            `json:"withheld,omitempty"` // as in Status
}

// AllPartitions lists those of database 0, and then those of the other databases in use.
func (s *Status) AllPartitions() []Partition {
	all := slices.Clone(s.Partitions)
	for _, d := range s.Databases {
		all = append(all, d.Partition)
	}
	return all
}

// Consumer is a named consumer's progress, over all partitions.
type Consumer struct {
	Name       string  `json:"name"`
	Partitions int     `json:"partitions"`
	Databases  []int   `json:"databases"`   // in which it has positions
	LagChanges uint64  `json:"lag_changes"` // the sum
	LagSeconds float64 `json:"lag_seconds"` // the age of the oldest unread change
}

// Archive is one that the cluster keeps history for. It is listed among the consumers too.
type Archive struct {
	Name       string  `json:"name"`
	Marked     bool    `json:"marked"`      // so it can be restored
	AgeSeconds float64 `json:"age_seconds"` // of its newest mark, or else of itself
	MarkMs     int64   `json:"mark_ms"`     // the time of that mark on the steady clock, or 0
}

// RoleChange is the epochs that one map gave one active for one cause, described by the slowest to open.
type RoleChange struct {
	Time      time.Time `json:"time"`
	Map       uint64    `json:"map"` // its index, as in the logs
	Count     int       `json:"count"`
	Partition int       `json:"partition"`
	Epoch     uint32    `json:"epoch"`
	Active    string    `json:"active"`
	Cause     string    `json:"cause"`
	Seconds   float64   `json:"seconds"`          // from learning of the epoch to serving
	Failed    string    `json:"failed,omitempty"` // why it missed its deadline
}

// Branch is one entry of a partition's failover log.
type Branch struct {
	ID    string `json:"id"`
	Epoch uint32 `json:"epoch"`
	Seq   uint64 `json:"seq"`   // the last change before it
	Index uint64 `json:"index"` // of its record
	// Recovery is the id of the restore or forced recovery that began it, or in the oldest branch of the last before it.
	Recovery string `json:"recovery,omitempty"`
}
