package admin

import "time"

// Mode is what a cluster does in a pair of regions. See cluster/partmap/reign.go.
type Mode string

// The modes. Only a Primary serves clients.
const (
	Primary Mode = "primary"
	Fenced  Mode = "fenced"  // a former primary, which has heard of a promotion
	Standby Mode = "standby" // takes the primary's records, and saves them up to its mark
	Loading Mode = "loading" // takes snapshots too, and saves records as they come, so it has no mark
)

// The ops on a pair. Each takes a Pairing, and returns the Reign after it.
const (
	// OpMirror starts a standby's next term, in Mode and past Epoch. Only a standby that stays one keeps its mark.
	OpMirror Op = "mirror"
	// OpMark commits a standby's mark, and compares the clocks. A loading standby is sent no Mark, and only compares them.
	OpMark Op = "mark"
	// OpPromote makes a standby the primary.
	OpPromote Op = "promote"
	// OpFence stops a primary for good, since its Pair has reached a later reign.
	OpFence Op = "fence"
)

// OpUsers returns a digest of each user of the node that was asked, even outside a cluster, salted with the Pair.
const OpUsers Op = "users"

// OtherUsers is the warning for Reign.OtherUsers.
const OtherUsers = "its users, rights or passwords are not the primary's, so a promotion would change who may do what: the shipper's log names them"

// OpFork returns, for each partition, the last record that a promoted cluster has of the former primary's, or 0 if its map does not say.
const OpFork Op = "fork"

// Pairing is the body of a request about a pair.
type Pairing struct {
	Pair   string `json:"pair,omitempty"`
	Number uint32 `json:"number,omitempty"`
	Mode   Mode   `json:"mode,omitempty"`
	Epoch  uint32 `json:"epoch,omitempty"`
	// Term and Recovery are as the shipper saw them before it asked the partitions.
	Term     uint64 `json:"term,omitempty"`
	Recovery uint64 `json:"recovery,omitempty"`
	// Mark has an index for each partition. MarkMs is the primary's time then, and NowMs one that it has reached by now.
	Mark   []uint64 `json:"mark,omitempty"`
	MarkMs int64    `json:"mark_ms,omitempty"`
	NowMs  int64    `json:"now_ms,omitempty"`
	SkewMs int64    `json:"skew_ms,omitempty"`
	// SentByMs, unless 0, is a time that the standby's steady clock had yet to pass at NowMs. It shows up a late request.
	SentByMs int64 `json:"sent_by_ms,omitempty" cbor:"-"`
	// Users has the primary's digests, for a standby's node to compare its own with from then on.
	Users map[string]string `json:"users,omitzero" cbor:"-"`
	// ArrivedMs is set by the node that is asked, from its steady clock.
	ArrivedMs int64 `json:"-" cbor:"ArrivedMs"`
	// AcceptTorn promotes a standby that has no mark, with whatever each log has.
	AcceptTorn bool `json:"accept_torn,omitempty"`
}

// StandbyInit makes a new cluster a standby. Init's History and SkewMs are the primary's too.
type StandbyInit struct {
	Pair   string `json:"pair"`
	Number uint32 `json:"number"`
	Seed   uint64 `json:"seed"` // so that a SCAN's cursor means the same in both
}

// OpStandbyInit returns the StandbyInit for a standby of this cluster.
const OpStandbyInit Op = "standby-init"

// Reign is a cluster's part in a pair.
type Reign struct {
	Pair     string `json:"pair"`   // the id of the first primary
	Number   uint32 `json:"number"` // of promotions since
	Mode     Mode   `json:"mode"`
	Term     uint64 `json:"term"`
	Recovery uint64 `json:"recovery,omitempty"`
	// Mark is the moment of the primary that a standby has whole, or that a promoted cluster went on from.
	Mark time.Time `json:"mark,omitzero"`
	// MarkAgeSeconds is about how much of the primary's time a promotion would lose. Only a standby has it.
	MarkAgeSeconds float64 `json:"mark_age_seconds,omitempty"`
	// ClockMs is the steady clock of the standby's node that answered.
	ClockMs int64 `json:"clock_ms,omitempty"`
	// OtherUsers says that this node's users, rights or passwords are not the primary's, as a shipper last told them.
	OtherUsers bool `json:"other_users,omitempty"`
	// Promoted is the epoch at which this cluster was, or 0.
	Promoted uint32 `json:"promoted,omitempty"`
}

// Part returns the cluster's Reign, even if it has never been in a pair.
func (s *Status) Part() Reign {
	if s.Reign == nil {
		return Reign{Pair: s.Cluster, Mode: Primary}
	}
	return *s.Reign
}
