package rdb

// A value has no length in front of it. So even one of a type that Baton lacks must be walked, to find the next key.

func (d *decoder) skipLengths(n int) {
	for range n {
		d.length()
	}
}

// skipModule passes a module's id, and then parts that each say what they are.
func (d *decoder) skipModule() {
	const end, signed, unsigned, float, double, text = 0, 1, 2, 3, 4, 5
	for d.length(); d.err == nil; {
		switch part := d.length(); part {
		case end:
			return
		case signed, unsigned:
			d.length()
		case float:
			d.skip(4)
		case double:
			d.skip(8)
		case text:
			d.string()
		default:
			d.damaged("a module's value has the unknown part %d", part)
		}
	}
}

func (d *decoder) skipArray() {
	const integer, float = 1, 2
	count := d.length()
	if hasCursor := d.length() != 0; hasCursor {
		d.length()
	}
	for ; count > 0 && d.err == nil; count-- {
		d.length() // the index
		if form := d.length(); form == integer || form == float {
			d.skip(8)
		} else {
			d.string()
		}
	}
}
