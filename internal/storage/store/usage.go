package store

import (
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store/arena"
)

// MemoryBytes estimates what a key takes, or is 0 if it is missing.
func (tx *Tx) MemoryBytes(key []byte) int {
	return tx.Get(key).memoryBytes() + tx.FieldDeadlines(key).set.memoryBytes()
}

func (v Value) memoryBytes() int {
	const tableBytes = slotBytes * 4 / 3
	if !v.Exists() {
		return 0
	}
	bytes := tableBytes + arena.Round(v.entry.size())
	if !v.isLarge() {
		return bytes
	}
	return bytes + largeBytes(v.Type(), v.Len(), v.AboutBytes())
}

// largeBytes estimates the memory of a large collection's items. It takes them to be of one size, and its trees to be as full as they usually are.
func largeBytes(t record.Type, items, encodedBytes int) int {
	each, lengths := leafBytes/fanout*3/2, 2
	switch t {
	case record.SortedSet:
		each *= 2
	case record.List:
		each, lengths = leafBytes/fanout, 1
	}
	return items * (each + arena.Round(shortHeaderBytes+encodedBytes/max(items, 1)-lengths))
}
