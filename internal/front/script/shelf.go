package script

import (
	"cmp"
	"slices"
)

// The bounds of a shelf. The scripts that are Lasting have one and the rest another, so that scripts which are sent once, with
// their values written into them, never push out one that was loaded. A client whose script was dropped gets NOSCRIPT, and sends it again.
const (
	maxCachedScripts     = 1024
	maxCachedSourceBytes = 8 << 20
	// Compiled, a script can take 15 times its source. So a shelf's memory has a bound too, which is between these.
	leastShelfBytes, mostShelfBytes = 8 << 20, 32 << 20
)

// shelf chooses which scripts to drop.
type shelf struct {
	order  []*Script // the next to be dropped first
	all    load
	loaded map[Owner]load
}

type load struct{ scripts, sourceBytes, bytes int }

func (l load) with(s *Script, sign int) load {
	return load{l.scripts + sign, l.sourceBytes + sign*len(s.Source), l.bytes + sign*s.bytes}
}

func (s *Script) loader() Owner { return cmp.Or(s.Owner, Unlimited) }

func (f *shelf) add(s *Script) {
	if f.order = append(f.order, s); f.loaded == nil {
		f.loaded = map[Owner]load{}
	}
	f.count(s, 1)
}

func (f *shelf) count(s *Script, sign int) {
	l := f.loaded[s.loader()].with(s, sign)
	f.all = f.all.with(s, sign)
	if f.loaded[s.loader()] = l; l.scripts == 0 {
		delete(f.loaded, s.loader())
	}
}

// makeRoom drops scripts until one more fits.
func (f *shelf) makeRoom(s *Script, shelfBytes int, dropped func(*Script)) {
	if len(f.order) >= maxCachedScripts {
		dropped(f.dropOne(func(l load) int { return l.scripts }))
	}
	for f.all.sourceBytes+len(s.Source) > maxCachedSourceBytes {
		dropped(f.dropOne(func(l load) int { return l.sourceBytes }))
	}
	for f.all.bytes+s.bytes > shelfBytes && len(f.order) > 0 {
		dropped(f.dropOne(func(l load) int { return l.bytes }))
	}
}

// dropOne drops the oldest script of whoever has loaded the most, by some weight, but gives a used one a second round.
// So scripts that are sent once do not push out those in steady use, and no flood pushes out those of a modest user.
func (f *shelf) dropOne(weight func(load) int) *Script {
	most := 0
	for _, l := range f.loaded {
		most = max(most, weight(l))
	}
	for chances := len(f.order); ; chances-- {
		i := slices.IndexFunc(f.order, func(s *Script) bool { return weight(f.loaded[s.loader()]) == most })
		oldest := f.order[i]
		if f.order = slices.Delete(f.order, i, i+1); chances == 0 || !oldest.used.Swap(false) {
			f.count(oldest, -1)
			return oldest
		}
		f.order = append(f.order, oldest)
	}
}
