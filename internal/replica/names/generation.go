package names

import (
	"fmt"
	"slices"

	"example.com/baton/internal/storage/record"
)

// A name's life
//
// A binding creates a name, and forgetting ends it. One such life is a generation. A process learns a token of its
// generation when it joins, and shows that in each claim. So it cannot bring back a name that was forgotten while it
// was frozen, nor take a share of a later name that is spelt the same.
//
// Tokens only grow, so the name stores the lowest of its life, and refuses any below that. A forgotten name leaves a
// mark, which tells it from one that a restore or a forced recovery has lost. A process may bring that one back.
// Old marks are folded into the one with no name, which ends the earlier generations of every name that has no record.

// maxMarks bounds the marks of forgotten names.
const maxMarks = 64

// Exists reports whether a name has been created, and not forgotten since.
func Exists(consumer *record.Consumer) bool { return consumer.Owner != 0 && !consumer.Forgotten }

func countMarks(all []record.Consumer) (marks int) {
	for _, c := range all {
		if c.Forgotten {
			marks++
		}
	}
	return marks
}

// dropOldMarks takes consumers in the order of their last records.
func dropOldMarks(all []record.Consumer) []record.Consumer {
	for countMarks(all) > maxMarks {
		i := slices.IndexFunc(all, func(c record.Consumer) bool { return c.Forgotten && c.Name != Lost })
		token := all[i].Generation
		all = slices.Delete(all, i, i+1)
		if i = slices.IndexFunc(all, func(c record.Consumer) bool { return c.Name == Lost }); i < 0 {
			i, all = len(all), append(all, record.Consumer{Name: Lost, Forgotten: true})
		}
		all[i].Owner, all[i].Generation = max(all[i].Owner, token), max(all[i].Generation, token)
	}
	return all
}

// lowestGeneration returns the token below which all of a name's generations have ended.
func (r Rules) lowestGeneration(consumer *record.Consumer) uint64 {
	if consumer.Owner == 0 {
		return r.Table.Current(Lost).Generation
	}
	return consumer.Generation
}

// EndedError refuses to create a name that may have been forgotten since its process began to join it.
type EndedError struct{ Token uint64 }

func (e EndedError) Error() string { return fmt.Sprint("ENDED ", e.Token) }

// forgottenSince reports whether the generation that a process shows, if it shows one, has ended.
func (r Rules) forgottenSince(consumer *record.Consumer, generation uint64) bool {
	return generation != 0 && (generation < r.lowestGeneration(consumer) || !Exists(consumer) && r.past(consumer) == PastNew)
}

// Create makes a name that is missing. One that may not be new goes on in its generation, whose processes may be running.
func (r Rules) Create(consumer *record.Consumer, isNew bool) error {
	if Exists(consumer) {
		return nil
	}
	if all := r.Table.At(r.Log.Last.Index); len(all)-countMarks(all) >= MaxConsumers {
		return ErrTooManyConsumers
	}
	lowest := r.lowestGeneration(consumer)
	*consumer = record.Consumer{Name: consumer.Name, Owner: max(lowest, r.ownerToken(consumer, false)), Generation: lowest}
	if isNew {
		consumer.Generation = consumer.Owner
	}
	return nil
}

// Mark returns the record that forgets a name.
func (r Rules) Mark(name string) record.Consumer {
	last := r.Table.Current(name)
	token := r.nextToken(&last)
	return record.Consumer{Name: name, Forgotten: true, Owner: token, Generation: token, Heeded: r.Log.Branch.ID}
}
