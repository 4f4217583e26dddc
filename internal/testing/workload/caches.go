package workload

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/testing/check"
)

// caching is a workload's clients that keep what they read, and those that fill a database which evicts.
// check/caches.go has their rules.
type caching struct {
	// These are guarded by Workload.mu.
	pages []string // the keys of that database, oldest first
	kept  []string // the keys that clients have cached of late
}

const (
	pageBytes = 2 << 10
	// keepTime is how long a client keeps a value. It is longer than an invalidation may take in an outage.
	keepTime = 8 * time.Second
	mostKept = 64
)

var trackingModes = [][]string{{}, {"NOLOOP"}, {"BCAST"}}

func (w *Workload) startCaching() {
	if w.config.Cache == 0 {
		return
	}
	for i, addr := range w.config.Gateways {
		for j, run := range []func(*client){(*client).runCacher, (*client).runCacher, (*client).runAuditor, (*client).runFiller} {
			c := w.newClient(fmt.Sprint("cache", i, "-", j), patience)
			c.gateway = addr
			w.clients.start(func() { run(c) })
		}
	}
}

// runFiller writes each key once, so its value is known for as long as it lasts.
func (c *client) runFiller() {
	defer c.hangUp()
	for w := c.w; !w.stopping.Load(); w.sleep(w.config.Pause / 4) {
		conn := c.conn(c.gateway)
		if conn.err != nil {
			w.sleep(w.config.Backoff)
			continue
		}
		mark := c.marked(theMark).mark
		key := register + w.tagStem(w.config.Cache) + mark
		conn.call("SET", key, mark+strings.Repeat(".", pageBytes))
		w.mu.Lock()
		w.pages = append(w.pages, key)
		w.mu.Unlock()
	}
}

// anyOfLast returns one of the last keys in a list, or "".
func (w *Workload) anyOfLast(list *[]string, n int) string {
	back := w.random(n)
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(*list) == 0 {
		return ""
	}
	return (*list)[len(*list)-1-back%len(*list)]
}

// runAuditor reads the keys that others have cached, which shows when they change.
func (c *client) runAuditor() {
	defer c.hangUp()
	for w := c.w; !w.stopping.Load(); w.sleep(w.config.Pause / 2) {
		if key := w.anyOfLast(&w.kept, mostKept); key != "" {
			c.conn(c.gateway).call("GET", key)
		}
	}
}

func (c *client) runCacher() {
	for w := c.w; !w.stopping.Load(); w.sleep(w.config.Backoff) {
		k := keeper{conn: w.dial(c.name, c.gateway, patience)}
		k.conn.pushed = k.invalidate
		k.conn.unrecorded("HELLO", "3")
		if k.conn.unrecorded(append([]string{"CLIENT", "TRACKING", "ON"}, pick(w, trackingModes)...)...) == "OK" {
			k.run()
		}
		k.conn.close()
	}
}

// keeper is one connection's cache.
type keeper struct {
	conn    *conn
	values  []check.Event // the reads that gave them
	heardAt int64
}

func (k *keeper) run() {
	c, w := k.conn, k.conn.w
	for c.err == nil && !w.stopping.Load() {
		key := w.group(w.random(w.config.Groups)).key(pick(w, []string{register, text, counter, hold}))
		if page := w.anyOfLast(&w.pages, 32); page != "" && w.random(3) == 0 {
			key = page
		}
		if slices.ContainsFunc(k.values, func(e check.Event) bool { return e.Commands[0][1] == key }) {
			c.unrecorded("PING")
		} else if read := c.call("GET", key); read.Answered() {
			k.values = append(k.values, read)
			w.mu.Lock()
			w.kept = append(w.kept[max(0, len(w.kept)-mostKept):], key)
			w.mu.Unlock()
		}
		if c.err == nil {
			k.heardAt = w.record.Now()
			k.drop(func(e check.Event) bool { return k.heardAt-e.Got > int64(keepTime) })
		}
		k.listen(w.host.Now().Add(w.about(w.config.Pause / 2)))
	}
	k.drop(func(check.Event) bool { return true })
}

func (k *keeper) listen(until host.Instant) {
	for c := k.conn; c.err == nil; c.readPush() {
		if left := until.Sub(c.w.host.Now()); left <= 0 || c.silent(left) {
			return
		}
	}
}

func (k *keeper) invalidate(p push) {
	if len(p) != 2 || p[0] != "invalidate" {
		k.conn.w.record.Stuck(k.conn.addr + " pushed something other than an invalidation")
		return
	}
	keys, _ := p[1].([]any)
	k.heardAt = k.conn.w.record.Now()
	k.drop(func(e check.Event) bool { return p[1] == nil || slices.Contains(keys, any(e.Commands[0][1])) })
}

// drop records some values as kept until the gateway was last heard. A dead one can send nothing.
func (k *keeper) drop(which func(check.Event) bool) {
	k.values = slices.DeleteFunc(k.values, func(e check.Event) bool {
		if !which(e) {
			return false
		}
		e.Kind, e.Ended = check.KindCached, k.heardAt
		k.conn.w.record.Add(e)
		return true
	})
}
