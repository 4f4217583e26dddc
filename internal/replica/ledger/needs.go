package ledger

import (
	"slices"

	"example.com/baton/internal/storage/record"
)

// needs follows what a log needs of other partitions. Those of unsaved records are apart, since a cut can take them back.
type needs struct {
	saved   record.Needs
	unsaved []needAt // oldest first
}

type needAt struct {
	record.Need
	in record.Index
}

func (ns *needs) note(i record.Index, more []record.Need) {
	for _, n := range more {
		ns.unsaved = append(ns.unsaved, needAt{n, i})
	}
}

// raise adds the unsaved needs through record i to some others, and counts them.
func (ns *needs) raise(others *record.Needs, i record.Index) (n int) {
	for ; n < len(ns.unsaved) && ns.unsaved[n].in <= i; n++ {
		others.Raise(ns.unsaved[n].Need)
	}
	return n
}

func (ns *needs) cut(keep record.Index) {
	ns.unsaved = slices.DeleteFunc(ns.unsaved, func(n needAt) bool { return n.in > keep })
}

func (ns *needs) save(saved record.Index) { ns.unsaved = ns.unsaved[ns.raise(&ns.saved, saved):] }

func (ns *needs) at(i record.Index) record.Needs {
	all := slices.Clone(ns.saved)
	ns.raise(&all, i)
	return all
}
