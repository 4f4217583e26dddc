package main

import (
	"bytes"
	"hash/maphash"
	"slices"
	"unicode"
	"unicode/utf8"

	"example.com/baton/changes"
)

// A record is a key's present state: its last put, with the later changes folded in. It copies what it keeps,
// since a change's bytes would keep their whole batch in memory. Its members are sorted by name.
type record changes.Change

func (r *record) update(c *changes.Change) {
	switch c.Op {
	case changes.OpTouch:
		r.DeadlineMs = c.DeadlineMs
		return
	case changes.OpPut:
		*r = record{Key: r.Key, Type: c.Type, Value: bytes.Clone(c.Value), DeadlineMs: c.DeadlineMs}
	default: // a patch, applied below as a put's contents are
	}
	r.Elements = slices.Replace(r.Elements, c.Index, c.Index+c.Remove, c.Elements...)
	for i, element := range c.Elements {
		r.Elements[c.Index+i] = bytes.Clone(element)
	}
	for _, m := range c.Members {
		switch i, found := slices.BinarySearchFunc(r.Members, m.Name, byName); {
		case found && m.Value == nil:
			r.Members = slices.Delete(r.Members, i, i+1)
		case found:
			r.Members[i].Value = bytes.Clone(m.Value)
		case m.Value != nil:
			r.Members = slices.Insert(r.Members, i, changes.Member{Name: bytes.Clone(m.Name), Value: bytes.Clone(m.Value)})
		}
	}
}

func byName(m changes.Member, name []byte) int { return bytes.Compare(m.Name, name) }

// asPut returns a copy that later updates leave alone.
func (r *record) asPut() changes.Change {
	put := changes.Change(*r)
	put.Members, put.Elements = slices.Clone(r.Members), slices.Clone(r.Elements)
	return put
}

// A word is known by its hash, which the collector need not follow. Two words share one about once in 2^64 pairs.
type word uint64

// words appends the record's words to an empty list, sorted and with no repeats.
func (r *record) words(list []word) []word {
	list = appendWords(appendWords(list, r.Key), r.Value)
	for _, element := range r.Elements {
		list = appendWords(list, element)
	}
	for _, m := range r.Members {
		list = appendWords(appendWords(list, m.Name), m.Value)
	}
	slices.Sort(list)
	return slices.Compact(list)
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

var seed = maphash.MakeSeed()

func appendWords(list []word, text []byte) []word {
	lower := append(make([]byte, 0, 512), text...) // on the stack, if it fits
	for i, b := range lower {
		lower[i] = letters[b]
	}
	for len(lower) > 0 {
		var spelling []byte
		if spelling, lower, _ = bytes.Cut(lower, []byte(" ")); len(spelling) > 0 {
			list = append(list, word(maphash.Bytes(seed, spelling)))
		}
	}
	return list
}
