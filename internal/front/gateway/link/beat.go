package link

import (
	"strconv"

	"example.com/baton/internal/format"
)

// tellBeat adds the gateway's beat, or its offer of one, to the output that is about to be written, once in each window (base/pace.go).
func (l *Link) tellBeat() {
	a := l.Nodes
	if l.toldBeat == a.BeatWindow() || l.Flying == 0 {
		return
	}
	l.toldBeat = a.BeatWindow()
	switch a.CountLink(); {
	case l.version == 0 || a.Level < format.Level5:
	case a.Beat() > 0:
		l.Out.Strings("ONCE.BEAT", strconv.FormatInt(a.Beat().Microseconds(), 10))
	case a.Offer() > 0:
		l.Out.Strings("ONCE.BEAT", strconv.FormatInt(a.Offer().Microseconds(), 10), "IFBUSY")
	}
}
