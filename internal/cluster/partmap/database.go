package partmap

import (
	"iter"
	"slices"

	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/storage/record"
)

// Database 0 is spread over the cluster's partitions. Each database above it is one more partition, numbered after
// those, so that storage, replication and failover need not know of databases at all.
//
// Such a partition is unused until a client first asks for it: its entry has epoch 0, its plan is empty, and no node
// has a copy. So an unused database costs nothing, and a cluster or backup from before there were any needs no change.
//
// Slots are numbered on through the databases: slot s of database n is n × Slots + s. One number thus says where a
// command belongs. Clients are only ever told the hash slot, s.

// Databases is how many there are, database 0 included.
const Databases = 16

// Database is what the map knows of one above 0, besides its partition's roles.
type Database struct {
	// Restored says that the backup which the cluster was made from has it, so it is laid out with database 0.
	Restored bool `cbor:",omitempty"`
	// Served is to a database what Formed is to the cluster: an empty copy of it has lost its data.
	Served bool `cbor:",omitempty"`
	// Heavy says that it has been busy or large, so the plan keeps it apart from others that have.
	Heavy bool `cbor:",omitempty"`
	// MemoryLimit is the size at which it evicts or refuses writes that add data, or 0.
	MemoryLimit int64 `cbor:",omitempty"`
	// Evicts is set only from format level 5 on.
	Evicts eviction.Policy `cbor:",omitempty"`
	// GivenUp is the first epoch of the last line whose recovery found no copy of it. Any copy from before that is void.
	GivenUp record.Epoch `cbor:",omitempty"`
}

// DatabaseRow replaces what the map knows of a database.
type DatabaseRow struct {
	_      struct{} `cbor:",toarray"`
	Number int
	Is     Database
}

// FirstSlot returns the slot that a database's slots are numbered from.
func FirstSlot(database int) int { return database * Slots }

// DatabaseOfSlot returns a slot's database. For -1, which stands for no slot, that is 0.
func DatabaseOfSlot(slot int) int { return slot / Slots }

// HashSlot returns a slot as clients know it.
func HashSlot(slot int) int { return slot % Slots }

// Together reports whether one command may use keys of both slots.
func Together(a, b int) bool { return a == b || a >= Slots && DatabaseOfSlot(a) == DatabaseOfSlot(b) }

// AllPartitions counts database 0's partitions and those of the other databases, used or not.
func (s *Settings) AllPartitions() int { return s.Partitions + Databases - 1 }

// DatabaseOf returns the database that a partition belongs to.
func (s *Settings) DatabaseOf(p record.PartitionID) int { return max(0, int(p)-s.Partitions+1) }

// PartitionOfDatabase returns the one partition of a database above 0.
func (s *Settings) PartitionOfDatabase(database int) record.PartitionID {
	return record.PartitionID(s.Partitions + database - 1)
}

// Used yields the partitions that have copies, with their entries.
func (m *Map) Used() iter.Seq2[int, *Entry] {
	return func(yield func(int, *Entry) bool) {
		for p, e := range m.Entries {
			if e.Epoch != 0 && !yield(p, e) {
				return
			}
		}
	}
}

// UsedDatabases lists the databases above 0 that have copies.
func (m *Map) UsedDatabases() (databases []int) {
	for i, e := range m.Entries[m.Partitions:] {
		if e.Epoch != 0 {
			databases = append(databases, i+1)
		}
	}
	return databases
}

// Database returns what the map knows of a database.
func (m *Map) Database(database int) Database {
	if m.Databases == nil {
		return Database{}
	}
	return m.Databases[database]
}

// IsCache reports whether a partition's database evicts.
func (m *Map) IsCache(p record.PartitionID) bool {
	return m.Database(m.DatabaseOf(p)).Evicts != eviction.None
}

// HasCaches reports whether any database evicts.
func (m *Map) HasCaches() bool {
	return slices.ContainsFunc(m.Databases, func(d Database) bool { return d.Evicts != eviction.None })
}

// HasServed reports whether a partition is known to have served, so that an empty copy of it has lost its data.
func (m *Map) HasServed(p record.PartitionID) bool {
	if database := m.DatabaseOf(p); database != 0 {
		return m.Database(database).Served
	}
	return m.Formed
}

// SetDatabases changes a map that has not been published yet.
func (m *Map) SetDatabases(rows []DatabaseRow) {
	if len(rows) > 0 {
		m.Databases = extend(m.Databases, Databases, Database{})
	}
	for _, row := range rows {
		m.Databases[row.Number] = row.Is
	}
}

// AddDatabases gives unused databases to a map that lacks them, as one of format 1 does. Call it before the map is published.
func (m *Map) AddDatabases() {
	n := m.AllPartitions()
	m.Entries, m.Plan = extend(m.Entries, n, &Entry{}), extend(m.Plan, n, nil)
	if m.Forced != nil {
		m.Forced = extend(m.Forced, n, 0)
	}
}

// extend returns a copy of list that is filled up to n items.
func extend[T any](list []T, n int, filler T) []T {
	return slices.Concat(list, slices.Repeat([]T{filler}, n-len(list)))
}
