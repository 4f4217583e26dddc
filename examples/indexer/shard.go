package main

import (
	"slices"

	"example.com/baton/changes"
)

// A shard is the index of one partition.
type shard struct {
	documents map[string]*document   // by key
	postings  map[string][]*document // by word; most words are in one document or a few
}

type document struct {
	record
	words []string // sorted
}

func newShard() *shard {
	return &shard{map[string]*document{}, map[string][]*document{}}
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
			d = new(document)
			s.documents[string(c.Key)] = d
		}
		d.update(c)
		s.post(d, words(d.texts()...))
	}
}

// post gives a document new words, and touches only the postings that differ.
func (s *shard) post(d *document, words []string) {
	for _, word := range d.words {
		if !has(words, word) {
			if s.postings[word] = slices.DeleteFunc(s.postings[word], func(other *document) bool { return other == d }); len(s.postings[word]) == 0 {
				delete(s.postings, word)
			}
		}
	}
	for _, word := range words {
		if !has(d.words, word) {
			s.postings[word] = append(s.postings[word], d)
		}
	}
	d.words = words
}

// search returns the keys that have all the words.
func (s *shard) search(words []string) (found []changes.Change) {
	if len(words) == 0 {
		return nil
	}
	for _, d := range s.postings[words[0]] {
		if !slices.ContainsFunc(words, func(word string) bool { return !has(d.words, word) }) {
			found = append(found, changes.Change(d.record))
		}
	}
	return found
}

func has(sorted []string, word string) bool {
	_, found := slices.BinarySearch(sorted, word)
	return found
}
