package check

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"io"
	"iter"
	"os"
)

// spool is shelves in one file, which holds chunks of each in turn.
type spool struct {
	file    *os.File
	size    int64
	shelves map[shelf]*spooledShelf
	err     error // the first; after it, shelves may lack calls
}

const chunkBytes = 32 << 10

type spooledShelf struct {
	chunks  []*io.SectionReader
	tail    bytes.Buffer
	encoder *gob.Encoder
}

// spooledCall is a call in the form that gob can take.
type spooledCall struct {
	Event Event // without its reply
	Reply flatReply
	Notes notes
}

func (s *spool) put(on shelf, c *call) {
	to := s.shelves[on]
	if to == nil {
		to = &spooledShelf{}
		s.shelves[on], to.encoder = to, gob.NewEncoder(&to.tail)
	}
	stored := spooledCall{Event: *c.Event, Notes: c.notes}
	stored.Event.Reply = nil
	s.err = cmp.Or(s.err, stored.Reply.add(c.Reply), to.encoder.Encode(&stored))
	if to.tail.Len() >= chunkBytes {
		n, err := to.tail.WriteTo(s.file)
		to.chunks = append(to.chunks, io.NewSectionReader(s.file, s.size, n))
		s.size, s.err = s.size+n, cmp.Or(s.err, err)
		to.tail.Reset()
	}
}

func (s *spool) all(on shelf) iter.Seq[*call] {
	return func(yield func(*call) bool) {
		from := s.shelves[on]
		if from == nil {
			return
		}
		var parts []io.Reader
		for _, chunk := range from.chunks {
			parts = append(parts, io.NewSectionReader(chunk, 0, chunk.Size()))
		}
		decoder := gob.NewDecoder(io.MultiReader(append(parts, bytes.NewReader(from.tail.Bytes()))...))
		for s.err == nil {
			var stored spooledCall
			if err := decoder.Decode(&stored); errors.Is(err, io.EOF) {
				return
			} else if err != nil {
				s.err = err
				return
			}
			event := stored.Event
			event.Reply = stored.Reply.take()
			if !yield(newCall(&event, stored.Notes)) {
				return
			}
		}
	}
}

// flatReply is a reply in prefix order. Each item is one of the shapes below, or else the length of a list.
type flatReply struct {
	Shapes, Numbers []int64
	Texts           []string
}

const (
	flatNil = -1 - iota
	flatText
	flatNumber
	flatError
	flatAny
)

func (f *flatReply) add(reply any) (err error) {
	switch v := reply.(type) {
	case nil:
		f.Shapes = append(f.Shapes, flatNil)
	case string:
		f.Shapes, f.Texts = append(f.Shapes, flatText), append(f.Texts, v)
	case int64:
		f.Shapes, f.Numbers = append(f.Shapes, flatNumber), append(f.Numbers, v)
	case Error:
		f.Shapes, f.Texts = append(f.Shapes, flatError), append(f.Texts, v.Text)
	case anyReply:
		f.Shapes = append(f.Shapes, flatAny)
	case []any:
		f.Shapes = append(f.Shapes, int64(len(v)))
		for _, item := range v {
			err = cmp.Or(err, f.add(item))
		}
	default:
		return errors.New(show(v) + " is not a reply")
	}
	return err
}

func (f *flatReply) take() any {
	switch shape := shift(&f.Shapes); shape {
	case flatNil:
		return nil
	case flatText:
		return shift(&f.Texts)
	case flatNumber:
		return shift(&f.Numbers)
	case flatError:
		return Error{shift(&f.Texts)}
	case flatAny:
		return anyReply{}
	default:
		list := make([]any, shape)
		for i := range list {
			list[i] = f.take()
		}
		return list
	}
}

func shift[T any](list *[]T) (first T) {
	first, *list = (*list)[0], (*list)[1:]
	return first
}
