package partmap

// An old disk looks just like one that was switched off at that moment. Only something outside the set can tell that
// writes followed. So the voters keep a floor for each partition: a recent saved record, which every member had synced.
// A copy that ends below it is out of date.
//
// Floors are in the Raft log, but not in the Map. They move all the time, and each new map goes to every node and client.

import (
	"cmp"
	"slices"

	"example.com/baton/internal/storage/record"
)

// KeptTurns is how many a floor has at most.
const KeptTurns = 4

// Floor is a saved record of a partition. Within a line of maps, an epoch has only one branch. It needs format level 5.
type Floor struct {
	_         struct{} `cbor:",toarray"`
	Partition record.PartitionID
	Epoch     record.Epoch // of its branch; 0 for no floor
	Index     record.Index
	Turns     []Turn // the latest, oldest first. It is never changed in place.
}

// Turn is the start of a saved branch with another active than the last. Any records that earlier branches have from
// there on were abandoned, and their clients may have been told so.
type Turn struct {
	_     struct{} `cbor:",toarray"`
	Epoch record.Epoch
	Index record.Index
	Seq   record.Seq // of the last change before it
}

// Above reports whether a log that ends at a record of an epoch lacks the floor's.
func (f Floor) Above(epoch record.Epoch, index record.Index) bool {
	return cmp.Or(cmp.Compare(f.Epoch, epoch), cmp.Compare(f.Index, index)) > 0
}

// Floors is by partition. It may be shorter than their number.
type Floors []Floor

// Of returns a partition's floor. A forced recovery ends it, since that gives saved records up.
func (fs Floors) Of(m *Map, p record.PartitionID) Floor {
	if int(p) >= len(fs) || fs[p].Epoch < m.ForcedEpoch(p) {
		return Floor{}
	}
	return fs[p]
}

// Raise takes a floor in. It returns that with only the turns that were new, and whether any of it was.
func (fs *Floors) Raise(f Floor) (news Floor, changed bool) {
	if short := int(f.Partition) + 1 - len(*fs); short > 0 {
		*fs = append(*fs, make(Floors, short)...)
	}
	own := &(*fs)[f.Partition]
	if changed = f.Above(own.Epoch, own.Index); changed {
		own.Partition, own.Epoch, own.Index = f.Partition, f.Epoch, f.Index
	}
	news = Floor{Partition: f.Partition, Epoch: own.Epoch, Index: own.Index}
	for _, t := range f.Turns {
		if n := len(own.Turns); n == 0 || own.Turns[n-1].Epoch < t.Epoch {
			own.Turns = append(slices.Clip(own.Turns[max(0, n+1-KeptTurns):]), t)
			news.Turns = append(news.Turns, t)
		}
	}
	return news, changed || news.Turns != nil
}

// Cut says that the copy which a forced recovery has kept must first drop the records after Keep, if its log ends in
// the branch of Epoch. They are from beyond a Turn. It needs format level 5.
type Cut struct {
	_         struct{} `cbor:",toarray"`
	Partition record.PartitionID
	Epoch     record.Epoch
	Keep      record.Index
}

func byPartition(c Cut, p record.PartitionID) int { return cmp.Compare(c.Partition, p) }

// CutOf returns a partition's last cut, which is zero if it has had none.
func (m *Map) CutOf(p record.PartitionID) Cut {
	if i, found := slices.BinarySearchFunc(m.Cuts, p, byPartition); found {
		return m.Cuts[i]
	}
	return Cut{}
}

func (m *Map) applyCuts(cuts []Cut) {
	if len(cuts) == 0 {
		return
	}
	all := slices.Concat(cuts, m.Cuts) // the new ones first, so that they stay
	slices.SortStableFunc(all, func(a, b Cut) int { return byPartition(a, b.Partition) })
	m.Cuts = slices.CompactFunc(all, func(a, b Cut) bool { return a.Partition == b.Partition })
}
