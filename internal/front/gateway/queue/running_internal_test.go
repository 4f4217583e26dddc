package queue

import (
	"fmt"
	"testing"

	"example.com/baton/internal/front/once"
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
			q := newTestQueue(t)
			for range 3 {
				q.Add(&Request{core: core{Verb: once.Write}})
			}
			if c.sentBefore {
				q.rewind()
				q.run()
			}
			tags := []uint64{q.Head.After.Tag, q.Tail.Tag}[:c.handedBack]
			for range 2 { // the news is repeated
				q.take(&once.Answer{Tag: q.Head.Tag, Status: once.Running, Bytes: once.AppendWaiting(nil, tags)})
				q.run()
			}
			got := ""
			for r := q.Head; r != nil; r = r.After {
				got += fmt.Sprint(r.Number, " ")
			}
			if got != c.want {
				t.Errorf("the numbers are %q, want %q", got, c.want)
			}
		})
	}
}
