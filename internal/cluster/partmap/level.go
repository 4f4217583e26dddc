package partmap

import "example.com/baton/internal/format"

// Raise says when the cluster reached its format level. Nil stands for format.Level3.
type Raise struct {
	Level format.Level
	Index uint64 // of the first map that had it; 0 if the cluster began at this level
}

// LevelAt returns the level of the map with this index, and so of the epochs that it began.
func (r *Raise) LevelAt(index uint64) format.Level {
	switch {
	case r == nil:
		return format.Level3
	case index < r.Index:
		return r.Level - 1
	}
	return r.Level
}

// Level returns the cluster's format level. A nil map has Level3.
func (m *Map) Level() format.Level {
	if m == nil || m.Raised == nil {
		return format.Level3
	}
	return m.Raised.Level
}

// BeginAt sets the format level of a new cluster's first map.
func (m *Map) BeginAt(level format.Level) { m.Raised = &Raise{Level: level} }
