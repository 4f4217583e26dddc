package store

import "sync/atomic"

// Told is the latest time that a partition has told, or has heard that another has. Any thread may use it.
type Told struct{ us atomic.Int64 }

// Us returns it.
func (t *Told) Us() int64 { return t.us.Load() }

// Raise makes it at least us.
func (t *Told) Raise(us int64) {
	for old := t.Us(); old < us && !t.us.CompareAndSwap(old, us); {
		old = t.Us()
	}
}

// NowUs is Now in microseconds, whose last three digits come from clockUs, unless Told is later. It stays the same within
// a Tx, and is later in each Tx that asks, because scripts use it as a member's name or a place in line.
func (tx *Tx) NowUs(clockUs int64) int64 {
	if tx.nowUs == 0 {
		tx.nowUs, tx.toldUs = tx.nextUs(clockUs)
		if tx.latestUs = tx.nowUs; tx.Told != nil {
			tx.Told.Raise(tx.toldUs)
		}
	}
	return tx.toldUs
}

// MostUs is the most that a first call of NowUs can return.
func (tx *Tx) MostUs() int64 {
	_, told := tx.nextUs(999)
	return told
}

func (tx *Tx) nextUs(clockUs int64) (own, told int64) {
	own = max(tx.now*1000+clockUs%1000, tx.latestUs+1)
	if tx.Told == nil {
		return own, own
	}
	return own, max(own, tx.Told.Us()+1)
}

// ToldMs is the millisecond of the time that NowUs has returned in this Tx, or 0 if it was not asked. It leaves Told out,
// since another partition's time must not make this one's keys expire.
func (tx *Tx) ToldMs() int64 { return tx.nowUs / 1000 }

// HiddenMs is the latest deadline of the keys that Scan or RandomKey has passed over in this Tx, or 0.
func (tx *Tx) HiddenMs() int64 { return tx.hiddenMs }

// PassedMs is the latest deadline that this Tx has taken to have passed, by expiring or hiding its key or field, or 0.
func (tx *Tx) PassedMs() int64 { return max(tx.passedMs, tx.hiddenMs) }
