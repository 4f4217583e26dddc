package wayback

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

// A script is the arguments of one run of apply.lua.
type script struct {
	keys         [][]byte
	needs, steps stepList
	edits        map[string]*edit
	err          error
}

// An edit is what is left to do to a key at the end of a script. Redis deletes at once whatever is given a deadline that has
// passed, and a later change may take that deadline back. So deadlines are set last, and a hash's fields with them.
type edit struct {
	replaced    bool // so it does not matter what Redis had
	needed      bool // the script checks that Redis has it
	overwritten bool // and that it has the same bytes there
	touched     bool
	deadline    int64
	fields      map[string]*fieldEdit
	entries     map[string]bool // the ids that a timeline has got from a snapshot
}

type fieldEdit struct {
	patched  bool
	value    []byte // nil removes it
	deadline int64
}

// A stepList has each step behind its count of words. A negative count says that the step's first argument is left
// empty, and is that of the step before. A change may take a step for each field, and a key may have 64 KiB.
type stepList struct {
	words [][]byte
	key   []byte
}

func (l *stepList) add(name string, args ...[]byte) {
	count, at := int64(1+len(args)), len(l.words)
	l.words = append(append(l.words, nil, []byte(name)), args...)
	if at > 0 && bytes.Equal(args[0], l.key) {
		count, l.words[at+2] = -count, nil
	}
	l.words[at], l.key = redisio.Number(count), args[0]
}

// Add adds a command. A redisio.Writer uses its payload's bytes again, so those are copied.
func (s *script) Add(name string, args ...[]byte) {
	if s.steps.add(name, args...); name == "RESTORE" {
		payload := &s.steps.words[len(s.steps.words)-len(args)+2]
		*payload = bytes.Clone(*payload)
	}
}

// about declares a key.
func (s *script) about(key []byte) *edit {
	if s.edits[string(key)] == nil {
		if s.edits == nil {
			s.edits = map[string]*edit{}
		}
		s.edits[string(key)], s.keys = new(edit), append(s.keys, key)
	}
	return s.edits[string(key)]
}

// plan returns the script that takes a group from a marker to the next, or else keys that must be copied first.
func (t *task) plan(m *marker, batch string, to *redisio.Primary) (s *script, next *marker, stale [][]byte, err error) {
	next = &marker{Seq: t.flushSeq, Fill: t.fill, Batch: batch, Version: m.Version + 1}
	marks := map[string]copyMark{}
	if t.drop == noDrop {
		next.Seq = m.Seq
		for _, mark := range m.Copies {
			marks[string(mark.Key)] = mark
		}
	}
	s = new(script)
	w := &redisio.Writer{To: s, Scripted: true, PortableOnly: to.PortableOnly}
	for _, c := range t.changes {
		if 0 < c.Seq && c.Seq <= next.Seq { // a snapshot's have none
			continue
		}
		next.Seq = max(next.Seq, c.Seq)
		_, copied := t.copies[string(c.Key)]
		switch mark, marked := marks[string(c.Key)]; {
		case copied, marked && c.Seq <= mark.From:
		case marked && c.Seq <= mark.To, needsCopy(c):
			stale = append(stale, c.Key)
		default:
			s.change(w, c)
		}
	}
	s.finish(w)
	for key, c := range t.copies {
		if err := s.replace(w, []byte(key), c.Held); err != nil {
			return nil, nil, nil, fmt.Errorf("copy %.200q: %w", key, err)
		}
		// A key that is missing needs no mark: a later put is right, and any other change has it copied again.
		if delete(marks, key); c.Payload != nil {
			marks[key] = copyMark{[]byte(key), c.from, c.to}
		}
	}
	next.Copies = slices.DeleteFunc(slices.Collect(maps.Values(marks)), func(mark copyMark) bool { return mark.To <= next.Seq })
	next.Empty = t.drop != noDrop && len(t.changes) == 0
	text, err := json.Marshal(next)
	next.text = string(text)
	return s, next, stale, cmp.Or(s.err, err)
}

// needsCopy reports whether no script can repeat a change. A rename's old key may be another group's, or not be in Redis at all.
func needsCopy(c *changes.Change) bool {
	return c.Op == changes.OpRename || slices.ContainsFunc(c.Steps, func(step [][]byte) bool { return redisio.TooWide(len(step)) })
}

func (s *script) replace(w *redisio.Writer, key []byte, held redisio.Held) error {
	if s.about(key); held.Payload == nil {
		s.Add("DEL", key)
		return nil
	}
	value, err := rdb.Open(held.Payload)
	if err != nil {
		return err
	}
	return w.Put(key, value, held.Deadline)
}

