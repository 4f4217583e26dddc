package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/pflag"
)

// outcome is what a search found.
type outcome struct {
	states   int
	rejoined bool   // some schedule has a voter with a bad disk vote again and be brought level, or a restarted one prolong a permit
	paired   bool   // some schedule has a restarted voter vote again on one report, as one of two voters
	broken   string // a promise, if any
	schedule []step // a shortest one that breaks it
}

func (o outcome) String() string {
	if o.broken == "" {
		return fmt.Sprintf("%d states, and no promise is broken", o.states)
	}
	var b strings.Builder
	for _, s := range o.schedule {
		fmt.Fprintln(&b, s)
	}
	return fmt.Sprintf("%s%s (after %d states)", &b, o.broken, o.states)
}

// fingerprint stands for a state, and for most of those that differ from it only in how the voters are numbered.
// Among 10^8 states, two share one by chance with odds of 1 in 3,700.
func (b *bounds) fingerprint(s *state) uint64 {
	var keys [mostVoters]uint64
	order := []int{0, 1, 2, 3, 4}[:b.voters]
	for i := range order {
		p := s.processes[i]
		p.votes, p.canvass.from, p.match = set(p.votes.size()), set(p.canvass.from.size()), [mostVoters]uint8{}
		p.canvass.shown, p.canvass.sound, p.backers = [mostEntries]set{}, set(p.canvass.sound.size()), set(p.backers.size())
		keys[i] = hash(&p)
	}
	alike := order
	if b.clone {
		alike = order[1:]
	}
	slices.SortFunc(alike, func(i, j int) int { return cmp.Compare(keys[i], keys[j]) })
	sorted := *s
	for to, from := range order {
		sorted.processes[to] = s.processes[from].renumbered(order)
	}
	sorted.processes[b.voters] = s.processes[b.voters].renumbered(order)
	for term := 1; b.changes && term <= b.terms; term++ {
		for i, change := range s.changes[term] {
			sorted.changes[term][i] = change.renumbered(order)
		}
	}
	return hash(&sorted)
}

func (p process) renumbered(order []int) process {
	match := p.match
	for to, from := range order {
		p.match[to] = match[from]
	}
	p.votes, p.canvass.from = p.votes.renumbered(order), p.canvass.from.renumbered(order)
	p.canvass.sound = p.canvass.sound.renumbered(order)
	p.backers = p.backers.renumbered(order) | p.backers&(1<<len(order)) // the clone keeps its number
	for i, shown := range p.canvass.shown {
		p.canvass.shown[i] = shown.renumbered(order)
	}
	return p
}

func (s set) renumbered(order []int) (next set) {
	for to, from := range order {
		next |= (s >> from & 1) << to
	}
	return next
}

// hash is for the model's types, whose fields are all bytes, so that they have no padding.
func hash[T any](v *T) uint64 {
	return xxhash.Sum64(unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)))
}

// search visits every state within the bounds, nearest first.
func search(b bounds) (o outcome) {
	type origin struct {
		parent uint32
		by     step
	}
	origins, seen := []origin{{}}, map[uint64]struct{}{b.fingerprint(&state{}): {}}
	var queue []state
	var current uint32
	e := &expansion{bounds: b}
	e.emit = func(next *state, by step, broken string) {
		if broken != "" && o.broken == "" {
			o.broken, o.schedule = broken, []step{by}
			for at := current; at != 0; at = origins[at].parent {
				o.schedule = append(o.schedule, origins[at].by)
			}
			slices.Reverse(o.schedule)
		}
		o.rejoined = o.rejoined || e.from.processes[by.who].bad && !next.processes[by.who].bad
		o.paired = o.paired || by.kind == concludes && e.from.processes[by.who].canvass.from.size() == 1 && e.votersOf(&next.processes[by.who]).has(int(by.who))
		known := len(seen)
		if seen[b.fingerprint(next)] = struct{}{}; len(seen) > known {
			origins, queue = append(origins, origin{current, by}), append(queue, *next)
		}
	}
	for level := []state{{}}; len(level) > 0 && o.broken == ""; level, queue = queue, level[:0] {
		for i := range level {
			e.from = &level[i]
			e.expand()
			current++
		}
	}
	o.states = len(seen)
	return o
}

func main() {
	var b bounds
	pflag.IntVar(&b.voters, "voters", 3, fmt.Sprint("voters, up to ", mostVoters))
	pflag.IntVar(&b.terms, "terms", 3, fmt.Sprint("the highest term, up to ", mostTerms))
	pflag.IntVar(&b.entries, "entries", 1, fmt.Sprint("the longest log, up to ", mostEntries))
	pflag.IntVar(&b.restarts, "restarts", 1, "restarts in all")
	pflag.IntVar(&b.badDisks, "bad-disks", 1, "old or empty disks at a time")
	pflag.BoolVar(&b.clone, "clone", false, "let a copy of one voter's folder start while the original runs")
	pflag.BoolVar(&b.changes, "changes", false, "let one of three voters lose its vote, and get it back")
	pflag.BoolVar(&b.pairs, "pairs", false, "let two of three voters restart on old disks together, while the third is current")
	pflag.StringVar((*string)(&b.without), "without", "", "a part of the rule to leave out: see model.go")
	permits := pflag.Bool("permits", false, "search the model of permits instead, by voters, restarts and bad disks")
	pflag.Parse()
	run := search
	if *permits {
		run = searchPermits
	}
	o := run(b)
	if fmt.Println(o); o.broken != "" {
		os.Exit(1)
	}
}
