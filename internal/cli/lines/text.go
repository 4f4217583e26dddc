package lines

import (
	"strconv"
	"time"

	"example.com/baton/changes"
)

// AppendText appends a line for people to read:
//
//	p512 #7 put "seat:{e1-a}:12" "s42:1" expires 2027-01-05T13:00:02.500Z
//	p512 #8 part of 5f0c2a9be1d47733 in 3,512 delete "cart:ada"
//	p512 #8 end epoch-changed
//	db2 p1025 #3 delete "page:home"
func AppendText(b []byte, e *changes.Event, c *changes.Change) []byte {
	if e.Database != 0 {
		b = append(strconv.AppendInt(append(b, "db"...), int64(e.Database), 10), ' ')
	}
	b = strconv.AppendInt(append(b, 'p'), int64(e.Partition), 10)
	b = strconv.AppendUint(append(b, " #"...), lineSeq(e, c), 10)
	if e.Kind != changes.KindChanges {
		b = append(append(b, ' '), e.Kind.String()...)
	}
	if t := e.Transaction; t != nil {
		b, _ = t.ID.AppendText(append(b, " part of "...))
		b = appendPartitions(append(b, " in "...), t)
	}
	if e.Reason != "" {
		quoted := appendQuoted(nil, []byte(e.Reason))
		b = append(append(b, ' '), quoted[1:len(quoted)-1]...)
	}
	if c == nil {
		return append(b, '\n')
	}
	b = append(append(b, ' '), c.Op.String()...)
	if c.Op != changes.OpClear {
		b = appendQuoted(append(b, ' '), c.Key)
	}
	if isSplice(c) || c.Op == changes.OpOverwrite {
		b = strconv.AppendInt(append(b, " at "...), int64(c.Index), 10)
	}
	if isSplice(c) {
		b = strconv.AppendInt(append(b, " remove "...), int64(c.Remove), 10)
	}
	if isSplice(c) && c.Op != changes.OpCut {
		b = append(b, " insert"...)
	}
	if c.Value != nil || c.Members != nil || c.Elements != nil || c.Steps != nil {
		b = appendValue(append(b, ' '), c, appendQuoted)
	}
	if c.DeadlineMs != 0 {
		b = time.UnixMilli(c.DeadlineMs).UTC().AppendFormat(append(b, " expires "...), "2006-01-02T15:04:05.000Z")
	}
	return append(b, '\n')
}

// appendQuoted quotes as Go does, so that no key or value can forge a line or drive the terminal.
func appendQuoted(b, s []byte) []byte {
	if plainPrefix(s) == len(s) {
		return append(append(append(b, '"'), s...), '"')
	}
	return strconv.AppendQuote(b, string(s))
}
