package command

import (
	"bytes"
	"math"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/timeline"
)

// Adding, listing and removing a timeline's entries.

type trimRule uint8

const (
	trimNothing trimRule = iota
	trimToLength
	trimToID
)

// addOptions is the arguments of XADD or XTRIM.
type addOptions struct {
	rule   trimRule
	length int64
	minID  timeline.ID
	rough  bool
	limit  int64 // 0 for none, or -1 if it was not given

	mustExist bool
	rest      [][]byte // from XADD's id on
}

// A rough trim removes whole blocks, of the size that Valkey's have.
const blockEntries, blockBytes, roughLimit = 100, 4096, 10_000

func (c *Call) addOptions(adds bool) (o addOptions, ok bool) {
	o.limit, o.rest = -1, c.Args[2:]
options:
	for len(o.rest) > 0 {
		word, more := o.rest[0], len(o.rest) > 1
		switch ok = true; {
		case more && (Is(word, "maxlen") || Is(word, "minid")):
			ok = c.trimThreshold(&o)
		case more && Is(word, "limit"):
			o.limit, ok = c.integer(o.rest[1])
			ok, o.rest = ok && (o.limit >= 0 || c.fail("ERR The LIMIT argument must be >= 0.")), o.rest[2:]
		case !adds:
			ok = c.fail(ErrTextSyntax)
		case Is(word, "nomkstream"):
			o.mustExist, o.rest = true, o.rest[1:]
		default:
			if _, _, valid := parseNewID(word); !valid {
				return o, c.fail(errInvalidID)
			}
			break options
		}
		if !ok {
			return o, false
		}
	}
	switch {
	case o.limit > 0 && o.rule == trimNothing:
		return o, c.fail("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy")
	case !adds && o.rule == trimNothing:
		return o, c.fail("ERR syntax error, XTRIM must be called with a trimming strategy")
	case o.limit >= 0 && !o.rough:
		return o, c.fail("ERR syntax error, LIMIT cannot be used without the special ~ option")
	}
	return o, true
}

func (c *Call) trimThreshold(o *addOptions) (ok bool) {
	if o.rule != trimNothing {
		return c.fail("ERR syntax error, MAXLEN and MINID options at the same time are not compatible")
	}
	word, args := o.rest[0], o.rest[1:]
	if len(args) > 1 && (Is(args[0], "~") || Is(args[0], "=")) {
		o.rough, args = Is(args[0], "~"), args[1:]
	}
	if o.rest = args[1:]; Is(word, "minid") {
		o.rule = trimToID
		o.minID, ok = c.entryID(args[0])
		return ok
	}
	o.rule = trimToLength
	o.length, ok = c.integer(args[0])
	return ok && (o.length >= 0 || c.fail("ERR The MAXLEN argument must be >= 0."))
}

// trim returns how many entries it removed.
func (c *Call) trim(o *addOptions) int {
	v := c.anyTimeline(c.Args[1])
	length, kept := v.OfKind(timeline.Entry).Len(), int(o.length)
	if o.rule == trimToID {
		kept = v.Between(timeline.Row{}, o.minID, timeline.MaxID).Len()
	}
	n := max(length-kept, 0)
	if o.rough && n > 0 {
		if o.limit < 0 {
			n = min(n, roughLimit)
		} else if o.limit > 0 {
			n = min(n, int(o.limit))
		}
		if n < length {
			n -= n % max(1, min(blockEntries, blockBytes/max(1, len(v.At(0).Value))))
		}
	}
	c.Tx.CutRows(c.Args[1], 0, n)
	return n
}

func xtrim(c *Call) {
	if o, ok := c.addOptions(false); ok {
		if _, ok := c.timeline(c.Args[1]); ok {
			c.count(c.trim(&o))
		}
	}
}

// idForm says how much of a new entry's id was given.
type idForm uint8

const (
	idNone idForm = iota
	idTime
	idWhole
)

func parseNewID(arg []byte) (id timeline.ID, form idForm, ok bool) {
	if string(arg) == "*" {
		return id, idNone, true
	}
	form = idWhole
	if ms, cut := bytes.CutSuffix(arg, []byte("-*")); cut && !bytes.Contains(ms, []byte("-")) {
		arg, form = ms, idTime
	}
	id, ok = timeline.ParseID(arg, 0)
	return id, form, ok
}

// newID completes an id, which must come after the last.
func (c *Call) newID(id timeline.ID, form idForm, last timeline.ID) (timeline.ID, bool) {
	next, more := last.Next()
	if form == idNone {
		id.Ms = uint64(max(0, c.Tx.Now()-c.skewMs()))
	}
	switch {
	case !more:
		return id, c.fail("ERR The stream has exhausted the last possible ID, unable to add more items")
	case last.Before(id):
		return id, true
	case form == idNone, form == idTime && id.Ms == last.Ms && id.Ms == next.Ms:
		return next, true
	}
	return id, c.fail("ERR The ID specified in XADD is equal or smaller than the target stream top item")
}

