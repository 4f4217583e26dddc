package workload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/testing/check"
)

// Style is a way of consuming.
type Style string

// The styles.
const (
	Steady   Style = "steady"   // reads everything from the start, and waits out a silent node
	Hasty    Style = "hasty"    // soon leaves a silent node
	Slow     Style = "slow"     // reads in small pieces, and stalls with a reply unread
	Restless Style = "restless" // starts again from an old position, START, NOW or SNAPSHOT
	Filtered Style = "filtered" // reads only some keys of each transaction
	Named    Style = "named"    // fights the others of its style for one name
)

// consumer follows the workload's partitions, with a thread for each node that it reads from.
type consumer struct {
	w     *Workload
	name  string
	style Style

	mu sync.Mutex
	// inboxes has an entry for each running follower: the cursors on their way to it.
	inboxes map[string][]*cursor
}

// cursor is a consumer's place in one partition. One follower owns it at a time.
type cursor struct {
	partition int
	from      string // how to open it: FROM at, START, NOW or SNAPSHOT
	at        check.Position
	known     []check.Position // the failover log, as last seen
	past      []check.Position // some earlier values of at
	open      bool
	retryAt   host.Instant
	token     string // of a named consumer's claim
	committed check.Position
}

func (w *Workload) startConsumer(name string, style Style) {
	c := &consumer{w: w, name: name, style: style, inboxes: map[string][]*cursor{}}
	w.consumers.start(func() {
		routes := w.newRoutes()
		routes.refresh("")
		for _, p := range w.followed {
			c.hand(&cursor{partition: p, from: "START"}, routes.of(p))
		}
	})
}

// hand gives a cursor to the follower of a node, which it starts if need be.
func (c *consumer) hand(cur *cursor, addr string) {
	cur.open = false
	c.mu.Lock()
	inbox, running := c.inboxes[addr]
	c.inboxes[addr] = append(inbox, cur)
	c.mu.Unlock()
	if !running {
		c.w.consumers.start((&follower{consumer: c, addr: addr}).run)
	}
}

// follower reads a consumer's streams from one node, over one connection.
type follower struct {
	*consumer
	addr    string
	conn    *conn
	cursors []*cursor
	whimAt  host.Instant
}

// collect takes in handed cursors. With none left, the follower retires and it returns false.
func (f *follower) collect() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cursors = append(f.cursors, f.inboxes[f.addr]...)
	f.inboxes[f.addr] = nil
	if len(f.cursors) == 0 {
		delete(f.inboxes, f.addr)
	}
	return len(f.cursors) > 0
}

func (f *follower) run() {
	w := f.w
	f.whimAt = w.host.Now().Add(w.about(w.config.Whim))
	for f.collect() {
		if w.abandoned.Load() {
			for _, cur := range f.cursors {
				w.record.Stuck(fmt.Sprintf("consumer %s did not drain partition %d: it is at %v on %s", f.name, cur.partition, cur.at, f.addr))
			}
			f.cursors = nil
			continue
		}
		if f.conn == nil {
			timeout := patience
			if f.style == Hasty {
				timeout = w.config.Haste
			}
			f.conn = w.dial(f.name, f.addr, timeout+w.config.Block)
		}
		f.cursors = slices.DeleteFunc(f.cursors, func(cur *cursor) bool { return !f.tend(cur) })
		f.read()
		if f.conn.err != nil {
			f.scatter()
		}
	}
	if f.conn != nil {
		f.conn.close()
	}
}

// scatter hands on every cursor of a broken connection, perhaps back to this follower.
func (f *follower) scatter() {
	f.w.sleep(f.w.config.Backoff)
	routes := f.w.newRoutes()
	routes.refresh(f.addr)
	for _, cur := range f.cursors {
		f.hand(cur, routes.of(cur.partition))
	}
	f.cursors, f.conn = nil, nil
}

// tend opens, commits or closes a cursor's stream as needed, and reports whether the follower keeps it.
func (f *follower) tend(cur *cursor) bool {
	w, partition := f.w, strconv.Itoa(cur.partition)
	if cur.from == "FROM" && w.drained(cur.partition, cur.at.Seq) {
		if cur.open {
			f.conn.call("CHANGES.CLOSE", partition)
		}
		return false
	}
	if cur.open {
		f.commit(cur)
		return true
	}
	if w.host.Now() < cur.retryAt {
		return true
	}
	call := f.open(cur)
	if cur.open || f.conn.err != nil {
		return true
	}
	cur.retryAt = w.host.Now().Add(w.about(w.config.Backoff))
	addr := movedTo(call.Reply)
	if addr == "" && check.Code(call.Reply) != "DEPOSED" {
		routes := w.newRoutes()
		routes.refresh(f.addr) // a node that is cut off cannot name its successor
		addr = routes.actives[cur.partition]
	}
	if addr == "" || addr == f.addr {
		return true
	}
	f.hand(cur, addr)
	return false
}

