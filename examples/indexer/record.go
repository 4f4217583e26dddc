package main

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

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

// letters holds the lower case of the bytes that words are made of, which include all beyond ASCII, and a space for the rest.
var letters = func() (letters [256]byte) {
	for b := range letters {
		if letters[b] = byte(b); b < utf8.RuneSelf {
			letters[b] = ' '
			if r := rune(b); unicode.IsLetter(r) || unicode.IsDigit(r) {
				letters[b] = byte(unicode.ToLower(r))
			}
		}
	}
	return letters
}()

// words returns the texts' words, sorted and with no repeats.
func words(texts ...[]byte) []string {
	text := bytes.Join(texts, []byte(" "))
	for i, b := range text {
		text[i] = letters[b]
	}
	all := strings.Split(string(text), " ")
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(word string) bool { return word == "" })
}
