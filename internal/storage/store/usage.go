package store

import (
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store/arena"
)

// MemoryBytes estimates what a key takes, or is 0 if it is missing.
func (tx *Tx) MemoryBytes(key []byte) int {
	return tx.Get(key).memoryBytes() + tx.FieldDeadlines(key).set.memoryBytes()
}

// memoryBytes takes a large collection's items to be of one size, and its tables and trees to be as full as they usually are.
func (v Value) memoryBytes() int {
	const tableBytes, treeBytes = slotBytes * 4 / 3, leafBytes / fanout * 3 / 2 // for each key, and each item
	if !v.Exists() {
		return 0
	}
	bytes := tableBytes + arena.Round(v.entry.size())
	if !v.isLarge() {
		return bytes
	}
	each, lengths := treeBytes, 2
	switch v.Type() {
	case record.SortedSet:
		each *= 2
	case record.List:
		each, lengths = leafBytes/fanout, 1
	}
	return bytes + v.Len()*(each+arena.Round(shortHeaderBytes+v.EncodedBytes()/v.Len()-lengths))
}
