package backup

import (
	"slices"

	"example.com/baton/internal/storage/eviction"
)

// Database is a database above 0 that was in use. It has one partition, numbered after those of database 0.
type Database struct {
	Number      int
	MemoryLimit int64           `cbor:",omitempty"`
	Evicts      eviction.Policy `cbor:",omitempty"`
	File        File
}

func (m *Manifest) partitionOf(d Database) int { return len(m.Files) + d.Number - 1 }

// Partitions counts those of every database.
func (m *Manifest) Partitions() int { return len(m.Files) + len(m.Databases) }

// partitions lists those that have a file, of every database.
func (m *Manifest) partitions() (all []int) {
	for p := range m.Files {
		all = append(all, p)
	}
	for _, d := range m.Databases {
		all = append(all, m.partitionOf(d))
	}
	return all
}

// file returns the description of a partition's file, or nil if the backup has none.
func (m *Manifest) file(p int) *File {
	if p < len(m.Files) {
		return &m.Files[p]
	}
	if i := slices.IndexFunc(m.Databases, func(d Database) bool { return m.partitionOf(d) == p }); i >= 0 {
		return &m.Databases[i].File
	}
	return nil
}
