package keeper

// LastTrim is a node's latest giving up of history, and how things stood then.
type LastTrim struct {
	Count int64 // of the trims of a copy since the node started
	Cause Cause

	HistoryBytes, FreeBytes, DiskBytes int64
}

// LastTrim returns nil if there has been none since the node started.
func (k *Keeper) LastTrim() *LastTrim { return k.lastTrim.Load() }

func (k *Keeper) setLastTrim(cause Cause) {
	t := &LastTrim{Count: 1, Cause: cause, HistoryBytes: k.Shelf.Bytes(), FreeBytes: k.free.Load(), DiskBytes: k.diskBytes.Load()}
	if last := k.lastTrim.Load(); last != nil {
		t.Count += last.Count
	}
	k.lastTrim.Store(t)
}
