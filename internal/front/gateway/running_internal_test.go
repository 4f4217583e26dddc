package gateway

import (
	"fmt"
	"testing"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/testing/simhost"
)

func TestWritesBehindAScriptKeepTheirNumbersIfASendingCanRun(t *testing.T) {
	const kept, givenUp = "1 2 3 ", "1 0 0 "
	for name, c := range map[string]struct {
		sentBefore bool
		handedBack int
		want       string
	}{
		"both are handed back":  {false, 2, givenUp},
		"one is on its way":     {false, 1, kept},
		"they were sent before": {true, 2, kept},
	} {
		t.Run(name, func(t *testing.T) {
			world := simhost.NewWorld(1)
			defer world.Close()
			g := &Gateway{host: world.NewMachine("gateway").Boot()}
			g.cfg.fillDefaults()
			w, err := newWorker(g)
			if err != nil {
				t.Fatal(err)
			}
			a := newAccount(w, login{})
			q := &queue{account: a, link: &link{account: a, up: true}, id: 7, floor: 1, nextNumber: 1, numberedAt: w.now}
			for range 3 {
				q.add(&request{verb: once.Write})
			}
			if c.sentBefore {
				q.rewind()
				q.run()
			}
			tags := []uint64{q.head.after.tag, q.tail.tag}[:c.handedBack]
			for range 2 { // the news is repeated
				q.take(&once.Answer{Tag: q.head.tag, Status: once.Running, Bytes: once.AppendWaiting(nil, tags)})
				q.run()
			}
			got := ""
			for r := q.head; r != nil; r = r.after {
				got += fmt.Sprint(r.number, " ")
			}
			if got != c.want {
				t.Errorf("the numbers are %q, want %q", got, c.want)
			}
		})
	}
}
