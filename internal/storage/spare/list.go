package spare

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
)

// listBytes is each list file's size. It has room for some 20,000 names.
const listBytes = 768 << 10

// The list has two files, which are overwritten one after the other. So neither a crash nor damage to one loses it.
var (
	listNames = [2]string{"spare-list", "spare-list-twin"}
	listLabel = blockfile.Label{Format: "batonspr"}
)

var errListFull = fmt.Errorf("too many files are lodged in the spare room: %w", syscall.ENOSPC)

// listing is what a list file holds.
type listing struct {
	Version uint64
	Files   []listed
}

type listed struct {
	_       struct{} `cbor:",toarray"`
	Name    string
	Extents []extent
}

// list is the state of those files.
type list struct {
	made      [2]bool
	wiped     [2]bool // since the pool was opened or distrusted
	version   uint64
	next      int // the file to write first, since the other is whole
	lastTract int
}

func (l *list) newTract() int {
	l.lastTract++
	return l.lastTract
}

// Open finds the pool in a host's folder, which may have none yet.
func Open(h host.Host) (*Pool, error) {
	p := &Pool{Disk: h.Disk(), host: h, lodged: map[string]*lodger{}, readers: map[string]*readers{}}
	names, err := p.Disk.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		t := &tract{dirty: true}
		if _, err := fmt.Sscanf(name, tractPattern, &t.number); err != nil || name != tractName(t.number) {
			continue
		}
		if t.bytes, err = p.wholeBlocks(name); unlessMissing(err) != nil {
			return nil, err
		}
		p.tracts, p.list.lastTract = append(p.tracts, t), max(p.list.lastTract, t.number)
		p.target += t.bytes // until Hold says more, no room is given up
	}
	slices.SortFunc(p.tracts, func(a, b *tract) int { return a.number - b.number })
	if err := p.load(names); err != nil || p.list.version == 0 {
		return p, err
	}
	// What a killed process left may not be durable yet.
	if err := p.relist("", nil); err != nil && !errors.Is(err, syscall.ENOSPC) {
		return nil, err
	}
	for _, name := range names {
		if p.lodged[name] == nil {
			continue
		}
		if err := p.discard(name); unlessMissing(err) != nil {
			return nil, err
		}
	}
	return p, nil
}

// Damage returns why Open could read no list, if there was one. Any snapshot or segment may then be missing.
func (p *Pool) Damage() error { return p.damage }

func (p *Pool) load(names []string) error {
	var newest listing
	for i, name := range listNames {
		if !slices.Contains(names, name) {
			continue
		}
		found, err := p.readList(name)
		if blockfile.Damaged(err) {
			p.damage = err
			continue
		} else if err != nil {
			return err
		}
		p.list.made = [2]bool{slices.Contains(names, listNames[0]), slices.Contains(names, listNames[1])}
		if found.Version > newest.Version {
			newest, p.list.next = found, 1-i
		}
	}
	if p.list.version = newest.Version; newest.Version > 0 {
		p.damage = nil
	}
	for _, f := range newest.Files {
		p.lodged[f.Name] = &lodger{extents: f.Extents, listed: true}
		for _, e := range f.Extents {
			p.list.lastTract = max(p.list.lastTract, e.Tract)
		}
	}
	return nil
}

func (p *Pool) readList(name string) (found listing, _ error) {
	f, err := blockfile.Open(p.Disk, name, listLabel)
	if err == nil {
		defer f.Close()
		err = f.Value(&found)
	}
	return found, blockfile.ReadError(name, err)
}

// Sizes returns those of the files that are lodged in a folder, given a way to read its ordinary files.
func Sizes(read func(name string) []byte) map[string]int64 {
	sizes := map[string]int64{}
	for _, name := range listNames {
		var found listing
		if r, err := blockfile.NewReader(bytes.NewReader(read(name)), listLabel.Format); err != nil || r.Value(&found) != nil {
			continue
		}
		for _, f := range found.Files {
			sizes[f.Name] = sum(f.Extents)
		}
	}
	return sizes
}

// relist durably gives a name to a lodger, or to none. After an error, a restart may find either the old file or the new.
func (p *Pool) relist(name string, l *lodger) error {
	if err := p.Sync(); err != nil { // the tracts that it names, and the ordinary files that it no longer hides
		return err
	}
	p.list.version++
	next := listing{Version: p.list.version}
	for _, other := range slices.Sorted(maps.Keys(p.lodged)) {
		if other != name && !blockfile.IsTemporary(other) {
			next.Files = append(next.Files, listed{Name: other, Extents: p.lodged[other].extents})
		}
	}
	if l != nil {
		next.Files = append(next.Files, listed{Name: name, Extents: l.extents})
		p.locked(func() { l.listed, l.listedAs = true, name })
	}
	for range listNames {
		if err := p.writeList(p.list.next, &next); err != nil {
			return err
		}
		p.list.made[p.list.next] = true
		p.list.next = 1 - p.list.next
	}
	p.locked(func() {
		p.setName(name, l)
		for _, other := range p.others {
			other.listed = false
		}
		p.release()
	})
	return nil
}

func (p *Pool) writeList(i int, l *listing) error {
	create := blockfile.Create
	if p.list.made[i] {
		create = blockfile.Current.Overwrite
	}
	w := create(p.Disk, listNames[i], listLabel)
	defer w.Discard()
	w.Value(l)
	w.End()
	end := int64(host.RoundUp(int(w.Size())))
	if end > listBytes {
		return errListFull
	}
	if err := w.Commit(listNames[i], listBytes); err != nil {
		return err
	}
	p.list.wiped[i] = p.list.wiped[i] || p.wipeList(i, end) == nil // else the next write tries again
	return nil
}

// wipeList zeroes a list file from an offset on. It is overwritten in place, so what damage has put there would stay for ever.
func (p *Pool) wipeList(i int, from int64) error {
	f, err := p.Disk.Open(listNames[i], host.Direct)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	buf := host.AlignedBuffer(listBytes)
	for ; err == nil && from < size; from += listBytes {
		if part := buf[:host.RoundUp(int(min(size-from, listBytes)))]; !readsAsZeros(f, part, from) {
			clear(part)
			if _, err = f.WriteAt(part, from); err == nil {
				err = f.Sync()
			}
		}
	}
	return err
}

func readsAsZeros(f host.File, buf []byte, at int64) bool {
	_, err := f.ReadAt(buf, at)
	return err == nil && bytes.Count(buf, []byte{0}) == len(buf)
}
