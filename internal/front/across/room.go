package across

// A return cannot be refused, so a loan reserves the memory for it. The lender sees for itself what the commands that it
// tries take. What its travelling keys gain shows only when the home has run the job. If that is more than a little, the
// home drops the attempt, and asks for that room in the next.

import (
	"fmt"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// unaskedBytes is that little.
const unaskedBytes = 32 << 10

// errMustAsk has the executor undo the job and begin it again.
var errMustAsk = fmt.Errorf("%w, with too little room for its return", partition.ErrOnLoan)

// weigh comes before the steps run. The result reports whether any partition must first be asked for what it has gained.
func (d *decision) weigh(tx *store.Tx, homeFull admit.Shortage) (mustAsk func() bool) {
	loans := d.attempt.loans
	gains := make([]func() int64, len(loans))
	for i := range loans {
		if b := &loans[i]; b.byValue() && b.class > admit.Delete {
			gains[i] = tx.Weigh(slices.Values(b.guests()))
		}
	}
	var homeGain func() int64
	if d.home.lacksDisk(homeFull) {
		homeGain = tx.Weigh(slices.Values(d.home.travelling))
	}
	return func() (mustAsk bool) {
		if homeGain != nil && homeGain() > 0 {
			d.home.class, mustAsk = admit.Grow, true
		}
		for i, gain := range gains {
			mustAsk = gain != nil && loans[i].raiseClaim(gain()) || mustAsk
		}
		return mustAsk
	}
}

// lacksDisk reports whether a script has been let into a partition to which it may add nothing at all.
func (s *share) lacksDisk(full admit.Shortage) bool {
	return s.class == admit.MayGrow && full > admit.Memory
}

// raiseClaim reports whether a loan falls short of what its keys have gained. The next petition then asks for that.
func (b *borrowing) raiseClaim(gain int64) bool {
	switch {
	case gain <= 0:
		return false
	case b.lacksDisk(b.full):
		b.class = admit.Grow
	case b.reservesNothing, gain <= b.wants, gain <= unaskedBytes && !store.FarPastLimit(b.room):
		return false
	default:
		b.wants = max(gain, min(2*b.wants, record.MaxBytes)) // so that a value which keeps growing is caught up with
	}
	return true
}

// reserve returns the memory to keep for the return, once the lender has tried its commands.
func (l *lending) reserve(tx *store.Tx) (bytes int64, err error) {
	// The partition's shortage is only as of its last tick, and any number of loans can be made in between.
	if room := l.grant.room; l.class == admit.Grow && room <= 0 || l.wants > max(record.MaxBytes, room) || tx.ChargeAhead(l.wants) != nil {
		return 0, command.ErrOutOfMemory
	}
	return max(tx.Growth(), 0) + l.wants, nil
}