func (s *script) change(w *redisio.Writer, c *changes.Change) {
	e := s.about(c.Key)
	switch c.Op {
	case changes.OpPut:
		*e = edit{replaced: true, touched: c.DeadlineMs != 0, deadline: c.DeadlineMs}
		e.noteEntries(c)
		s.err = cmp.Or(s.err, w.Put(c.Key, changeValue{c}, 0))
		return
	case changes.OpDelete, changes.OpExpire:
		*e = edit{replaced: true}
		s.Add("DEL", c.Key)
		return
	}
	if !e.replaced && !e.needed {
		e.needed = true
		s.needs.add("need-key", c.Key, []byte(c.Type.String()))
	}
	index, remove := redisio.Number(int64(c.Index)), redisio.Number(int64(c.Remove))
	switch {
	case c.Op == changes.OpTouch:
		e.touched, e.deadline = true, c.DeadlineMs
	case c.Op == changes.OpOverwrite:
		if !e.replaced && !e.overwritten {
			e.overwritten = true
			s.needs.add("need-bytes", c.Key)
		}
		s.Add("SETRANGE", c.Key, index, c.Value)
	case c.Op == changes.OpCut:
		s.Add("ZREMRANGEBYRANK", c.Key, index, redisio.Number(int64(c.Index+c.Remove-1)))
	case c.Type == changes.TypeList:
		s.Add("splice", append([][]byte{c.Key, index, remove}, c.Elements...)...)
	case c.Type == changes.TypeStream:
		s.editTimeline(w, e, c)
	case c.Type == changes.TypeHash:
		s.editFields(e, c)
	default:
		s.patch(w, c.Key, c.Type, c.Members)
	}
}

func (s *script) editFields(e *edit, c *changes.Change) {
	if e.fields == nil {
		e.fields = map[string]*fieldEdit{}
	}
	for _, m := range c.Members {
		f := e.fields[string(m.Name)]
		switch {
		case c.Op == changes.OpPatch:
			e.fields[string(m.Name)] = &fieldEdit{patched: true, value: m.Value}
		case f != nil:
			f.deadline = m.DeadlineMs()
		default:
			if e.fields[string(m.Name)] = (&fieldEdit{deadline: m.DeadlineMs()}); !e.replaced {
				s.needs.add("need-field", c.Key, m.Name)
			}
		}
	}
}

var removers = map[changes.Type]string{changes.TypeHash: "HDEL", changes.TypeSet: "SREM", changes.TypeZSet: "ZREM"}

// patch adds before it removes, since a collection that is empty for a moment loses its deadline.
func (s *script) patch(w *redisio.Writer, key []byte, t changes.Type, members []changes.Member) {
	var added []rdb.Item
	var removed [][]byte
	for _, m := range members {
		if m.Value == nil {
			removed = append(removed, m.Name)
		} else {
			added = append(added, itemOf(t, m))
		}
	}
	w.Grow(key, record.Type(t), added)
	for names := range slices.Chunk(removed, redisio.PartItems) {
		s.Add(removers[t], append([][]byte{key}, names...)...)
	}
}

func (s *script) finish(w *redisio.Writer) {
	for _, key := range s.keys {
		e := s.edits[string(key)]
		var members []changes.Member
		for name, f := range e.fields {
			if f.patched {
				members = append(members, changes.Member{Name: []byte(name), Value: f.value})
			}
		}
		s.patch(w, key, changes.TypeHash, members)
		timed := map[int64][][]byte{}
		for name, f := range e.fields {
			if f.deadline != 0 || !f.patched {
				timed[f.deadline] = append(timed[f.deadline], []byte(name))
			}
		}
		w.ExpireFields(key, timed)
		if e.deadline != 0 {
			s.Add("PEXPIREAT", key, redisio.Number(e.deadline))
		} else if e.touched {
			s.Add("PERSIST", key)
		}
	}
}

// changeValue is the value of a put.
type changeValue struct{ *changes.Change }

func (v changeValue) Type() record.Type { return record.Type(v.Change.Type) }

func (v changeValue) Each(yield func(rdb.Item) bool) error {
	if v.Change.Type == changes.TypeString {
		yield(rdb.Item{Name: v.Value})
	}
	for _, element := range v.Elements {
		yield(rdb.Item{Name: element})
	}
	for _, step := range v.Steps {
		yield(rdb.RowItem(new(timeline.RowOf(step))))
	}
	for _, m := range v.Members {
		yield(itemOf(v.Change.Type, m))
	}
	return nil
}

func itemOf(t changes.Type, m changes.Member) rdb.Item {
	if t != changes.TypeZSet {
		return rdb.Item{Name: m.Name, Value: m.Value}
	}
	score, _ := strconv.ParseFloat(string(m.Value), 64)
	return rdb.Item{Name: m.Name, Score: score}
}
