package link

import (
	"strconv"

	"example.com/baton/internal/format"
)

// tellBeat adds the gateway's beat to the output that is about to be written, once in each window (base/pace.go).
func (l *Link) tellBeat() {
	a := l.Nodes
	if a.Beat() == 0 || l.toldBeat == a.BeatWindow() || l.Flying == 0 || l.version == 0 || a.Level < format.Level5 {
		return
	}
	l.toldBeat = a.BeatWindow()
	l.Out.Strings("ONCE.BEAT", strconv.FormatInt(a.Beat().Microseconds(), 10))
}
