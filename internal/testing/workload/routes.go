package workload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/baton/internal/testing/check"
)

// routes is one thread's belief of where each partition is active.
type routes struct {
	w       *Workload
	actives map[int]string
}

func (w *Workload) newRoutes() routes { return routes{w, map[int]string{}} }

// of guesses if it does not know: a wrong node answers MOVED.
func (r routes) of(partition int) string {
	if addr := r.actives[partition]; addr != "" {
		return addr
	}
	return pick(r.w, r.w.config.Addrs)
}

// movedTo returns the address in a MOVED reply, or "".
func movedTo(reply any) string {
	if check.Code(reply) != "MOVED" {
		return ""
	}
	words := strings.Fields(reply.(check.Error).Text)
	return words[len(words)-1]
}

// refresh asks a node other than suspect for CLUSTER SLOTS.
func (r routes) refresh(suspect string) {
	addrs := slices.DeleteFunc(slices.Clone(r.w.config.Addrs), func(addr string) bool { return addr == suspect })
	if len(addrs) == 0 {
		addrs = r.w.config.Addrs
	}
	c := r.w.dial("routes", pick(r.w, addrs), r.w.config.Haste)
	defer c.close()
	r.learn(c, 0)
	for _, database := range r.w.config.databases() {
		if c.unrecorded("SELECT", strconv.Itoa(database)) == "OK" {
			r.learn(c, database)
		}
	}
}

// learn replaces a database's routes by what a connection that has chosen it is told.
func (r routes) learn(c *conn, database int) {
	ranges, _ := c.unrecorded("CLUSTER", "SLOTS").([]any)
	if database == 0 {
		clear(r.actives)
	}
	for _, item := range ranges {
		fields, _ := item.([]any)
		if len(fields) < 3 {
			continue
		}
		first, _ := fields[0].(int64)
		last, _ := fields[1].(int64)
		node, _ := fields[2].([]any)
		for _, p := range r.w.followed {
			if slot := int64(p * check.Slots / r.w.partitions); len(node) >= 2 && r.w.databaseOf(p) == database && (database != 0 || first <= slot && slot <= last) {
				r.actives[p] = fmt.Sprintf("%v:%v", node[0], node[1])
			}
		}
	}
}
