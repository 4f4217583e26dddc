package record

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"sort"
	"strconv"
)

// BranchID names the part of a log that one epoch's active wrote. The epoch is
// the high half, so ids are ordered; the low half is random, so a restored
// cluster cannot repeat one. Zero is the empty log's branch.
type BranchID uint64

// NewBranchID returns an id for epoch e.
func NewBranchID(e Epoch, random uint32) BranchID { return BranchID(e)<<32 | BranchID(random) }

// These tags end the id of a Lossy branch that Mends, or is only Doubted. Every release stores and passes on an id as it
// is, so they need no format level. An earlier release may have drawn one by chance, which costs consumers a needless snapshot.
const mendTag, doubtTag, tagMask BranchID = 0x6d64, 0x6462, 0xffff

// restartTag likewise ends the id of a branch that Restarts. It is short, since only the random bits tell two starts from
// one old disk apart. One that an earlier release has drawn by chance costs at most a needless tail (history.Orphan).
const restartTag, restartMask BranchID = 0x72, 0xff

// Epoch is the epoch that opened the branch.
func (id BranchID) Epoch() Epoch { return Epoch(id >> 32) }

func (id BranchID) String() string {
	var raw [8]byte // not Sprintf, since each stream that opens is told up to 256 of these
	binary.BigEndian.PutUint64(raw[:], uint64(id))
	return hex.EncodeToString(raw[:])
}

// ParseBranchID undoes String.
func ParseBranchID(s string) (BranchID, error) {
	id, err := strconv.ParseUint(s, 16, 64)
	return BranchID(id), err
}

// Branch is one entry of a failover log.
type Branch struct {
	ID    BranchID
	Index Index // of the branch record
	Seq   Seq   // of the last change before it
	// Lossy marks the first branch after a restore or a forced recovery, where saved changes may have been lost.
	Lossy bool
	// PrunedLoss is set if the branch is Lossy only in place of that one, which has been pruned.
	PrunedLoss BranchID `cbor:",omitempty"`
	// Unnamed says that PrunedLoss had itself only stood in for the loss, below level 4. Copies differ in which branch did.
	Unnamed bool `cbor:",omitempty"`
	// LossMs is the time of the branch record, if that is Lossy.
	LossMs int64 `cbor:",omitempty"`
	// SkewMs is how far the times in the branch's records are ahead of the time of day.
	SkewMs int64 `cbor:",omitempty"`
	// LevelMs is when the partition's time catches up with its active's clock, or 0 if it began level. It is
	// negated if the time began ahead.
	LevelMs int64 `cbor:",omitempty"`
	// Node and Boot name its active, by whose clock its times go. They are 0 below format level 4.
	Node uint32 `cbor:",omitempty"`
	Boot uint64 `cbor:",omitempty"`
}

// Mends reports that the branch's forced recovery took keys which the records before it do not add up to.
func (b Branch) Mends() bool { return b.Lossy && b.ID&tagMask == mendTag }

// Doubted reports that it may have. A damaged copy does not know.
func (b Branch) Doubted() bool { return b.Mends() || b.Lossy && b.ID&tagMask == doubtTag }

// Restarts reports that the branch began on a log as a disk gave it back. That disk may have been old.
func (b Branch) Restarts() bool { return b.ID&restartMask == restartTag }

// Tag says whether a new branch mends, or else begins on a damaged copy. Only a Lossy one is marked for either, and only
// another as one that restarts.
func (b *Branch) Tag(mends, damaged, restarts bool) {
	switch {
	case b.Lossy && mends:
		b.ID = b.ID&^tagMask | mendTag
	case b.Lossy && damaged:
		b.ID = b.ID&^tagMask | doubtTag
	case !b.Lossy && restarts:
		b.ID = b.ID&^restartMask | restartTag
	case b.Doubted(), b.Restarts():
		b.ID ^= 1
	}
}

const branchBodyBytes, skewBytes, levelBytes, activeBytes = 9, 8, 8, 12

func isBranch(body []byte) bool {
	extra := len(body) - branchBodyBytes
	return extra == 0 || extra == skewBytes || extra == skewBytes+levelBytes || extra == skewBytes+levelBytes+activeBytes
}

// Record encodes b as | id: 8 | lossy: 1 | skew: 8 | level: 8 | node: 4, boot: 8 |, without the zeros among the last
// three at the end.
func (b Branch) Record(timeMs int64) Record {
	body := append(binary.LittleEndian.AppendUint64(Start(nil), uint64(b.ID)), 0)
	if b.Lossy {
		body[len(body)-1] = 1
	}
	if b.SkewMs != 0 || b.LevelMs != 0 || b.Node != 0 {
		body = binary.LittleEndian.AppendUint64(body, uint64(b.SkewMs))
	}
	if b.LevelMs != 0 || b.Node != 0 {
		body = binary.LittleEndian.AppendUint64(body, uint64(b.LevelMs))
	}
	if b.Node != 0 {
		body = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(body, b.Node), b.Boot)
	}
	return Finish(body, KindBranch, b.Seq, timeMs)
}

