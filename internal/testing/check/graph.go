package check

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
)

// graph says which moments precede which. It has one for each call of a record, so it is kept small and free of pointers.
type graph struct {
	vertices []vertex
	edges    []edge // the first is unused
}

// moment is a call, a change whose call is unknown, or just a time.
type moment int32

const noMoment moment = 0

type momentKind uint8

const (
	ofTime momentKind = iota
	ofCall
	ofChange
	ofGap
)

type vertex struct {
	from, by  int64 // it was between these times
	number    int64 // a call's serial, or else a sequence
	partition int32
	lastEdge  int32
	waitsFor  int32 // how many precede it
	kind      momentKind
}

type edge struct {
	to       moment
	previous int32 // of the same vertex
}

func newGraph() graph { return graph{make([]vertex, 1), make([]edge, 1)} }

func (g *graph) at(m moment) *vertex { return &g.vertices[m] }

func (g *graph) add(v vertex) moment {
	g.vertices = append(g.vertices, v)
	return moment(len(g.vertices) - 1)
}

// link says that one moment precedes another.
func (g *graph) link(m, next moment) {
	if m == next {
		return
	}
	if len(g.edges) == math.MaxInt32 {
		panic("check: the record has too many calls to order")
	}
	g.edges = append(g.edges, edge{next, g.at(m).lastEdge})
	g.at(m).lastEdge = int32(len(g.edges) - 1)
	g.at(next).waitsFor++
}

func (g *graph) after(m moment) iter.Seq[moment] {
	return func(yield func(moment) bool) {
		for i := g.at(m).lastEdge; i != 0 && yield(g.edges[i].to); {
			i = g.edges[i].previous
		}
	}
}

func (g *graph) moments() []moment {
	all := make([]moment, len(g.vertices)-1)
	for i := range all {
		all[i] = moment(i + 1)
	}
	return all
}

// addTime has each moment precede those that began after its end. A chain of times spares it an edge for each pair.
func (g *graph) addTime() {
	events := g.moments()
	slices.SortFunc(events, func(a, b moment) int { return cmp.Compare(g.at(a).by, g.at(b).by) })
	times := make([]moment, len(events)) // each follows the events up to its index, and is there only if one follows it
	for _, m := range events {
		if i := sort.Search(len(events), func(i int) bool { return g.at(events[i]).by >= g.at(m).from }); i > 0 {
			if times[i-1] == noMoment {
				times[i-1] = g.add(vertex{kind: ofTime})
			}
			g.link(times[i-1], m)
		}
	}
	next := noMoment
	for i, m := range slices.Backward(events) {
		if times[i] != noMoment && next != noMoment {
			g.link(times[i], next)
		}
		if next = cmp.Or(times[i], next); next != noMoment {
			g.link(m, next)
		}
	}
}

// cycle returns a short one, or nil if there is none.
func (g *graph) cycle() []moment {
	free := slices.DeleteFunc(g.moments(), func(m moment) bool { return g.at(m).waitsFor > 0 })
	for i := 0; i < len(free); i++ {
		for next := range g.after(free[i]) {
			if g.at(next).waitsFor--; g.at(next).waitsFor == 0 {
				free = append(free, next)
			}
		}
	}
	// Each moment that is left has a predecessor that is left, so a walk backwards comes round.
	before, at := make([]moment, len(g.vertices)), noMoment
	for _, m := range g.moments() {
		for next := range g.after(m) {
			if g.at(m).waitsFor > 0 {
				before[next], at = m, m
			}
		}
	}
	if at == noMoment {
		return nil
	}
	for seen := map[moment]bool{}; !seen[at]; at = before[at] {
		seen[at] = true
	}
	return g.shortestCycle(at)
}

// shortestCycle is given a moment that is on one.
func (g *graph) shortestCycle(start moment) (cycle []moment) {
	before := make([]moment, len(g.vertices))
	for queue := []moment{start}; before[start] == noMoment; queue = queue[1:] {
		for next := range g.after(queue[0]) {
			if before[next] == noMoment {
				before[next], queue = queue[0], append(queue, next)
			}
		}
	}
	for m := before[start]; len(cycle) == 0 || m != before[start]; m = before[m] {
		cycle = append(cycle, m)
	}
	slices.Reverse(cycle)
	return cycle
}
