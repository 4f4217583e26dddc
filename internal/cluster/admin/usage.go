package admin

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"example.com/baton/internal/storage/eviction"
)

const (
	// ListedKeys is how many hot keys a status lists, and how many large ones.
	ListedKeys = 10
	// KeyNameBytes is how much of a key's name it shows.
	KeyNameBytes = 128
)

// Key is a key that stands out.
type Key struct {
	// Name is as KeyName gives it, and is empty unless an administrator asked.
	Name      string `json:"name,omitempty"`
	Partition int    `json:"partition"`
	Rate      int64  `json:"rate,omitempty"`  // of a hot key: commands a second, estimated
	Type      string `json:"type,omitempty"`  // of a large key
	Bytes     int64  `json:"bytes,omitempty"` // of a large key's name and value
}

// Keys lists the hottest and the largest keys of a node or of the cluster, highest first.
type Keys struct {
	Hot   []Key `json:"hot_keys" cbor:",omitempty"`
	Large []Key `json:"large_keys" cbor:",omitempty"`
}

// Add merges other's keys into these, and keeps the highest. A key whose partition has just moved may be in both.
func (k *Keys) Add(other Keys) {
	k.Hot, k.Large = highest(k.Hot, other.Hot), highest(k.Large, other.Large)
}

func highest(a, b []Key) (kept []Key) {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b Key) int {
		return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.Name, b.Name))
	})
	for _, k := range all {
		if len(kept) < ListedKeys && !slices.ContainsFunc(kept, func(had Key) bool { return had.Name == k.Name && had.Partition == k.Partition }) {
			kept = append(kept, k)
		}
	}
	return kept
}

// KeyName turns a key, which may hold any bytes, into text that is safe to show. Unless it is plain,
// it is quoted as in Go. A long one is cut short, and followed by an ellipsis outside the quotes.
func KeyName(key string) string {
	if len(key) > KeyNameBytes {
		return strconv.Quote(key[:KeyNameBytes]) + "…"
	}
	if key == "" || strings.ContainsFunc(key, func(r rune) bool { return !unicode.IsPrint(r) || r == unicode.ReplacementChar || r == ' ' || r == '"' }) {
		return strconv.Quote(key)
	}
	return key
}

// Gateway is what a gateway reports of itself.
type Gateway struct {
	ID string `json:"id"` // random, for one run
	// Name is the address that its links come from, with the port that its clients use.
	// A sidecar's own address would be that of every other.
	Name string `json:"name"`
	// User is that of the link which brought the report, if it has logged in. Any user can send one.
	User string `json:"user,omitempty"`
	Program
	Uptime int64 `json:"uptime"` // in seconds

	Connections int     `json:"connections"`
	Rate        int64   `json:"rate"`        // commands a second that needed a node
	P99         float64 `json:"p99"`         // of its reads or its writes, whichever is higher, in seconds
	Unknown     uint64  `json:"unknown"`     // errors since it started
	Unavailable uint64  `json:"unavailable"` // errors since it started
}

// Moment is the load at one time.
type Moment struct {
	Time      int64   `json:"time"`       // in Unix milliseconds
	ReadRate  float32 `json:"read_rate"`  // a second
	WriteRate float32 `json:"write_rate"` // a second
	ReadP99   float32 `json:"read_p99"`   // of the slowest node, in seconds
	WriteP99  float32 `json:"write_p99"`
}

// Totals sums up some nodes, or the cluster.
type Totals struct {
	Moment
	// MemoryBytes and MemoryLimit are divided by the number of copies, so they are what one server would need and have.
	MemoryBytes int64      `json:"memory_bytes"`
	MemoryLimit int64      `json:"memory_limit"`
	Databases   []KeyCount `json:"databases"` // by number
	// Evicts has the policies of the databases that evict, by number.
	Evicts map[int]eviction.Policy `json:"evicts,omitempty" cbor:",omitempty"`
	// Covers is the sum of Share over the partitions that were counted.
	Covers uint64 `json:"-" cbor:",omitempty"`
	// CoveredAt is the last Time at which that was each of the cluster's partitions, once.
	CoveredAt int64 `json:"-" cbor:",omitempty"`
	Counts
}

// Share scatters partitions' numbers, so that one that is counted twice does not make up for one that is missed.
func Share(partition int) uint64 {
	x := uint64(partition+1) * 0x9e3779b97f4a7c15
	return (x ^ x>>29) * 0xbf58476d1ce4e5b9
}

// Counts only rise.
type Counts struct {
	Hits    uint64 `json:"hits"`
	Misses  uint64 `json:"misses"`
	Expired uint64 `json:"expired"`
	Evicted uint64 `json:"evicted" cbor:",omitempty"`
}

// KeyCount counts the keys of one database.
type KeyCount struct {
	Keys     int64 `json:"keys"`
	Expiring int64 `json:"expiring"`
}

// Add adds other nodes' totals to these.
func (t *Totals) Add(o *Totals) {
	t.ReadRate, t.WriteRate = t.ReadRate+o.ReadRate, t.WriteRate+o.WriteRate
	t.ReadP99, t.WriteP99 = max(t.ReadP99, o.ReadP99), max(t.WriteP99, o.WriteP99)
	t.MemoryBytes, t.MemoryLimit = t.MemoryBytes+o.MemoryBytes, t.MemoryLimit+o.MemoryLimit
	t.Counts, t.Covers = t.Plus(o.Counts), t.Covers+o.Covers
	if t.Evicts == nil {
		t.Evicts = o.Evicts
	}
	for number, d := range o.Databases {
		t.AddKeys(number, d)
	}
}

// AddKeys adds to a database.
func (t *Totals) AddKeys(number int, d KeyCount) {
	if d.Keys == 0 {
		return
	}
	for len(t.Databases) <= number {
		t.Databases = append(t.Databases, KeyCount{})
	}
	t.Databases[number].Keys += d.Keys
	t.Databases[number].Expiring += d.Expiring
}

// Plus returns the sum.
func (c Counts) Plus(o Counts) Counts {
	return Counts{c.Hits + o.Hits, c.Misses + o.Misses, c.Expired + o.Expired, c.Evicted + o.Evicted}
}

// Since returns the rise from an earlier reading.
func (c Counts) Since(o Counts) Counts {
	return Counts{c.Hits - o.Hits, c.Misses - o.Misses, c.Expired - o.Expired, c.Evicted - o.Evicted}
}
