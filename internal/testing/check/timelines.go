package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The model of a Redis stream has one group, entries of one field, and ids of the form 1-n. It leaves out consumers'
// times, which even a read that finds nothing writes. All its state is members, under these names and prefixes.
const (
	lastID      = "last"
	groupPlace  = "group"
	entryAt     = "entry "
	pendingWith = "pending " // its value is the consumer
)

func init() {
	maps.Copy(commands, map[string]command{
		// XADD key MAXLEN n 1-* f value
		"XADD": {7, true, "stream", (*machine).xadd},
		// XGROUP CREATE key g 0 MKSTREAM
		"XGROUP": {6, true, "stream", (*machine).xgroupCreate},
		// XREADGROUP GROUP g consumer COUNT n [BLOCK ms] STREAMS key >
		"XREADGROUP": {9, true, "stream", (*machine).xreadGroup},
		// XCLAIM key g consumer 0 id JUSTID
		"XCLAIM": {7, true, "stream", (*machine).xclaim},
		"XACK": {4, true, "stream", func(m *machine, e entry, args []string) any {
			return m.remove(e, []string{pendingWith + padID(args[1])})
		}},
		"XDEL": {3, true, "stream", func(m *machine, e entry, args []string) any { return m.remove(e, []string{entryAt + padID(args[0])}) }},
		// XRANGE key - +
		"XRANGE": {4, false, "stream", func(_ *machine, e entry, _ []string) any { return e.entriesReply(e.ids()) }},
	})
}

// keyFirst returns a command's key, and its other arguments.
func keyFirst(args []string) (key string, rest []string) {
	at := 1
	switch args[0] {
	case "XGROUP":
		at = 2
	case "XREADGROUP":
		at = len(args) - 2
	}
	return args[at], slices.Concat(args[1:at], args[at+1:])
}

// padID makes ids sort as text.
func padID(id string) string {
	ms, seq, _ := strings.Cut(id, "-")
	return fmt.Sprintf("%s-%06d", ms, number(seq))
}

func unpadID(id string) string {
	ms, seq, _ := strings.Cut(id, "-")
	return fmt.Sprint(ms, "-", number(seq))
}

func (e entry) valueOf(name string) (string, bool) {
	if i, ok := e.member(name); ok {
		return e.items[i+1], true
	}
	return "", false
}

func (e entry) set(name string, value ...string) entry {
	e, _ = e.withMember(name, value...)
	return e
}

// ids lists those of the entries, padded and in order.
func (e entry) ids() (ids []string) {
	for pair := range slices.Chunk(e.items, 2) {
		if id, ok := strings.CutPrefix(pair[0], entryAt); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

func (e entry) entriesReply(ids []string) []any {
	reply := []any{}
	for _, id := range ids {
		value, _ := e.valueOf(entryAt + id)
		reply = append(reply, []any{unpadID(id), []any{"f", value}})
	}
	return reply
}

func (m *machine) xadd(e entry, args []string) any {
	id := "1-0"
	if last, _ := e.valueOf(lastID); strings.HasPrefix(last, "1-") {
		id = fmt.Sprint("1-", number(last[2:])+1)
	}
	e = e.set(lastID, id).set(entryAt+padID(id), args[4])
	for ids := e.ids(); int64(len(ids)) > number(args[1]); ids = ids[1:] {
		e = e.set(entryAt + ids[0])
	}
	return m.store(e, id)
}

func (m *machine) xgroupCreate(e entry, _ []string) any {
	if _, exists := e.valueOf(groupPlace); exists {
		return "BUSYGROUP"
	}
	if !e.exists() {
		e = e.set(lastID, "0-0")
	}
	return m.store(e.set(groupPlace, "0-0"), "OK")
}

func (m *machine) xreadGroup(e entry, args []string) any {
	place, exists := e.valueOf(groupPlace)
	if !exists {
		return "NOGROUP"
	}
	ids := slices.DeleteFunc(e.ids(), func(id string) bool { return id <= padID(place) })
	if ids = ids[:min(int64(len(ids)), number(args[4]))]; len(ids) == 0 {
		return nil
	}
	for _, id := range ids {
		e = e.set(pendingWith+id, args[2]).set(groupPlace, unpadID(id))
	}
	return m.store(e, []any{[]any{e.key, e.entriesReply(ids)}})
}

func (m *machine) xclaim(e entry, args []string) any {
	_, hasGroup := e.valueOf(groupPlace)
	_, isPending := e.valueOf(pendingWith + padID(args[3]))
	_, exists := e.valueOf(entryAt + padID(args[3]))
	switch {
	case !hasGroup:
		return "NOGROUP"
	case !isPending:
		return []any{}
	case !exists:
		return m.store(e.set(pendingWith+padID(args[3])), []any{})
	}
	return m.store(e.set(pendingWith+padID(args[3]), args[1]), []any{args[3]})
}

// stepWords is how many each of the steps has that the workload can cause.
var stepWords = map[string]int{"entry": 4, "delete": 2, "trim": 2, "head": 4, "group": 4, "consumer": 5, "pending": 6, "ack": 3}

// withSteps replays a change's value.
func (e entry) withSteps(p *parser, value any) entry {
	for _, raw := range as[[]any](p, value) {
		var step []string
		for _, word := range as[[]any](p, raw) {
			step = append(step, as[string](p, word))
		}
		if len(step) == 0 || len(step) != stepWords[step[0]] {
			p.fail(raw, "a step")
			return e
		}
		switch step[0] {
		case "entry":
			e = e.set(entryAt+padID(step[1]), step[3])
		case "delete":
			e = e.set(entryAt + padID(step[1]))
		case "trim":
			for ids := e.ids(); len(ids) > 0 && ids[0] <= padID(step[1]); ids = ids[1:] {
				e = e.set(entryAt + ids[0])
			}
		case "head":
			e = e.set(lastID, step[1])
		case "group":
			e = e.set(groupPlace, step[2])
		case "pending":
			e = e.set(pendingWith+padID(step[2]), step[3])
		case "ack":
			e = e.set(pendingWith + padID(step[2]))
		}
	}
	return e
}

// onlyGreets reports whether a change sets consumers' times, and nothing else.
func (c Change) onlyGreets() bool {
	steps, _ := c.Value.([]any)
	return c.Type == "stream" && c.Op == "patch" && !slices.ContainsFunc(steps, func(raw any) bool {
		step, _ := raw.([]any)
		return len(step) == 0 || step[0] != "consumer"
	})
}
