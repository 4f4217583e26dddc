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

func (l *Link) hearRoom(text []byte) error {
	room, err := once.ParseRoom(text)
	if err == nil {
		l.Nodes.board.Turns.HearRoom(&l.Credit, room)
	}
	return err
}