func xadd(c *Call) {
	o, ok := c.addOptions(true)
	if !ok || (len(o.rest) < 3 || len(o.rest)%2 == 0) && !c.fail(WrongArity("xadd")) {
		return
	}
	id, form, _ := parseNewID(o.rest[0])
	if form == idWhole && id == (timeline.ID{}) {
		c.fail("ERR The ID specified in XADD must be greater than 0-0")
		return
	}
	var short [512]byte
	entry := timeline.Row{Fields: timeline.AppendFields(short[:0], o.rest[1:])}
	if len(entry.Fields) > timeline.MaxEntryBytes {
		c.fail("ERR an entry's fields and values are at most 16 MiB")
		return
	}
	v, ok := c.timeline(c.Args[1])
	if !ok {
		return
	}
	if o.mustExist && !v.Exists() {
		c.Out.Null()
		return
	}
	head := v.Head()
	if entry.ID, ok = c.newID(id, form, head.ID); !ok {
		return
	}
	head.ID, head.Count = entry.ID, oneMore(head.Count)
	edit := timeline.Open(c.Tx, c.Args[1])
	edit.Set(&entry)
	edit.Set(&head)
	if edit.Done(); o.rule != trimNothing {
		c.trim(&o)
	}
	writeID(c.Out, entry.ID)
}

func xdel(c *Call) {
	v, ok := c.timeline(c.Args[1])
	if !ok {
		return
	}
	if !v.Exists() {
		c.count(0)
		return
	}
	ids, ok := c.entryIDs(make([]timeline.ID, 0, 16), c.Args[2:])
	if !ok {
		return
	}
	head, n := v.Head(), 0
	edit := timeline.Open(c.Tx, c.Args[1])
	for _, id := range ids {
		if !edit.Remove(&timeline.Row{ID: id}) {
			continue
		}
		if n++; head.MaxDeleted.Before(id) {
			head.MaxDeleted = id
		}
	}
	if n > 0 {
		edit.Set(&head)
	}
	edit.Done()
	c.count(n)
}

func xlen(c *Call) {
	if v, ok := c.timeline(c.Args[1]); ok {
		c.count(v.OfKind(timeline.Entry).Len())
	}
}

// direction makes XRANGE and XREVRANGE.
type direction bool

const forwards, backwards direction = false, true

func (d direction) parse(args [][]byte) (first, last timeline.ID, count int, errText string) {
	start, end := args[2], args[3]
	if d == backwards {
		start, end = end, start
	}
	first, last, errText = parseBounds(start, end)
	for count, args = math.MaxInt, args[4:]; errText == "" && len(args) > 0; args = args[2:] {
		if len(args) < 2 || !Is(args[0], "count") {
			return first, last, 0, ErrTextSyntax
		}
		n, ok := resp.ParseInt(args[1])
		if count = int(max(n, 0)); !ok {
			errText = ErrTextNotInteger
		}
	}
	return first, last, count, errText
}

// fewEntries is a count that is not worth holding against the entries that there are.
const fewEntries = 100

func (d direction) size(c *Call) int {
	first, last, count, _ := d.parse(c.Args)
	v := c.anyTimeline(c.Args[1])
	if count > fewEntries {
		count = min(count, v.Between(timeline.Row{}, first, last).Len())
	}
	return partSize(v.Value, min(count, v.Len()))
}

func (d direction) list(c *Call) {
	first, last, count, errText := d.parse(c.Args)
	if !c.check(errText) {
		return
	}
	switch v, ok := c.timeline(c.Args[1]); {
	case !ok:
	case count == 0 && v.Exists():
		c.Out.NullArray()
	case d == backwards:
		writeEntries(c.Out, v, v.Between(timeline.Row{}, first, last).Last(count), true)
	default:
		writeEntries(c.Out, v, v.Between(timeline.Row{}, first, last).First(count), false)
	}
}

// headOptions reads XSETID's arguments. The Count is None if it is not given.
func (c *Call) headOptions() (head timeline.Row, ok bool) {
	head = timeline.Row{Kind: timeline.Head, Count: timeline.None}
	head.ID, ok = c.entryID(c.Args[2])
	for args := c.Args[3:]; ok && len(args) > 0; args = args[2:] {
		switch {
		case len(args) > 1 && Is(args[0], "entriesadded"):
			head.Count, ok = c.integer(args[1])
			ok = ok && (head.Count >= 0 || c.fail("ERR entries_added must be positive"))
		case len(args) > 1 && Is(args[0], "maxdeletedid"):
			head.MaxDeleted, ok = c.entryID(args[1])
			ok = ok && (!head.ID.Before(head.MaxDeleted) || c.fail("ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id"))
		default:
			return head, c.fail(ErrTextSyntax)
		}
	}
	return head, ok
}

func xsetID(c *Call) {
	head, ok := c.headOptions()
	if !ok {
		return
	}
	v, ok := c.timeline(c.Args[1])
	if !ok {
		return
	}
	switch old := v.Head(); {
	case !v.Exists():
		c.fail(errNoSuchKey)
	case head.ID.Before(old.MaxDeleted):
		c.fail("ERR The ID specified in XSETID is smaller than current max_deleted_entry_id")
	case v.After(timeline.Row{}, head.ID).Len() > 0:
		c.fail("ERR The ID specified in XSETID is smaller than the target stream top item")
	case head.Count != timeline.None && head.Count < int64(v.OfKind(timeline.Entry).Len()):
		c.fail("ERR The entries_added specified in XSETID is smaller than the target stream length")
	default:
		if head.Count == timeline.None {
			head.Count = old.Count
		}
		if head.MaxDeleted == (timeline.ID{}) {
			head.MaxDeleted = old.MaxDeleted
		}
		c.setRows(c.Args[1], &head)
		c.Out.OK()
	}
}

func (c *Call) setRows(key []byte, rows ...*timeline.Row) {
	edit := timeline.Open(c.Tx, key)
	for _, r := range rows {
		edit.Set(r)
	}
	edit.Done()
}
