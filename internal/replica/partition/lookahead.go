package partition

import (
	"unsafe"

	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Errand is a command that is about to run on a copy, as one of many.
//
// Most of a command's time is spent waiting for memory: for the copy, then its keys, their table, a slot and an entry,
// each of which is found through the one before. LookAhead takes a whole group of errands one step down that chain at a
// time, so that their cache misses overlap. It affects only speed.
//
// Each step holds the copy's lock, which costs little once its line has come. Without it another thread could unmap or
// replace what the step is reading.
type Errand struct {
	Copy *Copy
	// Key is the first that the command will glance up. Lookahead keeps its hash.
	Key []byte
	store.Lookahead
	// Bytes is about how much will be appended to the log.
	Bytes int
	// ID is that of a numbered write, or 0.
	ID record.RequestID
	// Glances says that it is a glance, and Shares that its reply will share a gate too.
	Glances, Shares bool

	givenUp    bool
	hasSegment bool // the step that asks for that has nothing more to do
}

// recordOverheadBytes is a guess at what a command's record holds beyond its request.
const recordOverheadBytes = 32

// Prefetch is the first step, to be taken as soon as the errand is known.
func (e *Errand) Prefetch() {
	c := e.Copy
	if e.givenUp = false; e.Shares {
		prefetch.Write(c, int(unsafe.Offsetof(c.keys)+unsafe.Sizeof(c.keys.Store)+8))
		prefetch.ReadAt(prefetch.Field(c, unsafe.Offsetof(c.log)+unsafe.Offsetof(c.log.TimeMs)), log.GlanceBytes)
		return
	}
	c.Prefetch()
	if e.ID != 0 {
		c.tables.IDs.Prefetch()
	}
}

// LookAhead asks for the memory that the errands will need.
func LookAhead(errands []*Errand) {
	if len(errands) < 2 {
		return
	}
	for _, e := range errands {
		if keys := e.lock(); keys != nil {
			e.prefetchRole()
			keys.PrefetchSelf(!e.Glances)
			e.Copy.mu.Unlock()
		}
	}
	for _, e := range errands {
		if keys := e.lock(); keys != nil {
			e.hasSegment = keys.PrefetchDirectory(&e.Lookahead, e.Key) && e.Bytes == 0
			if e.Bytes > 0 {
				e.Copy.log.PrefetchRoom(e.Bytes + recordOverheadBytes)
				e.Copy.tables.IDs.PrefetchID(e.ID)
				keys.PrefetchUndo(&e.Lookahead)
			}
			e.Copy.mu.Unlock()
		}
	}
	for _, e := range errands {
		if e.hasSegment {
			continue
		}
		if keys := e.lock(); keys != nil {
			keys.PrefetchSegment(&e.Lookahead)
			if e.Bytes > 0 {
				keys.PrefetchBlocks()
				e.Copy.tables.IDs.PrefetchReplies(e.ID)
			}
			e.Copy.mu.Unlock()
		}
	}
	for _, e := range errands {
		if keys := e.lock(); keys != nil {
			keys.PrefetchSlots(&e.Lookahead)
			e.Copy.mu.Unlock()
		}
	}
	for _, e := range errands {
		if keys := e.lock(); keys != nil {
			keys.PrefetchEntry(&e.Lookahead)
			e.Copy.mu.Unlock()
		}
	}
}

// lock returns the keys of an active, having locked it, or else nil. It gives the errand up if another core is using
// the copy, which would not stay in this one's cache.
func (e *Errand) lock() *store.Store {
	c := e.Copy
	if !e.givenUp && c.mu.TryLock() {
		if c.plain.is || c.lead != nil && !c.keys.Lent() && c.keys.Store != nil {
			return c.keys.Store
		}
		c.mu.Unlock()
	}
	e.givenUp = true
	return nil
}

func (e *Errand) prefetchRole() {
	c := e.Copy
	if e.Bytes > 0 || !c.plain.is {
		c.prefetchRole(true)
	} else if !e.Shares || len(c.log.Marks) > 0 {
		c.prefetchRole(len(c.log.Marks) > 0) // which it catches up with
	}
	if e.Bytes > 0 {
		c.log.PrefetchChunk()
		c.tables.IDs.PrefetchSlot(e.ID)
		prefetch.Write(&c.files, int(unsafe.Offsetof(c.files.Base))+1)
	}
}