// Branch decodes a record of KindBranch that stands at index i.
func (r Record) Branch(i Index) Branch {
	b := Branch{ID: BranchID(binary.LittleEndian.Uint64(r.Body())), Index: i, Seq: r.Seq(), Lossy: r.Body()[8] != 0}
	if b.Lossy {
		b.LossMs = r.TimeMs()
	}
	var rest [skewBytes + levelBytes + activeBytes]byte
	copy(rest[:], r.Body()[branchBodyBytes:])
	b.SkewMs, b.LevelMs = int64(binary.LittleEndian.Uint64(rest[:])), int64(binary.LittleEndian.Uint64(rest[8:]))
	b.Node, b.Boot = binary.LittleEndian.Uint32(rest[16:]), binary.LittleEndian.Uint64(rest[20:])
	return b
}

// FailoverLog lists a log's branches, oldest first. The oldest may have been pruned.
type FailoverLog []Branch

// Find returns the place of the branch that holds record i, or -1 if it is not listed.
func (f FailoverLog) Find(i Index) int {
	if n := len(f) - 1; n < 0 || f[n].Index <= i {
		return n
	}
	return sort.Search(len(f), func(k int) bool { return f[k].Index > i }) - 1
}

// At returns the branch that holds record i, or zero if it is not listed.
func (f FailoverLog) At(i Index) BranchID {
	if k := f.Find(i); k >= 0 {
		return f[k].ID
	}
	return 0
}

// SkewAt returns the skew of the branch that holds record i, or of the oldest if that is not listed.
func (f FailoverLog) SkewAt(i Index) int64 {
	if len(f) == 0 {
		return 0
	}
	return f[max(f.Find(i), 0)].SkewMs
}

// Point is a place in a log: the state after a record.
type Point struct {
	Index Index
	Seq   Seq
}

// end returns where the k-th branch ends, in a log that ends at last.
func (f FailoverLog) end(k int, last Point) Point {
	if k+1 < len(f) {
		return Point{Index: f[k+1].Index - 1, Seq: f[k+1].Seq}
	}
	return last
}

// Agree returns how far two logs are the same: to the end of their newest common
// branch, in whichever ends it first. It returns zeros if they share none. It
// decides rollback for replicas, who use the index, and for consumers, who know
// and use only the sequence.
func Agree(a FailoverLog, aLast Point, b FailoverLog, bLast Point) (BranchID, Point) {
	for i, j := len(a)-1, len(b)-1; i >= 0 && j >= 0; {
		switch {
		case a[i].ID > b[j].ID:
			i--
		case a[i].ID < b[j].ID:
			j--
		default:
			x, y := a.end(i, aLast), b.end(j, bLast)
			return a[i].ID, Point{Index: min(x.Index, y.Index), Seq: min(x.Seq, y.Seq)}
		}
	}
	return 0, Point{}
}

// RestartedWithout reports whether it took a restart for f to go on without the end of another log, with which it agrees
// up to a branch. Any other new active has every saved record, so what it lacks was never acknowledged.
func (f FailoverLog) RestartedWithout(other FailoverLog, shared BranchID) bool {
	for _, b := range f {
		if b.ID > shared && b.Restarts() {
			return true
		}
		if len(other) == 0 || b.ID > other[len(other)-1].ID {
			break
		}
	}
	return false
}

// MayShare reports, of two logs with no common branch, whether they may have changes in common all the same. Those
// would lie in branches that one of them has pruned.
func MayShare(a, b FailoverLog) bool {
	if len(a) == 0 || len(b) == 0 {
		return false
	}
	if a[0].ID > b[0].ID {
		a, b = b, a
	}
	later := slices.IndexFunc(a, func(branch Branch) bool { return branch.ID > b[0].ID })
	return b[0].Seq > 0 && (later < 0 || a[later].Seq > 0)
}

// LastLoss returns the newest branch that followed a restore or a forced recovery, even if it has been pruned, or 0.
func (f FailoverLog) LastLoss() BranchID {
	for _, b := range slices.Backward(f) {
		if b.Lossy {
			return cmp.Or(b.PrunedLoss, b.ID)
		}
	}
	return 0
}

// Prune drops the branches that end before the change at floor, the trim point. The oldest that
// stays is Lossy if any of them was, since a consumer may not have heard of the loss yet.
func (f FailoverLog) Prune(floor Seq) FailoverLog {
	n := 0
	for n+1 < len(f) && f[n+1].Seq < floor {
		n++
	}
	kept := f[n:]
	if loss := f[:n].LastLoss(); loss != 0 && !kept[0].Lossy {
		kept = slices.Clone(kept)
		kept[0].Lossy, kept[0].PrunedLoss, kept[0].Unnamed = true, loss, f[:n].LastRecovery() != loss
	}
	return kept
}
