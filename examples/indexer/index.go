package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"example.com/baton/changes"
	"example.com/baton/examples/internal/example"
	"github.com/blevesearch/bleve/v2"
	"github.com/blevesearch/bleve/v2/search/query"
	bleveindex "github.com/blevesearch/bleve_index_api"
)

const (
	maxPartitions = 16384
	// batchChanges bounds a batch, since Bleve takes tens of kilobytes for each document in one.
	batchChanges = 5000
)

// An index has a document for each key, with three fields: "text" to search, "partition" for
// rollbacks, and "record", which later patches apply to.
type index struct{ bleve.Index }

func openIndex(dir string) (index, error) {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		if err := createIndex(dir); err != nil {
			return index{}, err
		}
	}
	ix, err := bleve.OpenUsing(dir, map[string]any{"bolt_timeout": "1s"})
	return index{ix}, err
}

// createIndex builds aside, since Bleve cannot open an index that a crash left half made.
func createIndex(dir string) error {
	text, partition, record := bleve.NewTextFieldMapping(), bleve.NewKeywordFieldMapping(), bleve.NewKeywordFieldMapping()
	text.Store, text.DocValues, text.IncludeTermVectors, text.IncludeInAll = false, false, true, false
	partition.Store, partition.DocValues, partition.IncludeInAll = false, false, false
	record.Index, record.DocValues, record.IncludeInAll = false, false, false
	mapping := bleve.NewIndexMapping()
	mapping.DefaultField = "text"
	mapping.DefaultMapping.AddFieldMappingsAt("text", text)
	mapping.DefaultMapping.AddFieldMappingsAt("partition", partition)
	mapping.DefaultMapping.AddFieldMappingsAt("record", record)

	aside, err := os.MkdirTemp(filepath.Dir(filepath.Clean(dir)), ".new-index-")
	if err != nil {
		return err
	}
	ix, err := bleve.New(aside, mapping)
	if err != nil {
		return err
	}
	if err := ix.Close(); err != nil {
		return err
	}
	return os.Rename(aside, dir)
}

func positionKey(partition int) []byte { return fmt.Append(nil, "position ", partition) }

func (ix index) positions() (changes.Positions, error) {
	positions := changes.Positions{}
	for p := range maxPartitions {
		text, err := ix.GetInternal(positionKey(p))
		if err == nil && text != nil {
			var position changes.Position
			err = position.UnmarshalText(text)
			positions[p] = position
		}
		if err != nil {
			return nil, err
		}
	}
	return positions, nil
}

func (ix index) apply(events []changes.Event) error {
	for len(events) > 0 {
		n := 0
		for size := 0; n < len(events) && size < batchChanges; n++ {
			size += len(events[n].Changes)
		}
		if err := ix.save(events[:n]); err != nil {
			return err
		}
		events = events[n:]
	}
	return nil
}

// save saves the events' effects and positions in one batch.
func (ix index) save(events []changes.Event) error {
	batch := ix.NewBatch()
	edits := edits{}
	for _, e := range events {
		if err := ix.edit(edits, e); err != nil {
			return err
		}
		batch.SetInternal(positionKey(e.Partition), []byte(e.Resume.String()))
	}
	for partition, records := range edits {
		for id, r := range records {
			if r == nil {
				batch.Delete(id)
				continue
			}
			stored, err := json.Marshal(r)
			if err == nil {
				err = batch.Index(id, map[string]any{"text": r.text(), "partition": strconv.Itoa(partition), "record": string(stored)})
			}
			if err != nil {
				return err
			}
		}
	}
	return ix.Batch(batch)
}

// edits holds a batch's documents by partition and id. A nil record is a deletion.
type edits map[int]map[string]*record

func (ix index) edit(edits edits, e changes.Event) (err error) {
	if edits[e.Partition] == nil {
		edits[e.Partition] = map[string]*record{}
	}
	records := edits[e.Partition]
	if e.Kind == changes.KindRollback || e.Kind == changes.KindSnapshotBegin {
		return ix.clear(records, e.Partition)
	}
	for _, c := range e.Changes {
		switch id := "key " + string(c.Key); c.Op { // Bleve refuses an empty id
		case changes.OpPut:
			records[id] = (*record)(&c)
		case changes.OpDelete, changes.OpExpire:
			records[id] = nil
		case changes.OpClear:
			err = ix.clear(records, e.Partition)
		case changes.OpPatch, changes.OpTouch:
			if records[id] == nil {
				records[id], err = ix.load(id)
			}
			if err == nil {
				records[id].update(c)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (ix index) clear(records map[string]*record, partition int) error {
	for id := range records {
		records[id] = nil
	}
	all := bleve.NewTermQuery(strconv.Itoa(partition))
	all.SetField("partition")
	return ix.each(all, func(id string) error {
		records[id] = nil
		return nil
	})
}

func (ix index) load(id string) (r *record, err error) {
	doc, err := ix.Document(id)
	if err != nil {
		return nil, err
	}
	if doc == nil {
		return nil, fmt.Errorf("%q is not in the index", id)
	}
	doc.VisitFields(func(f bleveindex.Field) { err = json.Unmarshal(f.Value(), &r) }) // only "record" is stored
	return r, err
}

func (ix index) each(q query.Query, visit func(id string) error) error {
	count, err := ix.DocCount()
	if err != nil {
		return err
	}
	found, err := ix.Search(bleve.NewSearchRequestOptions(q, int(count), 0, false))
	for i := 0; err == nil && i < len(found.Hits); i++ {
		err = visit(found.Hits[i].ID)
	}
	return err
}

func (ix index) print(w io.Writer, q query.Query) error {
	return ix.each(q, func(id string) error {
		r, err := ix.load(id)
		if err != nil {
			return err
		}
		return example.Dump(w, changes.Change(*r))
	})
}
