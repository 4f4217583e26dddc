package check

import (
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
	*logged
	whole *call
	// It has changed all of the surely partitions, and none but the perhaps.
	surely, perhaps []int
}

// checkParts requires that a consumer which accepts parts can put each crossing together.
func (k *checker) checkParts() {
	shown := map[int][]shownPart{}
	for _, parts := range k.crossings.all {
		k.noteShown(shown, parts)
	}
	names, wholes := map[*call]*Part{}, map[string]*call{}
	for id := range k.count {
		marks := shown[id]
		slices.SortStableFunc(marks, func(a, b shownPart) int { return int(a.Seq - b.Seq) })
		for i := 0; len(marks) > 0 && i < len(k.partitions[id].deliveries); i++ {
			d := k.partitions[id].deliveries[i]
			if !d.stream.request.accepts("part") || !k.afterLoss(d.stream.call) {
				continue
			}
			for _, s := range marks[sort.Search(len(marks), func(i int) bool { return marks[i].Seq > d.after }):] {
				if s.Seq > d.Seq {
					break
				}
				k.checkPart(k.partitions[id], d, s, names, wholes)
			}
		}
	}
}

func (k *checker) noteShown(shown map[int][]shownPart, parts []*call) {
	var surely, perhaps []int
	var changes []*logged
	for _, part := range parts {
		tag, _, _ := shape(part)
		p := PartitionOf(tag, k.count)
		perhaps = append(perhaps, p)
		if change := k.partition(p).marks[part.Mark]; change != nil && change.Seq > 0 && k.afterLoss(part) {
			surely, changes = append(surely, p), append(changes, change)
		}
	}
	for i, p := range surely {
		shown[p] = append(shown[p], shownPart{changes[i], parts[0].whole, surely, perhaps})
	}
}

func (k *checker) checkPart(p *partition, d delivery, s shownPart, names map[*call]*Part, wholes map[string]*call) {
	within := func(some, all []int) bool {
		return !slices.ContainsFunc(some, func(p int) bool { return !slices.Contains(all, p) })
	}
	first := names[s.whole]
	var why string
	switch {
	case d.Part == nil && within(s.surely, []int{p.id}):
		return
	case d.Part == nil:
		why = "is not named"
	case !within(s.surely, d.Part.Partitions) || !within(d.Part.Partitions, s.perhaps):
		why = "lists the wrong partitions"
	case first != nil && (first.ID != d.Part.ID || !slices.Equal(first.Partitions, d.Part.Partitions)):
		why = "is named otherwise in another stream"
	case first == nil && wholes[d.Part.ID] != nil:
		why = "has the name of another"
	case len(d.Changes) > 0 && slices.ContainsFunc(d.Changes[:len(d.Changes)-1], func(c Change) bool { return c.Last }):
		why = "shares its event with another"
	default:
		names[s.whole], wholes[d.Part.ID] = d.Part, s.whole
		return
	}
	k.violate(RuleParts, "partition %d: the transaction at %d %s", p.id, s.Seq, why).by(s.whole, d.call)
}
