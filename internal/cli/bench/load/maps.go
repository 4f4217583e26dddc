package load

import (
	"errors"
	"strconv"
	"strings"
)

const keptMoves = 1000

var (
	errBadMap = errors.New("the map is malformed")
	errOldMap = errors.New("the map is old")
)

// learn applies the answer to a question for the map.
func (c *Cluster) learn(from string, reply Reply, asked int64) error {
	latest := asked > c.learned
	if latest {
		c.learned, c.took, c.waiting = asked, Now()-asked, 0
	}
	switch {
	case c.actives != nil:
		return c.learnActives(from, reply, asked)
	case latest:
		return c.learnSlots(from, reply)
	}
	return nil
}

// learnActives applies a CLUSTER ACTIVES reply, which holds only what has changed. It ends the earlier
// redirects, since one from a node that was behind would otherwise never be put right.
func (c *Cluster) learnActives(from string, reply Reply, asked int64) error {
	fields := reply.parts()
	if len(fields) < 6 {
		return errBadMap
	}
	version, err1 := fields[1].number()
	partitions, err2 := fields[3].number()
	id := c.id
	for i := 6; i+1 < len(fields); i += 2 {
		if string(fields[i][0].Text) == "cluster" {
			id = string(fields[i+1][0].Text)
		}
	}
	switch {
	case err1 != nil || err2 != nil || partitions < 1 || Slots%partitions != 0:
		return errBadMap
	case version < c.version, c.id != "" && id != c.id: // an address may have passed to another cluster
		return errOldMap
	}
	c.id = id
	width := Slots / partitions
	for _, active := range fields[5].parts() {
		if len(active) < 2 {
			return errBadMap
		}
		n := c.nodeAt(from, string(active[1].Text))
		for i := 2; i < len(active); i++ {
			p, err := active[i:].number()
			if n == nil || err != nil || p < 0 || p >= partitions {
				return errBadMap
			}
			for slot := p * width; slot < (p+1)*width; slot++ {
				c.actives[slot] = n
				c.assign(slot, n)
			}
		}
	}
	for slot, at := range c.redirected {
		if at < asked {
			c.assign(slot, c.actives[slot])
			delete(c.redirected, slot)
		}
	}
	c.version = version
	return nil
}

// learnSlots applies a CLUSTER SLOTS reply.
func (c *Cluster) learnSlots(from string, reply Reply) error {
	runs := reply.parts()
	c.runs = len(runs)
	for _, run := range runs {
		fields := run.parts()
		if len(fields) < 3 {
			return errBadMap
		}
		first, err1 := fields[0].number()
		last, err2 := fields[1].number()
		if err1 != nil || err2 != nil || first < 0 || last >= Slots {
			return errBadMap
		}
		for i, holder := range fields[2:] {
			if len(holder) < 3 {
				return errBadMap
			}
			n := c.node(from, string(holder[1].Text), string(holder[2].Text))
			for slot := first; i == 0 && slot <= last; slot++ {
				c.assign(slot, n)
			}
		}
	}
	return nil
}

// redirect follows "MOVED slot address", which from sent.
func (c *Cluster) redirect(from *node, text string) {
	c.doubt(from)
	words := strings.Fields(text)
	if len(words) != 3 {
		return
	}
	slot, err := strconv.Atoi(words[1])
	if err != nil || slot < 0 || slot >= Slots {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := c.nodeAt(from.addr, words[2]); n != nil && c.owner(slot) == from {
		c.redirected[slot] = Now()
		c.assign(slot, n)
	}
}

// assign gives a slot to n. CLUSTER SLOTS carries no version, and a node that lags could
// send slots back to the one that failed; so with it, no slot moves to a node that is not answering.
func (c *Cluster) assign(slot int, n *node) {
	switch {
	case c.owner(slot) == n:
	case c.actives == nil && n.down(Now()):
		c.doubt(n) // so that it is pinged, and the map asked for again
	default:
		c.owners[slot].Store(n)
		c.changes.Add(1)
		if now, n := Now(), len(c.moves); n == 0 || now-c.moves[n-1] >= Step {
			c.moves = append(c.moves[max(0, n-keptMoves):], now)
		}
	}
}
