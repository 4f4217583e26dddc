package bench

import (
	"bytes"
	"strconv"
)

// The sectioned event is the hot event with a hash tag for each section, so that it spreads over partitions.
const (
	eventSections     = 64
	eventSectionSeats = 320
)

// sectionedEvent returns steps that add up to hotPercent.
func (b *Bench) sectionedEvent() []step {
	s := b.addSeats(eventSections*eventSectionSeats, sharedSections(b.tag()))
	seat := uniform(len(s.slots))
	return []step{{14, get, s, seat}, {4, holdSeat, s, seat}, {2, b.holdSeats(eventSectionSeats), s, seat}}
}

// sharedSections names seats "seat:{gala-section}:run:n". The run's tag is outside the braces,
// so loads on many machines have seats of their own in the same 64 sections.
func sharedSections(run string) naming {
	return seatNames([]byte("seat:{gala-"), []byte("}:"+run+":"), eventSectionSeats)
}

// seatNames puts a seat's section after prefix, and its number in the section after middle.
func seatNames(prefix, middle []byte, perSection int) naming {
	return naming{
		name: func(b []byte, i int) []byte {
			b = strconv.AppendInt(append(b, prefix...), int64(i/perSection), 10)
			return strconv.AppendInt(append(b, middle...), int64(i%perSection), 10)
		},
		index: func(key []byte) int {
			rest, ours := bytes.CutPrefix(key, prefix)
			if !ours {
				return -1
			}
			before, after, _ := bytes.Cut(rest, middle)
			section, err1 := strconv.Atoi(string(before))
			n, err2 := strconv.Atoi(string(after))
			if err1 != nil || err2 != nil {
				return -1
			}
			return section*perSection + n
		},
	}
}
