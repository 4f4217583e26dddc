package lines

import (
	"encoding/base64"
	"iter"
	"strconv"
	"unicode/utf8"

	"example.com/baton/changes"
)

// AppendJSON appends one object and a newline. It is written by hand because encoding/json is
// several times slower than the stream.
//
// JSON strings hold only Unicode. If any string of a change is not UTF-8, all of its strings (key,
// members and values) are base64 and the object has "encoding":"base64", so a field's type never
// depends on the data.
func AppendJSON(b []byte, e *changes.Event, c *changes.Change) []byte {
	return appendJSON(b, e, c, appendString, appendBase64)
}

func appendJSON(b []byte, e *changes.Event, c *changes.Change, quote, quoteBinary func(b, s []byte) []byte) []byte {
	b = append(append(b, `{"type":"`...), lineType(e, c)...)
	b = strconv.AppendInt(append(b, `","partition":`...), int64(e.Partition), 10)
	if e.Database != 0 {
		b = strconv.AppendInt(append(b, `,"database":`...), int64(e.Database), 10)
	}
	b, _ = e.History.AppendText(append(b, `,"history":"`...))
	b, _ = e.Branch.AppendText(append(b, `","branch":"`...))
	b = strconv.AppendUint(append(b, `","seq":`...), lineSeq(e, c), 10)
	if e.Token != 0 {
		b = strconv.AppendUint(append(b, `,"token":`...), e.Token, 10)
	}
	if e.Reason != "" {
		b = appendString(append(b, `,"reason":`...), []byte(e.Reason))
	}
	if t := e.Transaction; t != nil {
		b, _ = t.ID.AppendText(append(b, `,"transaction":"`...))
		b = append(appendPartitions(append(b, `","partitions":[`...), t), ']')
	}
	if c == nil {
		return append(b, "}\n"...)
	}

	if !isText(c) {
		b, quote = append(b, `,"encoding":"base64"`...), quoteBinary
	}
	b = append(append(b, `,"op":"`...), c.Op.String()...)
	b = quote(append(b, `","key":`...), c.Key)
	b = append(append(b, `,"value_type":"`...), c.Type.String()...)
	b = appendValue(append(b, `","value":`...), c, quote)
	if isSplice(c) || c.Op == changes.OpOverwrite {
		b = strconv.AppendInt(append(b, `,"index":`...), int64(c.Index), 10)
	}
	if isSplice(c) {
		b = strconv.AppendInt(append(b, `,"remove":`...), int64(c.Remove), 10)
	}
	b = strconv.AppendInt(append(b, `,"deadline":`...), c.DeadlineMs, 10)
	b = strconv.AppendInt(append(b, `,"time":`...), c.TimeMs, 10)
	b = strconv.AppendBool(append(b, `,"last":`...), c.Last)
	return append(b, "}\n"...)
}

func lineType(e *changes.Event, c *changes.Change) string {
	switch {
	case e.Kind != changes.KindChanges:
		return e.Kind.String()
	case c == nil:
		return "part"
	}
	return "change"
}

func appendPartitions(b []byte, t *changes.Transaction) []byte {
	for i, p := range t.Partitions {
		if i > 0 {
			b = append(b, ',')
		}
		b = strconv.AppendInt(b, int64(p), 10)
	}
	return b
}

// lineSeq gives a snapshot's keys, which have no sequence of their own, that of the snapshot.
func lineSeq(e *changes.Event, c *changes.Change) uint64 {
	if e.Kind == changes.KindChanges && c != nil {
		return c.Seq
	}
	return e.Seq
}

func isSplice(c *changes.Change) bool {
	return c.Op == changes.OpPatch && c.Type == changes.TypeList || c.Op == changes.OpCut
}

func isText(c *changes.Change) bool {
	text := utf8.Valid(c.Key) && utf8.Valid(c.Value)
	for _, m := range c.Members {
		text = text && utf8.Valid(m.Name) && utf8.Valid(m.Value)
	}
	for element := range Strings(c) {
		text = text && utf8.Valid(element)
	}
	return text
}

// Strings yields a change's elements, or all the words of its steps.
func Strings(c *changes.Change) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, element := range c.Elements {
			if !yield(element) {
				return
			}
		}
		for _, step := range c.Steps {
			for _, word := range step {
				if !yield(word) {
					return
				}
			}
		}
	}
}

func appendArray[T any](b []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	b = append(b, '[')
	for i, item := range items {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendItem(b, item)
	}
	return append(b, ']')
}

// appendValue appends a string, an object of members, an array of elements or of steps, or null.
func appendValue(b []byte, c *changes.Change, quote func(b, s []byte) []byte) []byte {
	nullable := func(b, s []byte) []byte {
		if s == nil {
			return append(b, "null"...)
		}
		return quote(b, s)
	}
	switch {
	case c.Members != nil:
		b = append(b, '{')
		for i, m := range c.Members {
			if i > 0 {
				b = append(b, ',')
			}
			b = nullable(append(quote(b, m.Name), ':'), m.Value)
		}
		return append(b, '}')
	case c.Elements != nil:
		return appendArray(b, c.Elements, quote)
	case c.Steps != nil:
		return appendArray(b, c.Steps, func(b []byte, step changes.Step) []byte { return appendArray(b, step, quote) })
	}
	return nullable(b, c.Value)
}

func appendBase64(b, s []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(b, '"'), s), '"')
}

// plain marks the bytes that stand for themselves between quotes, in JSON and in text.
var plain = func() (plain [256]bool) {
	for c := ' '; c <= '~'; c++ {
		plain[c] = c != '"' && c != '\\'
	}
	return plain
}()

func plainPrefix(s []byte) int {
	for i, c := range s {
		if !plain[c] {
			return i
		}
	}
	return len(s)
}

// appendString quotes UTF-8. Beyond what JSON demands, it escapes the characters that drive a
// terminal or that some readers take for the end of a line.
func appendString(b, s []byte) []byte {
	const digits = "0123456789abcdef"
	b = append(b, '"')
	for {
		n := plainPrefix(s)
		if b, s = append(b, s[:n]...), s[n:]; len(s) == 0 {
			return append(b, '"')
		}
		r, size := utf8.DecodeRune(s)
		switch {
		case r == '"' || r == '\\':
			b = append(b, '\\', s[0])
		case r == '\n':
			b = append(b, `\n`...)
		case r < 0xa0 || r == '\u2028' || r == '\u2029':
			b = append(b, '\\', 'u', digits[r>>12], digits[r>>8&15], digits[r>>4&15], digits[r&15])
		default:
			b = utf8.AppendRune(b, r)
		}
		s = s[size:]
	}
}
