package consume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/lines"
	"example.com/baton/internal/front/resp"
)

// batchBytes ends a batch, at the end of the transaction that passes it. mostBatchBytes ends one inside a
// transaction, whose lines could otherwise be more than a gateway may hold for a client.
const batchBytes, mostBatchBytes = 1 << 20, 8 << 20

// longBytes is the size of a change whose line is not kept.
const longBytes = 256 << 10

var errOldCursor = errors.New("the cursor has been used already: give each reader a cursor of its own, starting from 0")

// A member is one process of a named consumer, as far as the cluster can tell.
type member struct {
	id, user, name string
	password       string
	access         access
	consumer       *changes.Consumer
	giveBack       func()      // its descriptors
	usedBy         *connection // the Service's mutex guards it
	stallsAt       time.Time   // and this

	mu       sync.Mutex
	rejoined bool            // and the client has yet to be told
	polled   []changes.Event // and in no batch yet
	last     batch
	scratch  []byte
}

type batch struct {
	cursor
	lines  []line
	bytes  int
	events []changes.Event // without their changes
}

// next returns the batch after the one with this number.
func (m *member) next(ctx context.Context, number uint64, r *request) (batch, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case number+1 == m.last.number:
		return m.last, nil
	case number != m.last.number:
		return batch{}, errOldCursor
	}
	if m.consumer.Acknowledge(m.last.events...); len(m.last.lines) > 0 {
		m.consumer.NoteProgress()
	}
	m.last = batch{cursor: cursor{m.id, m.consumer.LastCluster(), m.consumer.Generation(), number + 1}}
	if m.rejoined {
		m.last.lines, m.rejoined = []line{{text: []byte(`{"type":"rejoin"}`)}}, false
	}
	// Poll returns nothing under a context that has ended, so even BLOCK 0 gets a moment.
	ctx, cancel := context.WithTimeout(ctx, max(r.block, time.Millisecond))
	defer cancel()
	for m.fill(r.count); r.count > 0 && len(m.last.lines) == 0; m.fill(r.count) {
		m.consumer.Acknowledge(m.last.events...) // they only move positions past keys that the prefixes leave out
		m.last.events = nil
		var err error
		if m.polled, err = m.consumer.Poll(ctx); err != nil && !errors.Is(err, ctx.Err()) {
			return batch{}, err
		} else if err != nil {
			break
		}
	}
	return m.last, nil
}

func (m *member) close() {
	m.consumer.Close()
	m.giveBack()
}

// handOver acknowledges the batch with this number, if that is the last, and leaves its seat to its successor.
func (m *member) handOver(number uint64) changes.Seat {
	m.mu.Lock()
	defer m.mu.Unlock()
	if number == m.last.number {
		m.consumer.Acknowledge(m.last.events...)
	}
	defer m.giveBack()
	return m.consumer.HandOver()
}

// fill moves polled events to the batch until it has so many lines.
func (m *member) fill(count int) {
	b := &m.last
	full := func() bool { return len(b.lines) >= count || b.bytes >= batchBytes }
	for len(m.polled) > 0 && !full() {
		e := &m.polled[0]
		if e.Kind != changes.KindEnd && !m.consumer.Owns(e) {
			m.polled = m.polled[1:]
			continue
		}
		given, taken, whole := *e, 0, 0
		for c := range lines.Of(e) {
			line := m.format(e, c)
			b.lines, b.bytes = append(b.lines, line), b.bytes+line.bytes
			if taken++; c == nil || c.Last || e.Kind == changes.KindSnapshot {
				whole = taken
			}
			if whole == taken && full() || b.bytes >= mostBatchBytes {
				break
			}
		}
		if taken >= len(e.Changes) {
			m.polled = m.polled[1:]
		} else if e.Changes = e.Changes[taken:]; whole > 0 {
			given.Resume.Seq = given.Changes[whole-1].Seq
		} else {
			continue // no position lies inside a transaction
		}
		given.Changes = nil
		b.events = append(b.events, given)
	}
}

// A line is either its text, or a long change and its event. Those are formatted in parts as they are sent, since the
// text may be six times as large.
type line struct {
	text   []byte
	event  *changes.Event
	change *changes.Change
	bytes  int
}

func (m *member) format(e *changes.Event, c *changes.Change) line {
	if lines.LeastBytes(c) < longBytes {
		m.scratch = lines.AppendJSON(m.scratch[:0], e, c)
		text := bytes.Clone(m.scratch[:len(m.scratch)-1])
		return line{text: text, bytes: len(text)}
	}
	l := line{event: new(*e), change: c}
	for part := range lines.JSONParts(e, c) {
		l.bytes += len(part)
	}
	return l
}

func (l line) write(out *resp.Writer, flush func() bool) {
	if l.change == nil {
		out.Bulk(l.text)
		return
	}
	out.Buf = fmt.Appendf(out.Buf, "$%d\r\n", l.bytes)
	for part := range lines.JSONParts(l.event, l.change) {
		if out.Raw(part); len(out.Buf) < longBytes {
			continue
		}
		if wanted := flush(); !wanted {
			return
		}
	}
	out.Raw([]byte("\r\n"))
}
