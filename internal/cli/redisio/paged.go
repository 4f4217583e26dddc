package redisio

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"example.com/baton/client"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

// TooLargeToDump reports whether Baton has refused a Fetch for its size.
func TooLargeToDump(err error) bool {
	return strings.Contains(client.Message(err), "would be larger than")
}

// DigestInPages is DigestOf for a collection of any size. The connection must owe no replies.
func (c *Conn) DigestInPages(key Key, now int64) (Digest, error) {
	c.Select(key.Database)
	v := &paged{conn: c, key: key.Name, most: 1}
	typ := v.call("TYPE")
	for t := record.String + 1; t <= record.LastType; t++ {
		if t.String() == string(Bytes(typ)) {
			v.typ = t
		}
	}
	return DigestOf(v, max(Int(v.call("PEXPIRETIME")), 0), now)
}

// paged is a Value that is read a page at a time.
type paged struct {
	conn *Conn
	key  []byte
	typ  record.Type
	most int64 // items in the next page
	err  error
}

func (v *paged) Type() record.Type { return v.typ }

func (v *paged) call(name string, args ...[]byte) any {
	v.conn.Add(name, append([][]byte{v.key}, args...)...)
	reply, err := v.conn.Finish()
	v.err = cmp.Or(v.err, err)
	return reply
}

func (v *paged) Each(yield func(rdb.Item) bool) error {
	for cursor := []byte("0"); cursor != nil && v.err == nil; {
		var items []rdb.Item
		switch v.typ {
		case record.Hash, record.Set:
			items, cursor = v.scan(cursor)
		case record.List, record.SortedSet:
			items, cursor = v.span(Int(cursor))
		case record.Timeline:
			items, cursor = v.rows(cursor)
		default:
			return nil
		}
		bytes := 1
		for _, it := range items {
			if bytes += len(it.Name) + len(it.Value); !yield(it) {
				return nil
			}
		}
		v.most = min(1+v.most*partBytes/int64(bytes), 2*v.most, PartItems)
	}
	return v.err
}

func stringsOf(reply any) (all [][]byte) {
	for _, item := range Items(reply) {
		all = append(all, Bytes(item))
	}
	return all
}

// itemsOf takes a reply that lists members, each with its value or score if it has one.
func (v *paged) itemsOf(reply any) (items []rdb.Item) {
	width := 1
	if v.typ == record.Hash || v.typ == record.SortedSet {
		width = 2
	}
	for member := range slices.Chunk(stringsOf(reply), width) {
		it := rdb.Item{Name: member[0]}
		switch v.typ {
		case record.Hash:
			it.Value = member[1]
		case record.SortedSet:
			it.Score, _ = strconv.ParseFloat(string(member[1]), 64)
		}
		items = append(items, it)
	}
	return items
}

func (v *paged) scan(cursor []byte) (items []rdb.Item, next []byte) {
	name := map[record.Type]string{record.Hash: "HSCAN", record.Set: "SSCAN"}[v.typ]
	page := v.call(name, cursor, []byte("COUNT"), Number(v.most))
	if items, next = v.itemsOf(Item(page, 1)), Bytes(Item(page, 0)); string(next) == "0" {
		next = nil
	}
	if v.typ == record.Hash && len(items) > 0 {
		args := [][]byte{wordFields, Number(int64(len(items)))}
		for _, it := range items {
			args = append(args, it.Name)
		}
		for i, deadline := range Items(v.call("HPEXPIRETIME", args...)) {
			items[i].Deadline = max(Int(deadline), 0)
		}
	}
	return items, next
}

func (v *paged) span(first int64) (items []rdb.Item, next []byte) {
	if from, to := Number(first), Number(first+v.most-1); v.typ == record.List {
		items = v.itemsOf(v.call("LRANGE", from, to))
	} else {
		items = v.itemsOf(v.call("ZRANGE", from, to, []byte("WITHSCORES")))
	}
	if len(items) > 0 {
		next = Number(first + int64(len(items)))
	}
	return items, next
}

// rows returns a timeline's next entries or, after the last of those, all its other rows.
func (v *paged) rows(from []byte) (items []rdb.Item, next []byte) {
	add := func(_ int, r *timeline.Row) { items = append(items, rdb.RowItem(r)) }
	var last timeline.ID
	for _, entry := range Items(v.call("XRANGE", from, []byte("+"), []byte("COUNT"), Number(v.most))) {
		last = idOf(Item(entry, 0))
		add(0, &timeline.Row{ID: last, Fields: timeline.AppendFields(nil, stringsOf(Item(entry, 1)))})
	}
	if id, exists := last.Next(); exists && len(items) > 0 {
		return items, id.Append(nil)
	}
	head, err := v.conn.Call("XINFO", "STREAM", string(v.key))
	add(0, &timeline.Row{Kind: timeline.Head, ID: idOf(Field(head, "last-generated-id"))})
	v.err = cmp.Or(v.err, err, v.conn.eachGroupRow([][]byte{v.key}, add))
	return items, nil
}
