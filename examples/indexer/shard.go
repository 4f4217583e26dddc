package main

import (
	"bytes"
	"slices"

	"example.com/baton/changes"
)

// A shard is the index of one partition.
type shard struct {
	documents map[string]*document // by key
	postings  map[word]posting
	spare     []word
}

type document struct {
	record
	words []word // sorted
}

// A posting is the documents that have a word. Most words are in only one, which then needs no list.
type posting struct {
	first  *document
	others []*document
}

func newShard() *shard {
	return &shard{documents: map[string]*document{}, postings: map[word]posting{}}
}

func (s *shard) apply(c *changes.Change) {
	d := s.documents[string(c.Key)]
	switch c.Op {
	case changes.OpClear:
		*s = *newShard()
	case changes.OpDelete, changes.OpExpire:
		if d != nil {
			s.post(d, nil)
			delete(s.documents, string(c.Key))
		}
	default:
		if d == nil {
			d = &document{record: record{Key: bytes.Clone(c.Key)}}
			s.documents[string(c.Key)] = d
		}
		d.update(c)
		s.spare = d.record.words(s.spare[:0])
		s.post(d, s.spare)
	}
}

// post gives a document new words, and touches only the postings that differ.
func (s *shard) post(d *document, words []word) {
	for _, w := range d.words {
		if !has(words, w) {
			s.unpost(d, w)
		}
	}
	for _, w := range words {
		if has(d.words, w) {
			continue
		}
		if p, found := s.postings[w]; found {
			s.postings[w] = posting{d, append(p.others, p.first)}
		} else {
			s.postings[w] = posting{first: d}
		}
	}
	d.words = append(d.words[:0], words...)
}

func (s *shard) unpost(d *document, w word) {
	p := s.postings[w]
	last := len(p.others) - 1
	if last < 0 {
		delete(s.postings, w)
		return
	}
	if p.first != d {
		p.others[slices.Index(p.others, d)] = p.first
	}
	p.first = p.others[last]
	p.others = slices.Delete(p.others, last, last+1)
	s.postings[w] = p
}

// search returns the keys that have all the words.
func (s *shard) search(words []word) (found []changes.Change) {
	if len(words) == 0 {
		return nil
	}
	p := s.postings[words[0]]
	for _, d := range append([]*document{p.first}, p.others...) {
		if d != nil && !slices.ContainsFunc(words, func(w word) bool { return !has(d.words, w) }) {
			found = append(found, d.asPut())
		}
	}
	return found
}

func has(sorted []word, w word) bool {
	_, found := slices.BinarySearch(sorted, w)
	return found
}
