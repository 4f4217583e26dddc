package rdb

// A value has no length in front of it. So even one of a type that Baton lacks must be walked, to find the next key.

const streamIDBytes, timeBytes = 16, 8

func (d *decoder) skipLengths(n int) {
	for range n {
		d.length()
	}
}

// stream is one of the five layouts of a Redis stream, each of which added to the last.
func stream(edition int) layout {
	return layout{lacks: "a stream", read: func(d *decoder) {
		for range d.counted { // blocks of entries
			d.string()
			d.string()
		}
		if d.skipLengths(3); edition >= 2 {
			d.skipLengths(5)
		}
		for range d.counted {
			d.skipGroup(edition)
		}
		if edition >= 4 {
			d.skipProducers()
		}
	}}
}

func (d *decoder) skipGroup(edition int) {
	d.string()
	if d.skipLengths(2); edition >= 2 {
		d.length()
	}
	for range d.counted { // pending entries
		d.skip(streamIDBytes + timeBytes)
		d.length()
	}
	for range d.counted { // consumers
		d.string()
		if d.skip(timeBytes); edition >= 3 {
			d.skip(timeBytes)
		}
		d.skipStreamIDs()
	}
	if edition >= 5 {
		d.skipStreamIDs()
	}
}

func (d *decoder) skipStreamIDs() {
	for range d.counted {
		d.skip(streamIDBytes)
	}
}

func (d *decoder) skipProducers() {
	d.skipLengths(2)
	for range d.counted {
		d.string()
		for range d.counted {
			d.string()
			d.skipLengths(2)
		}
	}
	d.skipLengths(2)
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
