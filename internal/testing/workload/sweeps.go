package workload

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/baton/internal/testing/check"
)

// briefLife is the most for which a sweeper holds keys: about as long as a crossing takes.
const briefLife = 40 * time.Millisecond

// runSweeper hunts sweeps and flushes that pass a crossing. It sends them on a second connection while one is under way,
// or as soon as any of it has been seen.
func (c *client) runSweeper() {
	w, watcher := c.w, c.w.newClient(c.name+"-watcher", patience)
	defer c.hangUp()
	defer watcher.hangUp()
	for ; !w.stopping.Load(); w.sleep(2 * w.config.Pause) {
		door := pick(w, w.config.Gateways)
		groups := c.companions(w.group(w.random(w.config.Groups-w.config.Databases*lanesPerDatabase)), 2)
		if len(groups) == 1 {
			continue
		}
		flushing := w.about(w.config.GroupLife) < 8*w.config.Pause
		if flushing { // so that the crossing meets empty partitions
			watcher.conn(door).call("FLUSHALL")
		}
		conn := c.conn(c.gateway)
		r := c.onHolds(groups, pick(w, [][]string{{"SET", theMark}, {"SET", theMark}, {"DEL"}})...)
		if w.random(2) == 0 { // it renews holds just as they end
			life := time.Millisecond + w.about(briefLife/2)
			due := w.host.Now().Add(life)
			conn.send(c.onHolds(groups, "SET", theMark, "PX", fmt.Sprint(life.Milliseconds())))
			conn.receive(false)
			w.host.Sleep(max(0, due.Sub(w.host.Now())-w.about(time.Millisecond)))
			r = c.onHolds(groups, "PEXPIRE", fmt.Sprint(w.config.TTL.Milliseconds()))
		}
		conn.send(r)
		switch w.random(3) {
		case 0:
			w.sleep(briefLife >> (2 + w.random(5)))
		case 1:
			watcher.conn(door).awaitMark(groups[0].key(register), check.PartMark(r.mark, 0))
		default:
			conn.receive(false)
		}
		if flushing {
			watcher.conn(door).call("FLUSHALL")
		} else {
			watcher.conn(door).sweep(groups[0])
		}
		conn.receive(true)
	}
}

// onHolds returns a crossing that runs a command on each group's hold, and marks its register.
func (c *client) onHolds(groups []*group, command ...string) request {
	mark := c.marked(theMark).mark
	var commands [][]string
	for i, g := range groups {
		args := slices.Insert(slices.Clone(command), 1, g.key(hold))
		if j := slices.Index(args, theMark); j >= 0 {
			args[j] = check.PartMark(mark, i)
		}
		commands = append(commands, args, []string{"SET", g.key(register), check.PartMark(mark, i)})
	}
	r := c.transaction(commands...)
	r.mark = mark
	return r
}

// awaitMark reads a key until it has a mark, but only a few times.
func (c *conn) awaitMark(key, mark string) {
	for range 8 {
		if read := c.call("GET", key); !read.Answered() || read.Reply == mark {
			return
		}
	}
}

// sweep counts all keys, or lists those of the groups that are as old as g.
func (c *conn) sweep(g *group) {
	pattern := fmt.Sprintf("?:{%s*.%d.*}", c.w.tagStem(0), g.generation)
	switch c.w.random(3) {
	case 0:
		c.call("DBSIZE")
	case 1:
		c.call("KEYS", pattern)
	default:
		count := strconv.Itoa(1 + c.w.groupsSoFar()*(1+c.w.random(8)))
		for cursor, more := "0", true; more; more = cursor != "0" {
			reply, _ := c.call("SCAN", cursor, "MATCH", pattern, "COUNT", count).Reply.([]any)
			if len(reply) != 2 {
				return
			}
			cursor, _ = reply[0].(string)
		}
	}
}
