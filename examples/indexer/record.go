package main

import (
	"slices"

	"example.com/baton/changes"
)

// A record is a key's present state: its last put, with the later changes folded in.
type record changes.Change

func (r *record) update(c changes.Change) {
	switch {
	case c.Op == changes.OpTouch:
		r.DeadlineMs = c.DeadlineMs
	case c.Type == changes.TypeList:
		r.Elements = slices.Replace(r.Elements, c.Index, c.Index+c.Remove, c.Elements...)
	default:
		patch := map[string][]byte{}
		for _, m := range c.Members {
			patch[string(m.Name)] = m.Value
		}
		r.Members = slices.DeleteFunc(r.Members, func(m changes.Member) bool {
			_, patched := patch[string(m.Name)]
			return patched
		})
		for name, value := range patch {
			if value != nil {
				r.Members = append(r.Members, changes.Member{Name: []byte(name), Value: value})
			}
		}
	}
}

func (r *record) text() []string {
	text := []string{string(r.Key), string(r.Value)}
	for _, m := range r.Members {
		text = append(text, string(m.Name), string(m.Value))
	}
	for _, element := range r.Elements {
		text = append(text, string(element))
	}
	return text
}
