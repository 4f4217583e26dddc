// Package spare holds room on a disk, and lends it to snapshots and segments without ever freeing it. So they can be
// replaced even while another program takes each byte that becomes free.
//
// The room is in a few files of zeros, the pool's tracts. A Pool is a host.Disk, and does nothing until a write fails
// for lack of room. The rest of that file then goes into free extents of the tracts: it is lodged. Its readers and
// its writer notice no difference. When the file is given its name, that goes into the list (list.go).
//
// While the pool has less free room than it should, a file that is replaced or removed is annexed: it is renamed, and
// becomes one more tract. Its bytes are zeroed once its last reader has gone. Lodged files move out, and surplus tracts
// are removed, when the disk has room again (tend.go).
//
// A file system that copies on write needs free room even to overwrite a tract, so there the pool can lend nothing once the
// disk is full. It then yields its room: it frees it, though another program may get it first.
//
// See journal/bugs/overdue-on-a-full-disk.md for the designs that lost.
package spare

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// Pool is a folder whose snapshots and segments may be lodged. It is safe for concurrent use.
type Pool struct {
	host.Disk
	host   host.Host
	damage error

	// busy is a lock that may be held during a call to the disk. Whoever changes the tracts, the extents or the names
	// holds it, and takes mu for the change itself. Readers take only mu.
	busy atomic.Bool
	list list

	mu     rank.Mutex[rank.Leaf]
	tracts []*tract // by rising number
	lodged map[string]*lodger
	// others have no name, but keep their extents: they are being written or read, or the list on disk may name them.
	others  []*lodger
	readers map[string]*readers // of ordinary files
	target  int64               // the free room that the pool should have
	yielded bool                // its free room, until the disk has plenty again; under busy
}

// tract is one of the pool's files.
type tract struct {
	number int
	bytes  int64
	dirty  bool     // its free extents may not be zeros
	former *readers // of the file that was annexed, or nil
}

type readers struct{ count int }

func (t *tract) awaitsReaders() bool { return t.former != nil && t.former.count > 0 }

const tractPattern = "spare-%d"

func tractName(number int) string { return fmt.Sprintf(tractPattern, number) }

// extent is some whole blocks of a tract.
type extent struct {
	_             struct{} `cbor:",toarray"`
	Tract         int
	Offset, Bytes int64
}

func (e extent) end() int64 { return e.Offset + e.Bytes }

// lodger is a lodged file.
type lodger struct {
	extents  []extent
	opened   int
	listed   bool   // on disk, or it may be
	listedAs string // the name that it was last to be given
}

func sum(extents []extent) (bytes int64) {
	for _, e := range extents {
		bytes += e.Bytes
	}
	return bytes
}

// mayLodge reports whether a name is a snapshot's or a segment's. Those are written once, in order, and then renamed.
func mayLodge(name string) bool {
	return strings.HasPrefix(name, "snapshot-") || strings.HasPrefix(name, "history-")
}

// Host returns the pool's host, with the pool as its disk.
func (p *Pool) Host() host.Host { return pooledHost{p.host, p} }

type pooledHost struct {
	host.Host
	pool *Pool
}

func (h pooledHost) Disk() host.Disk { return h.pool }

func (p *Pool) enter() {
	for !p.busy.CompareAndSwap(false, true) {
		p.host.Sleep(100 * time.Microsecond)
	}
}

func (p *Pool) leave() { p.busy.Store(false) }

func (p *Pool) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

// Free is the room that the pool can lend.
func (p *Pool) Free() (bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.tracts {
		bytes += sum(p.freeIn(t))
	}
	return bytes
}

// Exists reports whether the folder has a pool.
func (p *Pool) Exists() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.tracts)+len(p.lodged) > 0
}

// Lodges reports whether any file is lodged.
func (p *Pool) Lodges() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.lodged) > 0
}

// AwaitsReaders reports that a file which has been replaced or removed cannot be zeroed, since it is still open.
func (p *Pool) AwaitsReaders() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.tracts, (*tract).awaitsReaders) ||
		slices.ContainsFunc(p.others, func(l *lodger) bool { return l.opened > 0 })
}

// freeIn returns a tract's free extents, in order. The caller holds mu.
func (p *Pool) freeIn(t *tract) (free []extent) {
	if t.awaitsReaders() {
		return nil
	}
	used := []extent{{Offset: t.bytes}}
	note := func(l *lodger) {
		for _, e := range l.extents {
			if e.Tract == t.number && e.Offset < t.bytes { // damage may have cut the tract short
				used = append(used, e)
			}
		}
	}
	for _, l := range p.lodged {
		note(l)
	}
	for _, l := range p.others {
		note(l)
	}
	slices.SortFunc(used, func(a, b extent) int { return cmp.Compare(a.Offset, b.Offset) })
	var at int64
	for _, e := range used {
		if e.Offset > at {
			free = append(free, extent{Tract: t.number, Offset: at, Bytes: e.Offset - at})
		}
		at = max(at, e.end())
	}
	return free
}

// release frees the extents that nothing needs any more. The caller holds mu.
func (p *Pool) release() {
	p.others = slices.DeleteFunc(p.others, func(l *lodger) bool {
		if l.opened > 0 || l.listed {
			return false
		}
		for _, t := range p.tracts {
			t.dirty = t.dirty || slices.ContainsFunc(l.extents, func(e extent) bool { return e.Tract == t.number })
		}
		return true
	})
}

func (p *Pool) find(name string) *lodger {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lodged[name]
}