// open returns the last call that it made.
func (f *follower) open(cur *cursor) check.Event {
	w, partition := f.w, strconv.Itoa(cur.partition)
	if f.style == Named && cur.token == "" {
		call := f.conn.call("CHANGES.CLAIM", partition, w.config.Run)
		claim, err := check.ParseInfo(call.Reply, check.ClaimFields...)
		if err != nil {
			return call
		}
		cur.token, cur.from, cur.at, cur.committed = fmt.Sprint(claim.Token), "FROM", claim.Position, claim.Position
		if claim.Branch == "" {
			cur.from = "START"
		}
	}
	args := []string{"CHANGES.OPEN", partition, cur.from}
	if cur.from == "FROM" {
		if cur.at.Seq == 0 {
			args[2] = "START"
		} else {
			args = append(args, w.history, cur.at.Branch, fmt.Sprint(cur.at.Seq))
			for _, b := range cur.known[max(0, len(cur.known)-w.random(8)):] {
				if b.Branch <= cur.at.Branch {
					args = append(args, "KNOWN", b.Branch, fmt.Sprint(b.Seq))
				}
			}
		}
	}
	if f.style != Hasty && f.style != Filtered {
		args = append(args, "ACCEPT", "touch-fields", "ACCEPT", "expire-fields")
	}
	if slices.Contains(w.config.Families, Queues) {
		args = append(args, "ACCEPT", "stream")
	}
	if w.config.Crossings && f.style != Hasty {
		args = append(args, "ACCEPT", "part")
	}
	switch f.style {
	case Steady:
		args = append(args, "ACCEPT", "overwrite")
	case Filtered:
		own := group{tag: w.tagStem(w.databaseOf(cur.partition))}
		args = append(args, "PREFIX", strings.TrimSuffix(own.key(register), "}"), "PREFIX", strings.TrimSuffix(own.key(list), "}"))
	case Named:
		args = append(args, "OWNER", w.config.Run, cur.token)
	case Slow:
		args = append(args, "RESYNC")
	}
	call := f.conn.call(args...)
	opened, err := check.ParseInfo(call.Reply, check.OpenFields...)
	if cur.open = err == nil; cur.open {
		cur.known = opened.Log
		if cur.from == "NOW" {
			cur.from, cur.at = "FROM", opened.Position
		}
	}
	if check.Code(call.Reply) == "DEPOSED" {
		cur.token = ""
	}
	return call
}

// commit stores a named consumer's position, now and then.
func (f *follower) commit(cur *cursor) {
	if f.style == Named && cur.from == "FROM" && cur.at != cur.committed && cur.at.Seq > 0 && f.w.random(4) == 0 {
		f.store(cur)
	}
}

func (f *follower) store(cur *cursor) {
	cur.committed = cur.at
	f.conn.call("CHANGES.COMMIT", strconv.Itoa(cur.partition), f.w.config.Run, cur.token, cur.at.Branch, fmt.Sprint(cur.at.Seq))
}

func (f *follower) read() {
	w := f.w
	whim := w.host.Now() > f.whimAt && !w.stopping.Load()
	if whim {
		f.whimAt = w.host.Now().Add(w.about(w.config.Whim))
	}
	if whim && f.style == Restless && len(f.cursors) > 0 {
		f.restart(pick(w, f.cursors))
	}
	if !slices.ContainsFunc(f.cursors, func(cur *cursor) bool { return cur.open }) {
		w.sleep(w.config.Backoff)
		return
	}
	args := []string{"CHANGES.READ", "BLOCK", fmt.Sprint(w.config.Block.Milliseconds())}
	if f.style == Slow && !w.stopping.Load() {
		args = append(args, "BYTES", fmt.Sprint(1+w.random(2000)))
		w.sleep(w.config.Pause)
	}
	f.conn.send(plain(args...))
	stall := whim && f.style == Slow
	if stall {
		w.sleep(w.config.Whim)
	}
	call := f.conn.receive(stall)[0]
	events, err := check.ParseRead(call.Reply)
	if err != nil {
		f.conn.close()
		return
	}
	for _, e := range events {
		if i := slices.IndexFunc(f.cursors, func(cur *cursor) bool { return cur.partition == e.Partition }); i >= 0 {
			f.advance(f.cursors[i], e)
		}
	}
}

func (f *follower) advance(cur *cursor, e check.StreamEvent) {
	w := f.w
	switch e.Kind {
	case "changes", "snapshot-end", "rollback":
		cur.from, cur.at = "FROM", e.Position
		if f.style == Restless && w.random(len(cur.past)+1) == 0 {
			cur.past = append(cur.past, cur.at)
		}
	case "snapshot-begin":
		cur.from = "SNAPSHOT"
	case "end":
		cur.open = false
		if e.Reason == "deposed" {
			if cur.from == "FROM" && cur.at.Seq > 0 {
				f.store(cur) // the fence must refuse this
			}
			cur.token = ""
			cur.retryAt = w.host.Now().Add(w.about(w.config.Whim / 2))
		}
	}
}

// restart replaces an open stream, or closes it first.
func (f *follower) restart(cur *cursor) {
	w := f.w
	if !cur.open {
		return
	}
	if w.random(2) == 0 {
		f.conn.call("CHANGES.CLOSE", strconv.Itoa(cur.partition))
	}
	cur.from, cur.at = pick(w, []string{"START", "NOW", "SNAPSHOT", "SNAPSHOT"}), check.Position{}
	if len(cur.past) > 0 && w.random(2) == 0 {
		cur.from, cur.at = "FROM", pick(w, cur.past)
	}
	if f.open(cur); !cur.open {
		f.conn.close() // the old stream may live on
	}
}
