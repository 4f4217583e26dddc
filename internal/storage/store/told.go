package store

// ToldMs is the millisecond of the time that NowUs has returned in this Tx, or 0 if it was not asked.
func (tx *Tx) ToldMs() int64 { return tx.nowUs / 1000 }
