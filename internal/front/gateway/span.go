package gateway

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/once"
)

// maxCandidates is how many of a crossing's slots may become its home.
const maxCandidates = 2 * once.MaxPartitions

// span is where a crossing's keys are.
type span struct {
	partitions []int        // in the order in which they are named
	slots      []int        // the first few
	wide       map[int]bool // the same partitions, once they are too many to search
}

func (s *span) add(slot int, settings *partmap.Settings) {
	s.addPartition(int(settings.PartitionOf(slot)))
	s.addCandidate(slot)
}

func (s *span) addPartition(p int) {
	if s.has(p) {
		return
	}
	s.partitions = append(s.partitions, p)
	if len(s.partitions) <= once.MaxPartitions {
		return
	}
	if s.wide == nil {
		s.wide = map[int]bool{}
	}
	for _, p := range s.partitions[len(s.wide):] {
		s.wide[p] = true
	}
}

func (s *span) addCandidate(slot int) {
	if len(s.slots) < maxCandidates && !slices.Contains(s.slots, slot) {
		s.slots = append(s.slots, slot)
	}
}

func (s *span) merge(other *span) {
	for _, p := range other.partitions {
		s.addPartition(p)
	}
	for _, slot := range other.slots {
		s.addCandidate(slot)
	}
}

func (s *span) has(partition int) bool {
	if s.wide != nil {
		return s.wide[partition]
	}
	return slices.Contains(s.partitions, partition)
}
