package store

// ToldMs is the millisecond of the time that NowUs has returned in this Tx, or 0 if it was not asked.
func (tx *Tx) ToldMs() int64 { return tx.nowUs / 1000 }

// HiddenMs is the latest deadline of the keys that Scan or RandomKey has passed over in this Tx, or 0.
func (tx *Tx) HiddenMs() int64 { return tx.hiddenMs }

// PassedMs is the latest deadline that this Tx has taken to have passed, by expiring or hiding its key or field, or 0.
func (tx *Tx) PassedMs() int64 { return max(tx.passedMs, tx.hiddenMs) }
