package rdb

import (
	"strconv"

	"example.com/baton/internal/storage/record"
)

// A small collection is packed into one string, in one of four forms. A packing yields its entries.
// Only the servers' own walks backwards need some of their fields, and those are passed over.
type packing func(in *input, yield func([]byte))

// endOfEntries closes a zipmap, a ziplist or a listpack.
const endOfEntries = 0xff

// packed reads a string in which each item has so many entries: its name, its value or score, and its deadline.
func packed(entries packing, perItem int) func(*decoder) {
	return func(d *decoder) {
		in := &input{buf: d.stringUpTo(maxPackedBytes), digits: d.digits}
		if d.skipping || d.err != nil {
			return
		}
		var it Item
		place := 0
		entries(in, func(entry []byte) {
			switch {
			case in.err != nil:
				return
			case place == 0:
				it = Item{Name: entry}
			case place == 2:
				var err error
				if it.Deadline, err = strconv.ParseInt(string(entry), 10, 64); err != nil {
					in.fail(err)
					return
				}
			case d.layout.typ == record.SortedSet:
				it.Score = parseScore(entry)
			default:
				it.Value = entry
			}
			if place = (place + 1) % perItem; place == 0 {
				d.emit(it)
			}
		})
		if d.digits = in.digits; in.err != nil || in.pos < len(in.buf) || place != 0 {
			d.damaged("a packed collection is malformed")
		}
	}
}

// | width: 4 | count: 4 | integers of that width |
func intset(in *input, yield func([]byte)) {
	width, count := in.little(4), in.little(4)
	if width != 2 && width != 4 && width != 8 {
		in.damaged("width")
	}
	for ; count > 0 && in.err == nil; count-- {
		yield(in.text(in.signed(int(width))))
	}
}

// | count: 1 | pairs | 0xff |, where a pair is | length | field | length | spare bytes: 1 | value | those bytes |
func zipmap(in *input, yield func([]byte)) {
	const long = 0xfe // four bytes follow
	length := func(first byte) int {
		if first == long {
			return int(in.little(4))
		}
		return int(first)
	}
	in.skip(1)
	for first := in.byte(); first != endOfEntries && in.err == nil; first = in.byte() {
		yield(in.take(length(first)))
		valueBytes, spare := length(in.byte()), in.little(1)
		yield(in.take(valueBytes))
		in.skip(spare)
	}
}

// | size: 4 | count: 2 | entries | 0xff |, where an entry is | form | data | its own length, in 7 bits a byte |
func listpack(in *input, yield func([]byte)) {
	if in.little(4) != uint64(len(in.buf)) {
		in.damaged("size")
	}
	for in.skip(2); in.err == nil; {
		start := in.pos
		switch form := in.byte(); {
		case form < 0x80:
			yield(in.text(int64(form)))
		case form < 0xc0:
			yield(in.take(int(form & 0x3f)))
		case form < 0xe0:
			yield(in.text(int64(int16(uint64(form)<<11|in.big(1)<<3) >> 3)))
		case form < 0xf0:
			yield(in.take(int(form&0xf)<<8 | int(in.byte())))
		case form == 0xf0:
			yield(in.take(int(in.little(4))))
		case form <= 0xf4:
			yield(in.text(in.signed([...]int{2, 3, 4, 8}[form-0xf1])))
		case form == endOfEntries:
			return
		default:
			in.damaged("form")
		}
		skipBackLength(in, in.pos-start)
	}
}

// skipBackLength allows for servers that use a byte too many when the length is all ones. That byte is 0.
func skipBackLength(in *input, length int) {
	if in.byte() == 0 {
		in.skip(1)
	}
	for ; length > 0x7f; length >>= 7 {
		in.skip(1)
	}
}

// | size: 4 | tail: 4 | count: 2 | entries | 0xff |, where an entry is | the last one's length: 1 or 5 | form | data |
func ziplist(in *input, yield func([]byte)) {
	if in.little(4) != uint64(len(in.buf)) {
		in.damaged("size")
	}
	for in.skip(6); in.err == nil; {
		switch in.byte() {
		case endOfEntries:
			return
		case 0xfe:
			in.skip(4)
		}
		switch form := in.byte(); {
		case form <= length32:
			yield(in.take(int(in.lengthFrom(form))))
		case 0xf0 < form && form < 0xfe:
			yield(in.text(int64(form - 0xf1)))
		case ziplistWidths[form] > 0:
			yield(in.text(in.signed(ziplistWidths[form])))
		default:
			in.damaged("form")
		}
	}
}

var ziplistWidths = [256]int{0xfe: 1, 0xc0: 2, 0xf0: 3, 0xd0: 4, 0xe0: 8}
