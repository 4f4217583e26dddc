package gateway_test

import (
	"slices"
	"testing"
	"time"
)

func TestMessagesGoRoundACutLink(t *testing.T) {
	w, rows, _ := newSparseWorld(t)
	home, source := w.machines[rows[0].Active[1]-'0'], w.machines[rows[1].Active[1]-'0']
	direct := func() *conn { return w.dialFrom(w.clients, source.Name()+":7000") }
	c := w.dial().says(incrAndPublish("a", "b", "before"), ":2")
	early := direct().says("SUBSCRIBE b", "*[…")
	w.Cut(source, home)
	c.says(incrAndPublish("a", "b", "first"), ":3")
	early.expect(message("b", "first"))
	w.pass(12 * time.Second)
	late := direct().says("SUBSCRIBE b", "*[…")
	c.says(incrAndPublish("a", "b", "second"), ":4")
	direct().says("PUBLISH b third", ":2")
	for _, sub := range []*conn{early, late} {
		sub.expect(message("b", "second"), message("b", "third"))
	}
}

func TestMessagesFindAnotherWayWhenTheirTunnelIsCut(t *testing.T) {
	w, rows, spares := newSparseWorld(t)
	home, edge := w.machines[rows[0].Active[1]-'0'], w.machines[spares[0][1]-'0']
	w.Cut(edge, home)
	sub := w.dialFrom(w.clients, edge.Name()+":7000").says("SUBSCRIBE b", "*[…")
	for _, via := range w.machines {
		if !slices.Contains([]string{home.Name(), edge.Name()}, via.Name()) {
			w.HealAll()
			w.Cut(edge, home)
			w.Cut(edge, via)
			w.dial().says("PUBLISH b "+via.Name(), ":1")
			sub.expect(message("b", via.Name()))
		}
	}
}
