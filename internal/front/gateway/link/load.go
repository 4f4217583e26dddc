package link

import (
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/once"
)

// reportLoad adds a report to the output that is about to be written, if one is due (admit/credit.go).
func (l *Link) reportLoad() {
	if l.Flying == 0 || l.version == 0 || l.Nodes.Level < format.Level5 {
		return
	}
	if load, due := l.Nodes.board.Turns.Report(&l.Credit); due {
		l.Out.Strings(load.Words()...)
	}
}

// Lags reports that the node is slow to read the link, so that more requests would only wait behind the others.
func (l *Link) Lags() bool {
	t := l.Nodes.board.Turns
	return t.Lag(&l.Credit) >= t.Period() || (l.Pinged || !l.Up) && t.AmongMany()
}

func (l *Link) hearRoom(text []byte) error {
	room, err := once.ParseRoom(text)
	if err == nil {
		l.Nodes.board.Turns.HearRoom(&l.Credit, room)
	}
	return err
}
