// Package span says where the keys of a transaction across partitions are, and which of them is its home.
package span

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/once"
)

// maxCandidates is how many of a crossing's slots may become its home.
const maxCandidates = 2 * once.MaxPartitions

// Span is where a crossing's keys are.
type Span struct {
	Partitions []int        // in the order in which they are named
	Slots      []int        // the first few
	wide       map[int]bool // the same partitions, once they are too many to search
}

// Add includes the slot of a key.
func (s *Span) Add(slot int, settings *partmap.Settings) {
	s.addPartition(int(settings.PartitionOf(slot)))
	s.addCandidate(slot)
}

func (s *Span) addPartition(p int) {
	if s.Has(p) {
		return
	}
	s.Partitions = append(s.Partitions, p)
	if len(s.Partitions) <= once.MaxPartitions {
		return
	}
	if s.wide == nil {
		s.wide = map[int]bool{}
	}
	for _, p := range s.Partitions[len(s.wide):] {
		s.wide[p] = true
	}
}

func (s *Span) addCandidate(slot int) {
	if len(s.Slots) < maxCandidates && !slices.Contains(s.Slots, slot) {
		s.Slots = append(s.Slots, slot)
	}
}

// Merge includes another span.
func (s *Span) Merge(other *Span) {
	for _, p := range other.Partitions {
		s.addPartition(p)
	}
	for _, slot := range other.Slots {
		s.addCandidate(slot)
	}
}

// Has reports whether it includes a partition.
func (s *Span) Has(partition int) bool {
	if s.wide != nil {
		return s.wide[partition]
	}
	return slices.Contains(s.Partitions, partition)
}

// RouteName hashes the partitions, in any order. Routes whose names collide only share their lanes.
func (s *Span) RouteName() (name uint64) {
	for _, p := range s.Partitions {
		mixed := uint64(p+1) * 0x9e3779b97f4a7c15
		name += mixed * (mixed >> 32)
	}
	return name
}
