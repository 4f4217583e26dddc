package store

import (
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store/arena"
)

// MemoryBytes estimates what a key takes, or is 0 if it is missing.
func (tx *Tx) MemoryBytes(key []byte) int {
	return tx.Examine(key).memoryBytes() + tx.FieldDeadlines(key).set.memoryBytes()
}

// tableBytes is a key's part of a table that is as full as usual.
const tableBytes = slotBytes * 4 / 3

// LoadedBytes estimates what one change of a snapshot takes once it is loaded.
func LoadedBytes(c *record.Change) (bytes int) {
	t, run := c.Type, c.Value
	switch {
	case c.Op == record.TouchFields:
		t = record.SortedSet
	case c.Op == record.Patch && t == record.List:
		_, _, run, _ = record.CutSplice(run)
	}
	count := 0
	if t != record.String {
		count, _ = checkItems(run, t, c.Op == record.Patch) // loading it would find any fault
	}
	if t == record.String || c.Op != record.Patch && t != record.Timeline && fitsPacked(count, len(run)) {
		return tableBytes + arena.Round(shortHeaderBytes+len(c.Key)+len(run))
	}
	if c.Op != record.Patch {
		bytes = tableBytes + len(c.Key) + leafBytes
	}
	return bytes + largeBytes(t, count, len(run))
}

func (v Value) memoryBytes() int {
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
