package workload

import (
	"slices"
	"time"

	"example.com/baton/internal/testing/check"
)

// companions returns a group and up to n others of database 0. They are mostly the first few, so that crossings meet.
func (c *client) companions(g *group, n int) []*group {
	w, groups := c.w, []*group{g}
	lanes := w.config.Groups - w.config.Databases*lanesPerDatabase
	for i := 0; i < 4*n && len(groups) <= n && w.databaseOf(g.partition) == 0; i++ {
		if other := w.group(w.random(1 + w.random(lanes))); !slices.Contains(groups, other) {
			groups = append(groups, other)
		}
	}
	return groups
}

// crossing returns a call that is atomic across a group and some others.
func (c *client) crossing(g *group) request {
	w := c.w
	groups := c.companions(g, 1+w.random(2))
	if len(groups) == 1 {
		return c.request(g)
	}
	switch luck := w.random(8); {
	case luck == 0 && slices.Contains(w.config.Families, Sets):
		return plain("SMOVE", g.key(set), groups[1].key(set), g.recall(w, w.random(recentMarks)))
	case luck < 3:
		return c.exchangeAcross(g, groups[1])
	}
	return c.transactionAcross(groups, w.random(4) > 0)
}

// transactionAcross reads some of the groups and, if it may, writes the others.
func (c *client) transactionAcross(groups []*group, writes bool) request {
	w, mark := c.w, c.marked(theMark).mark
	var commands [][]string
	for i, g := range groups {
		if !writes || w.random(4) == 0 {
			commands = append(commands, pick(w, w.readAll(g)[:2]).commands[0], pick(w, w.readAll(g)).commands[0])
			continue
		}
		part := [][]string{{"APPEND", g.key(text), theMark}, {"SET", g.key(register), theMark}}[w.random(2):][:1]
		for range w.random(3) {
			if family := pick(w, w.config.Families); family != Transactions && family != Scripts {
				part = slices.Insert(part, 0, c.command(g, family))
			}
		}
		own := g.remember(w, request{mark: check.PartMark(mark, i)}).mark
		for _, args := range part {
			if j := slices.Index(args, theMark); j >= 0 {
				args[j] = own
			}
		}
		commands = append(commands, part...)
	}
	r := c.transaction(commands...)
	r.mark = mark
	return r
}

// watchedAcross reads keys of two groups under WATCH, dawdles, and then writes to one of them, or both, or to a third.
func (c *client) watchedAcross(conn *conn, g *group) {
	w, groups := c.w, c.companions(g, 2)
	if len(groups) == 1 {
		return
	}
	first, second := groups[0].key(register), groups[1].key(register)
	watches := [][]request{{plain("WATCH", first, second)}, {plain("WATCH", first), plain("WATCH", second)}}
	conn.send(append(pick(w, watches), plain("GET", first), plain("GET", second))...)
	if slices.ContainsFunc(conn.receive(false), func(call check.Event) bool { return !call.Answered() }) {
		conn.close()
		return
	}
	w.sleep(w.config.Pause / 4)
	conn.send(c.transactionAcross(groups[w.random(len(groups)):], true))
	if !conn.receive(false)[0].Answered() {
		conn.close() // it may still be watching
	}
}

// runBundler sends pipelines that are mostly of bare commands, which a gateway then runs together.
func (c *client) runBundler() {
	defer c.hangUp()
	w := c.w
	for ; !w.stopping.Load(); w.sleep(4 * w.config.Pause) {
		conn, g := c.gatewayConn(), w.group(w.random(w.config.Groups))
		if conn.err != nil {
			w.sleep(w.config.Backoff)
			continue
		}
		var batch []request
		for range 2 + w.random(4*w.config.Pipeline) {
			batch = append(batch, c.acrossSlots())
			if w.random(3) == 0 {
				batch = append(batch, c.mixedRequest(g))
			}
		}
		conn.send(batch...)
		conn.receive(false)
	}
}

// rushers is how many clients of each gateway join in a rush, and rushLength is how many calls each then makes.
const rushers, rushLength = 3, 4

// runRusher writes the same keys of a few groups as all other rushers, and at the same moments. So their transactions
// have one home, and share their loans.
func (c *client) runRusher() {
	defer c.hangUp()
	w := c.w
	for period := int64(12 * w.config.Pause); !w.stopping.Load(); {
		w.host.Sleep(time.Duration(period - w.record.Now()%period))
		lanes := w.config.Groups - w.config.Databases*lanesPerDatabase
		first := int(w.record.Now() / period)
		var groups []*group
		for i := range min(3, lanes) {
			groups = append(groups, w.group((first+i)%lanes))
		}
		conn := c.gatewayConn()
		for i := 0; i < rushLength && conn.err == nil && len(groups) > 1; i++ {
			conn.send(c.rushOn(groups[:2+w.random(len(groups)-1)]))
			conn.receive(false)
		}
	}
}

// rushOn returns a transaction whose replies show every earlier one on the same keys.
func (c *client) rushOn(groups []*group) request {
	if c.w.random(3) == 0 {
		return c.exchangeAcross(groups[0], groups[1])
	}
	mark := c.marked(theMark).mark
	var commands [][]string
	for i, g := range groups {
		commands = append(commands, []string{"INCR", g.key(counter)}, []string{"APPEND", g.key(text), check.PartMark(mark, i)})
	}
	r := c.transaction(commands...)
	r.mark = mark
	return r
}

func (c *client) exchangeAcross(g, other *group) request {
	mark := c.marked(theMark).mark
	r := plain("EVALSHA", check.ScriptHash(check.ScriptExchange), "2", g.key(register), other.key(text),
		check.PartMark(mark, 0), check.PartMark(mark, 1))
	r.mark = mark
	return r
}
