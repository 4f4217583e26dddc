package redisio

import (
	"strings"

	"github.com/cespare/xxhash/v2"

	"example.com/baton/client"
	"example.com/baton/internal/storage/timeline"
)

// The pending entries of many groups are asked for at once, so each first page is small.
const firstPendingPage, pendingPage = 100, 10_000

// DigestGroups returns a number for each of some timelines, which stands for all that its groups hold but their times.
func (c *Conn) DigestGroups(database int, keys [][]byte) ([]uint64, error) {
	sums := make([]uint64, len(keys))
	c.Select(database)
	return sums, c.eachGroupRow(keys, func(i int, r *timeline.Row) { sums[i] += xxhash.Sum64(append(r.AppendName(nil), r.Value(nil)...)) })
}

func idOf(reply any) timeline.ID {
	id, _ := timeline.ParseID(Bytes(reply), 0)
	return id
}

// eachGroupRow reads the groups, consumers and pending entries of some timelines, without times, and dumps no entry.
func (c *Conn) eachGroupRow(keys [][]byte, visit func(key int, r *timeline.Row)) (err error) {
	// Every reply is taken, whatever fails. A key or group that has gone meanwhile has no rows.
	take := func() []any {
		reply, refusal := c.Replies(1)
		if code := client.Code(refusal); err == nil && code != "NOGROUP" && code != "WRONGTYPE" && !strings.Contains(client.Message(refusal), "no such key") {
			err = refusal
		}
		return Items(reply)
	}
	type group struct {
		key  int
		name []byte
		from []byte // the next page of pending entries, or nil
	}
	askPending := func(g *group, most int) {
		c.Add("XPENDING", keys[g.key], g.name, g.from, []byte("+"), Number(int64(most)))
	}
	takePending := func(g *group, most int) {
		page := take()
		g.from = nil
		for i, p := range page {
			r := timeline.Row{Kind: timeline.Pending, Group: g.name, ID: idOf(Item(p, 0)), Consumer: Bytes(Item(p, 1)), Count: Int(Item(p, 3))}
			if next, exists := r.ID.Next(); exists && i == most-1 {
				g.from = next.Append(nil)
			}
			visit(g.key, &r)
		}
	}
	for _, key := range keys {
		c.Add("XINFO", []byte("GROUPS"), key)
	}
	var groups []*group
	for i := range keys {
		for _, g := range take() {
			r := timeline.Row{Kind: timeline.Group, Group: Bytes(Field(g, "name")), ID: idOf(Field(g, "last-delivered-id")), Count: timeline.None}
			if read, known := Field(g, "entries-read").(int64); known {
				r.Count = read
			}
			groups = append(groups, &group{i, r.Group, []byte("-")})
			visit(i, &r)
		}
	}
	for _, g := range groups {
		c.Add("XINFO", []byte("CONSUMERS"), keys[g.key], g.name)
		askPending(g, firstPendingPage)
	}
	for _, g := range groups {
		for _, consumer := range take() {
			visit(g.key, &timeline.Row{Kind: timeline.Consumer, Group: g.name, Consumer: Bytes(Field(consumer, "name"))})
		}
		takePending(g, firstPendingPage)
	}
	for _, g := range groups {
		for g.from != nil {
			askPending(g, pendingPage)
			takePending(g, pendingPage)
		}
	}
	return err
}
