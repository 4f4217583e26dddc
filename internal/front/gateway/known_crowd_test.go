package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/testing/known"
)

// journal/bugs/closed-links-made-a-crowd.md
func TestKnownIssueGatewaysThatLostPowerMakeACrowdOfAFewClients(t *testing.T) {
	w := newWorld(t, gateway.Config{Workers: 2})
	c := w.dial().says("SET q "+strings.Repeat("x", 500<<10), "+OK")
	work := inMulti("GET q", "INCR {q}n")
	for range 16 {
		c.send(work...).lastOf(len(work))
	}
	for g := range 14 {
		front, config := w.NewMachine(fmt.Sprint("other", g)), w.config
		config.Addr, config.ClusterAddr = front.Name()+":6379", ""
		p := front.Boot()
		must(gateway.Start(p, config, must(p.Listen(config.Addr)), nil))
		other := w.dialFrom(w.clients, config.Addr)
		for range 4 { // it is then known to be heavy, so the link reports
			other.send(work...).lastOf(len(work))
		}
		front.PowerCut()
	}
	few, refused := []*conn{w.dialThroughNarrowLinks(240)}, 0
	for range 23 {
		few = append(few, w.dial())
	}
	for _, c := range few {
		c.send(work...)
	}
	for _, c := range few {
		if strings.HasPrefix(c.lastOf(len(work)).Text, "UNAVAILABLE") {
			refused++
		}
	}
	known.Issue(t, refused > 0, "%d of %d were refused", refused, len(few))
}
