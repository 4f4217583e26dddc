package main

import (
	"bytes"
	"slices"
	"strings"
	"unicode"

	"example.com/baton/changes"
)

// A record is a key's present state: its last put, with the later changes folded in. It copies what
// it keeps, since a change's bytes would keep their whole batch in memory. It changes no slice in
// place, so a search can print one without the lock.
type record changes.Change

func (r *record) update(c *changes.Change) {
	switch c.Op {
	case changes.OpTouch:
		r.DeadlineMs = c.DeadlineMs
		return
	case changes.OpPut:
		*r = record{Key: bytes.Clone(c.Key), Type: c.Type, Value: bytes.Clone(c.Value), DeadlineMs: c.DeadlineMs}
	default: // a patch, applied below as a put's contents are
	}
	elements := slices.Clone(r.Elements[:c.Index])
	for _, element := range c.Elements {
		elements = append(elements, bytes.Clone(element))
	}
	r.Elements = append(elements, r.Elements[c.Index+c.Remove:]...)

	members, seen := []changes.Member(nil), map[string]bool{}
	for _, m := range slices.Backward(slices.Concat(r.Members, c.Members)) { // the latest of each name counts
		if !seen[string(m.Name)] && m.Value != nil {
			members = append(members, changes.Member{Name: bytes.Clone(m.Name), Value: bytes.Clone(m.Value)})
		}
		seen[string(m.Name)] = true
	}
	r.Members = members
}

func (r *record) texts() [][]byte {
	texts := append([][]byte{r.Key, r.Value}, r.Elements...)
	for _, m := range r.Members {
		texts = append(texts, m.Name, m.Value)
	}
	return texts
}

// words returns the runs of letters and digits, in lower case, sorted and with no repeats.
func words(texts ...[]byte) []string {
	text := strings.ToLower(string(bytes.Join(texts, []byte(" "))))
	all := strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	slices.Sort(all)
	return slices.Compact(all)
}
