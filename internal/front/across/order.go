package across

// A lender's share can have both changes that it has tried and changes that the home has made to its values. Its stream
// must show them in the order of their commands.

import (
	"sort"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// makersOf returns, for each lender, the step that has made each of the changes to its guests.
func makersOf(tx *store.Tx, guests *store.Guests, starts []int) [][]int {
	makers, count := make([][]int, len(guests.AheadMs)), 0
	buf, _ := tx.Changes()
	for c := range record.Changes(buf[len(buf)-tx.LoggedBytes():]) {
		if lender, isGuest := guests.Places[string(c.Key)]; isGuest {
			makers[lender] = append(makers[lender], stepAt(starts, count))
		}
		count++
	}
	return makers
}

// stepAt returns the step that has made a change, or -1 if that came before all.
func stepAt(starts []int, change int) int { return sort.SearchInts(starts, change+1) - 1 }

func (b *borrowing) interleave(tried, made []byte, makers []int) []byte {
	all, count := make([]byte, 0, len(tried)+len(made)), 0
	for _, raw := range record.Changes(tried) {
		for own := stepAt(b.starts, count); own >= 0 && len(makers) > 0 && makers[0] < b.steps[own]; makers = makers[1:] {
			rest, _ := new(record.Change).Cut(made)
			all, made = append(all, made[:len(made)-len(rest)]...), rest
		}
		all, count = append(all, raw...), count+1
	}
	return append(all, made...)
}
