// Package tracking tells the clients that cache what they read when to forget it.
//
// The gateway remembers who has read which key, and watches that key's events (topics/watch.go). They come from the logs,
// so none is lost to a failover or a move, and a node needs to know nothing of the readers. Three rules keep a cache right:
//
//  1. A read is remembered only if the watch covers its key as it starts. Otherwise it is cancelled at once.
//  2. An invalidation stands behind the replies of all the commands that had started when it came. If those are slow,
//     it is sent ahead of them too (notes.go).
//  3. Whoever may have missed one is told to forget all that it could be about. That is done by name where the names are
//     known, since some libraries fail at the null that empties a cache.
//
// An invalidation too many costs only a read, so that is how every limit is kept. journal/client-caching.md has the other designs.
package tracking

import (
	"bytes"
	"container/list"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/gateway/topics"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

const (
	// idleTime is how long a key that has no readers is still watched, so that a busy one's reads never wait.
	idleTime = 5 * time.Second
	// WaitTime is the longest that a command waits for its watches.
	WaitTime = 100 * time.Millisecond
	// turnEntries is how many watches are ended in one turn of the loop.
	turnEntries = 1024
)

// Table is the keys and prefixes that one account's clients track.
type Table struct {
	nodes   *link.Nodes
	room    *Room
	task    *loop.Task
	entries map[pubsub.Topic]*entry
	peak    int // of those
	// Each entry of a key is in one of these, oldest first. That of a prefix is only ever in idle.
	idle, read      list.List
	memory, onNodes share
	waiting         []*loop.Task // for a watch
	entriesRead     atomic.Int32 // that have readers
	prefixes        []*entry     // among those
}

// entry is a key or a prefix.
type entry struct {
	table   *Table
	topic   pubsub.Topic
	name    string
	watch   *topics.Watch
	readers []*Reader
	list    *list.List // that it is in, or nil
	element *list.Element
	listed  host.Instant
}

// NewTable returns an empty one.
func NewTable(a *link.Nodes, room *Room) *Table {
	t := &Table{nodes: a, room: room, entries: map[pubsub.Topic]*entry{}}
	t.task = a.NewTask(t.tend)
	room.admit(t)
	return t
}

func keyTopic(database int, key []byte) pubsub.Topic {
	return pubsub.Topic{Kind: pubsub.Channel, Name: command.Keyspace + strconv.Itoa(database) + "__:" + string(key)}
}

var globEscaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// prefixTopic matches the prefix in every database, and a few other keys too.
func prefixTopic(prefix []byte) pubsub.Topic {
	return pubsub.Topic{Kind: pubsub.Pattern, Name: command.Keyspace + "*__:" + globEscaper.Replace(string(prefix)) + "*"}
}

func (e *entry) isPrefix() bool { return e.topic.Kind == pubsub.Pattern }

// watch returns the entry of a key or prefix, which it makes if need be, or nil if that cannot be watched.
func (t *Table) watch(topic pubsub.Topic, name []byte) *entry {
	if e := t.entries[topic]; e != nil {
		return e
	}
	e := &entry{table: t, topic: topic}
	if e.isPrefix() {
		e.name = string(name)
	} else {
		e.name = topic.Name[len(topic.Name)-len(name):]
		e.count(1)
		t.makeRoom()
	}
	if e.watch = topics.NewWatch(t.nodes, topic, e); e.watch == nil {
		e.count(-1)
		return nil
	}
	t.entries[topic] = e
	e.moveTo(&t.idle)
	return e
}

// oldest spares the entries that a command may be waiting for.
func (t *Table) oldest() *entry {
	if first := t.idle.Front(); first != nil {
		if e := first.Value.(*entry); t.read.Len() == 0 || t.nodes.Now.Sub(e.listed) > WaitTime {
			return e
		}
	}
	return t.read.Front().Value.(*entry)
}

// moveTo puts the entry at the end of a list, or with nil in none.
func (e *entry) moveTo(to *list.List) {
	t := e.table
	switch {
	case to == e.list && to != nil:
		to.MoveToBack(e.element)
	case e.list != nil:
		e.list.Remove(e.element)
		fallthrough
	default:
		if to != nil {
			e.element = to.PushBack(e)
		}
	}
	if e.list, e.listed = to, t.nodes.Now; to == &t.idle {
		t.task.RunBy(e.listed.Add(idleTime))
	}
}

func (t *Table) tend() {
	t.makeRoom()
	t.endIdle()
}

func (t *Table) endIdle() {
	for range turnEntries {
		if t.idle.Len() == 0 {
			return
		}
		e := t.idle.Front().Value.(*entry)
		if due := e.listed.Add(idleTime); t.nodes.Now < due {
			t.task.RunBy(due)
			return
		}
		e.end()
	}
	t.task.Post()
}

// end is for a key's entry, or one that has no readers.
func (e *entry) end() {
	e.cancel()
	e.moveTo(nil)
	e.watch.End()
	e.count(-1)
	t := e.table
	delete(t.entries, e.topic)
	t.entries = pubsub.Shrunk(t.entries, &t.peak)
}

// cancel has a key's readers forget it.
func (e *entry) cancel() {
	for len(e.readers) > 0 {
		r := e.readers[len(e.readers)-1]
		r.leave(e)
		r.note(e.name, write{})
	}
}

// Heard implements topics.Watcher.
func (e *entry) Heard(n *pubsub.Notice) {
	name, by := e.name, write{n.Partition, n.Writer}
	if bytes.HasSuffix(n.Payload, []byte("expired")) { // whichever command came upon it
		by = write{}
	}
	if e.isPrefix() {
		k, _ := command.ParseKeyChannel(n.Channel)
		if name = string(k.Rest); !strings.HasPrefix(name, e.name) {
			return
		}
	}
	for i := len(e.readers) - 1; i >= 0; i-- {
		switch r := e.readers[i]; {
		case r.wrote(by) || e.isPrefix() && !r.conn.MayHear(&n.Message):
		case r.noLoop && by.Number != 0 && r.conn.MayBeWriting(): // the answer will tell whose write it was
			r.note(name, by)
		case e.isPrefix():
			r.note(name, write{})
		default:
			r.leave(e)
			r.note(name, write{})
		}
	}
}

// Missed implements topics.Watcher.
func (e *entry) Missed(flushed bool) {
	if !flushed && !e.isPrefix() {
		e.cancel()
	}
	for i := len(e.readers) - 1; i >= 0; i-- {
		e.readers[i].Flush()
	}
}

// Assured implements topics.Watcher. The readers of a prefix may have cached its keys through other connections meanwhile.
func (e *entry) Assured() {
	if e.isPrefix() {
		e.Missed(false)
	}
	t := e.table
	for _, task := range t.waiting {
		task.Post()
	}
	t.waiting = nil
}

// Await has a task posted when a watch next covers more. It must have a timer too, since a long outage forgets it.
func (t *Table) Await(task *loop.Task) {
	const maxWaiting = 1 << 16
	t.waiting = append(t.waiting[max(0, len(t.waiting)+1-maxWaiting):], task)
}

// Crowded implements topics.Watcher.
func (e *entry) Crowded() bool {
	if !e.isPrefix() {
		e.end()
	}
	return !e.isPrefix()
}
