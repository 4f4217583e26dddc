package check

import (
	"cmp"
	"slices"
	"sort"
)

// Part names the transaction across partitions whose changes an event has.
type Part struct {
	ID         string
	Partitions []int
}

func (p *parser) part(detail any) *Part {
	items := as[[]any](p, detail)
	if len(items) < 3 {
		p.fail(detail, "an id and two partitions or more")
		return nil
	}
	part := &Part{ID: p.id(items[0])}
	for _, item := range items[1:] {
		part.Partitions = append(part.Partitions, int(as[int64](p, item)))
	}
	return part
}

// shownPart is where a crossing's mark is in a stream.
type shownPart struct {
	seq      int64
	crossing int // its serial
}

// sighting is a delivery of that change to a consumer which accepts parts.
type sighting struct {
	shownPart
	partition int
	read      int // its serial
	name      *Part
	crowded   bool // its event has another transaction too
}

func (k *checker) noteSightings(p *partition, marks []shownPart) {
	slices.SortStableFunc(marks, func(a, b shownPart) int { return int(a.seq - b.seq) })
	for _, d := range p.deliveries {
		if p.id >= k.count || !d.stream.request.accepts("part") || !k.afterLoss(d.stream.call) {
			continue
		}
		crowded := len(d.Changes) > 0 && slices.ContainsFunc(d.Changes[:len(d.Changes)-1], func(c Change) bool { return c.Last })
		for _, s := range marks[sort.Search(len(marks), func(i int) bool { return marks[i].seq > d.after }):] {
			if s.seq > d.Seq {
				break
			}
			k.crossings.sightings = append(k.crossings.sightings, sighting{s, p.id, d.Serial, d.Part, crowded})
		}
	}
}

// checkParts requires that a consumer which accepts parts can put each crossing together.
func (k *checker) checkParts() {
	names, taken := map[int]*Part{}, map[string]*crossing{}
	within := func(some, all []int) bool {
		return !slices.ContainsFunc(some, func(p int) bool { return !slices.Contains(all, p) })
	}
	anyNames := map[int]*Part{}
	for _, s := range k.crossings.sightings {
		anyNames[s.crossing] = cmp.Or(anyNames[s.crossing], s.name)
	}
	for _, s := range k.crossings.sightings {
		x, first := k.crossings.all[s.crossing], names[s.crossing]
		var why string
		switch {
		case s.name == nil && within(x.surely, []int{s.partition}):
			continue
		case s.name == nil:
			why = "is not named"
		case !within(x.surely, s.name.Partitions),
			!within(s.name.Partitions, x.perhaps) && !within(s.name.Partitions, x.run.partitionsWith(s.crossing, s.name.ID, anyNames)):
			why = "lists the wrong partitions"
		case first != nil && (first.ID != s.name.ID || !slices.Equal(first.Partitions, s.name.Partitions)):
			why = "is named otherwise in another stream"
		case first == nil && taken[s.name.ID] != nil && (x.run == nil || taken[s.name.ID].run != x.run):
			why = "has the name of another"
		case s.crowded:
			why = "shares its event with another"
		default:
			names[s.crossing], taken[s.name.ID] = s.name, x
			continue
		}
		k.violate(RuleParts, "partition %d: the transaction at %d %s", s.partition, s.seq, why).by(k.recall(s.crossing), k.recall(s.read))
	}
}
