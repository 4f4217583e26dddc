package partition

import (
	"cmp"

	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// withKeysAt shows look the keys as of a record at or after the saved point. It undoes the later changes and makes them
// again within one turn on the keys, so nothing else ever sees them go back, and applied does not move.
//
// The keys must not be lent. If the work is long, it lets go of the lock meanwhile, and they may be lent when it returns.
func (c *Copy) withKeysAt(at record.Index, look func(*store.Store)) {
	var tail []record.Run
	keys, last, bytes := c.keys(), c.applied, 0
	for next := at + 1; next <= last; {
		e := c.log.Read(next, last, log.MaxChunkBytes)
		tail, bytes, next = append(tail, e.Run), bytes+len(e.Run), e.Last+1
	}
	long := c.tooLong(bytes)
	if long {
		c.lendKeys(background)
		c.unlock()
	}
	keys.Undo(at)
	look(keys)
	var err error
	for _, run := range tail {
		for r := range run.All() {
			if at++; r.Kind() == record.KindChanges {
				err = cmp.Or(err, keys.Redo(r.Body(), at))
			}
		}
	}
	if long {
		c.lock()
		c.regainKeys(background)
		c.wakes, c.parked = append(c.wakes, c.parked...), nil // the commands that found the keys lent
	}
	if err != nil {
		c.noteMisfit(last, err)
	}
}
