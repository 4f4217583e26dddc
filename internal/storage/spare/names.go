package spare

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
)

// List implements host.Disk.
func (p *Pool) List() ([]string, error) {
	p.enter()
	defer p.leave()
	names, err := p.Disk.List()
	names = slices.AppendSeq(names, maps.Keys(p.lodged))
	slices.Sort(names)
	return slices.Compact(names), err
}

// Rename implements host.Disk.
func (p *Pool) Rename(from, to string) error {
	if !p.concerns(to) {
		return p.Disk.Rename(from, to)
	}
	p.enter()
	defer p.leave()
	return p.rename(from, to)
}

// concerns reports whether the pool may have a part in a change of that name.
func (p *Pool) concerns(name string) bool { return mayLodge(name) && p.Exists() }

// rename counts on a lodged file's hiding an ordinary one of its name. So the list's change is what replaces the file.
func (p *Pool) rename(from, to string) error {
	if l := p.lodged[from]; l != nil {
		if err := p.relist(to, l); err != nil {
			return err
		}
		p.locked(func() { delete(p.lodged, from) })
		return unlessMissing(p.discard(to))
	}
	if err := p.settleList(to); err != nil {
		return err
	}
	if err := p.Disk.Rename(from, to); err != nil || p.lodged[to] == nil {
		return err
	}
	return p.relist(to, nil)
}

// Remove implements host.Disk.
func (p *Pool) Remove(name string) error {
	if !p.concerns(name) {
		return p.Disk.Remove(name)
	}
	p.enter()
	defer p.leave()
	switch l := p.lodged[name]; {
	case l == nil:
		return cmp.Or(p.discard(name), p.settleList(name))
	case !blockfile.IsTemporary(name):
		return p.relist(name, nil)
	}
	// No list has this name, so it goes whatever becomes of the disk. Else the next file of that name would be taken for this one.
	meant := p.lodged[name].listedAs
	p.locked(func() { p.setName(name, nil) })
	return p.settleList(meant)
}

// settleList rewrites the list if it may give a name to a file whose renaming failed, since a restart would find that one there.
func (p *Pool) settleList(name string) error {
	var stale bool
	p.locked(func() {
		stale = slices.ContainsFunc(p.others, func(l *lodger) bool { return l.listed && l.listedAs == name })
	})
	if !stale {
		return nil
	}
	return p.relist("", nil)
}

// setName gives a name to a lodger, or to none. The caller holds mu.
func (p *Pool) setName(name string, l *lodger) {
	if old := p.lodged[name]; old != nil {
		p.others = append(p.others, old)
		delete(p.lodged, name)
	}
	if l != nil {
		p.lodged[name] = l
	}
	p.release()
}

// discard removes an ordinary file, or annexes it if the pool needs its room.
func (p *Pool) discard(name string) error {
	if p.Free() >= p.target {
		return p.Disk.Remove(name)
	}
	_, err := p.annex(name)
	return err
}

// annex makes a tract of an ordinary file.
func (p *Pool) annex(name string) (*tract, error) {
	t := &tract{number: p.list.newTract(), dirty: true}
	var err error
	if t.bytes, err = p.wholeBlocks(name); err != nil {
		return nil, err
	}
	if err := p.Disk.Rename(name, tractName(t.number)); err != nil {
		return nil, err
	}
	p.locked(func() {
		t.former = p.readers[name]
		delete(p.readers, name)
		p.tracts = append(p.tracts, t)
	})
	return t, p.Sync() // before it is overwritten, or a power cut could bring it back as a damaged file
}

func (p *Pool) wholeBlocks(name string) (bytes int64, _ error) {
	f, err := p.Disk.Open(name, host.ReadOnly)
	if err != nil {
		return 0, err
	}
	bytes, err = f.Size()
	return bytes &^ (host.BlockBytes - 1), errors.Join(err, f.Close())
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
