package changes

import (
	"cmp"
	"context"
	"crypto/rand"
	"strconv"
	"strings"

	"example.com/baton/client"
)

// join binds the name in every partition, which creates it there, and makes this process a member.
//
// With Now that fixes each partition's start, since the others' shares may be claimed much later.
func (c *Consumer) join(ctx context.Context) error {
	cfg, chosen, began := &c.r.cfg, c.r.chosen(), c.r.pin.Identity().Cluster
	c.generations = map[int]uint64{}
	if err := c.checkGeneration(ctx, chosen); err != nil {
		return err
	}
	first, err := c.checkOptions(ctx, chosen[0])
	if err != nil {
		return err
	}
	if c.startsNow() {
		if err := c.fixStarts(ctx, chosen, first); err != nil {
			return err
		}
	} else {
		for _, p := range chosen {
			c.r.submit(c.bind(p, nil))
		}
	}
	seat := cmp.Or(cfg.Seat, Seat(rand.Text()))
	c.group = &group{
		c: c, seat: seat, self: string(seat) + cfg.databases().suffix(),
		starved: map[int]bool{}, claimed: map[int]bool{}, rewinding: map[int]*request{}, foreign: map[int]bool{},
	}
	c.r.leftCluster = c.group.rewindAll
	if now := c.r.pin.Identity().Cluster; began != now || cmp.Or(cfg.LastCluster, now) != now {
		c.group.rewindAll()
	}
	c.group.tend()
	c.r.every(tick, c.group.tend)
	return nil
}

func (c *Consumer) startsNow() bool { return c.r.cfg.From == Now && !c.r.cfg.InMemory }

// isGiven reports whether the caller has a position for a partition. No start is stored there, as it would pass for a later commit.
func (c *Consumer) isGiven(partition int) bool {
	_, given := c.r.cfg.Positions[partition]
	return given
}

// checkOptions binds the name in one partition, which all its processes ask, and returns that. If each checked only its
// own share, two that began together with different options would both pass.
func (c *Consumer) checkOptions(ctx context.Context, lowest int) (int, error) {
	first := func() int {
		if lowest == 0 { // which may be down
			return c.r.membersAt
		}
		return lowest
	}
	for {
		q := c.ask(first(), nil)
		c.r.submit(q)
		err := c.r.await(ctx, func() bool { return !c.r.pending(q) || q.partition != first() })
		answered := !c.r.pending(q)
		c.r.cancel(q)
		if err := cmp.Or(err, c.r.err); answered || err != nil {
			return q.partition, err
		}
	}
}

// ask returns a binding that leaves it to the partition whether the name can start there.
func (c *Consumer) ask(p int, then func(past string)) *request {
	if c.startsNow() && !c.isGiven(p) {
		return c.bind(p, then, "NOW", "ASK")
	}
	return c.bind(p, then)
}

// bind returns a binding. A partition where the name was forgotten cannot tell whether that was before this process
// began to join. The request then asks one that it has joined whether its generation lives, and comes back.
func (c *Consumer) bind(p int, then func(past string), options ...string) *request {
	cfg, q := &c.r.cfg, &request{partition: p}
	after, checking := "1", false
	q.command = func() []string {
		args := []string{"CHANGES.BIND", strconv.Itoa(q.partition), cfg.Name}
		if checking {
			return cfg.appendFilter(append(args, "GENERATION", decimal(c.generations[q.partition])))
		}
		args = cfg.appendFilter(append(args, options...))
		if c.r.atLevel4() {
			args = append(args, "WITHGENERATION", "AFTER", after)
		}
		return args
	}
	q.answered = func(reply any, refused error) error {
		switch {
		case client.Code(refused) == "ENDED":
			after = strings.TrimPrefix(client.Message(refused), "ENDED ")
			if c.generations[c.lastJoined] != 0 {
				q.partition, checking = c.lastJoined, true
			}
			c.r.submit(q)
			return nil
		case refused != nil:
			return cfg.refusal(refused)
		case checking:
			q.partition, checking = p, false
			c.r.submit(q)
			return nil
		}
		past, plain := reply.(string)
		var generation uint64
		if !plain {
			f := fieldsOf(reply)
			past, _ = f.Value("past").(string)
			generation = f.Natural("generation")
			if f.Err() != nil {
				return f.Err()
			}
		}
		c.generations[p] = cmp.Or(c.generations[p], generation)
		if generation != 0 {
			c.lastJoined = p
		}
		if then != nil {
			then(past)
		}
		return nil
	}
	return q
}

// fixStarts stores the name's "now" in each partition that has no position. One that has been through a restore or a
// forced recovery cannot tell a new name from one that it has lost, so it is told what the rest of its database knows.
//
// A name that is in use has stored them all before. So it does not wait for a partition that is down, which is asked once it is back.
func (c *Consumer) fixStarts(ctx context.Context, partitions []int, first int) error {
	var unsure []int
	var known [client.Databases]string
	var unanswered [client.Databases]int
	for _, p := range partitions {
		database := c.r.routes.Database(p)
		unanswered[database]++
		c.r.submit(c.ask(p, func(past string) {
			switch {
			case c.isGiven(p) && past != "USED":
			case past == "UNSURE":
				unsure = append(unsure, p)
			case known[database] != "USED":
				known[database] = past
			}
			unanswered[database]--
		}))
	}
	answered := func() bool { return unanswered == [client.Databases]int{} }
	c.awaitBriefly(ctx, answered)
	if err := c.r.await(ctx, func() bool {
		for database, n := range unanswered {
			if n > 0 && known[database] != "USED" {
				return false
			}
		}
		return true
	}); cmp.Or(err, c.r.err) != nil {
		return cmp.Or(err, c.r.err)
	}
	c.incomplete = !answered()
	var starts []*request
	for _, p := range unsure {
		q := c.bind(p, nil, c.startWords(known[c.r.routes.Database(p)])...)
		if p != first {
			starts = append(starts, q)
		} else if err := c.r.callAll(ctx, q); err != nil { // it has had no options to check yet
			return err
		}
	}
	return c.r.callAll(ctx, starts...)
}

// startWords tells an unsure partition what the others know or, if they know nothing, what the caller does.
func (c *Consumer) startWords(known string) []string {
	switch cfg := &c.r.cfg; {
	case known != "":
		return []string{"NOW", known}
	case cfg.Generation != "", cfg.IfUnsure == Lost && !c.r.atLevel4():
		return []string{"NOW", "USED"}
	case cfg.IfUnsure == Lost:
		return []string{"NOW", "LOST"}
	case cfg.IfUnsure == New:
		return []string{"NOW", "NEW"}
	}
	return []string{"NOW"}
}

// awaitBriefly leaves any error to the next wait.
func (c *Consumer) awaitBriefly(ctx context.Context, done func() bool) {
	ctx, cancel := context.WithTimeout(ctx, downPatience)
	defer cancel()
	_ = c.r.await(ctx, done)
}
