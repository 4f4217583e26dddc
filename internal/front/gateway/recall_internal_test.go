package gateway

import (
	"fmt"
	"testing"
	"unicode"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/testing/simhost"
)

func TestWritesGetNewNumbersOnlyIfNoSendingOfThemCanRun(t *testing.T) {
	const kept, fair = "a1 a2 a3 b4 ", "b1 a2 a3 a4 "
	outOfTurn, moved := once.Answer{Status: once.Retry, Bytes: []byte(once.OutOfTurn)}, once.Answer{Status: once.Retry, Bytes: []byte("MOVED")}
	for name, c := range map[string]struct {
		sentBefore bool
		answers    []once.Answer // to the writes behind the first
		want       string
	}{
		"all are refused":         {false, []once.Answer{outOfTurn, outOfTurn, outOfTurn}, fair},
		"they were sent before":   {true, []once.Answer{outOfTurn, outOfTurn, outOfTurn}, kept},
		"an answer does not come": {false, []once.Answer{outOfTurn, outOfTurn}, kept},
		"another refusal comes":   {false, []once.Answer{outOfTurn, moved, outOfTurn}, kept},
		"one has run":             {false, []once.Answer{outOfTurn, outOfTurn, {Status: once.Done}}, kept},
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
			senders := map[rune]*alias{'a': {}, 'b': {}}
			for _, who := range "aaab" {
				q.add(&request{verb: once.Write, buf: []byte{byte(who)}, alias: senders[who]})
			}
			if c.sentBefore {
				q.rewind()
				q.run()
			}

			tag := q.head.tag
			for i, answer := range append([]once.Answer{{Status: once.Retry, Bytes: []byte(once.Busy)}}, c.answers...) {
				answer.Tag = tag + uint64(i)<<partitionBits
				q.take(&answer)
			}
			w.now = q.resumeAt
			q.run()
			got := ""
			for r := q.head; r != nil; r = r.after {
				got += fmt.Sprintf("%s%d ", r.buf, r.number)
			}
			if got != c.want {
				t.Errorf("the numbers are %q, want %q", got, c.want)
			}
		})
	}
}

func TestNoRequestPassesItsOwnClientsOrALetter(t *testing.T) {
	q, senders := &queue{account: &account{worker: &worker{}}}, map[rune]*alias{'a': {}, 'b': {}}
	for _, name := range "aABbB-B" {
		r := &request{verb: once.Write, buf: []byte{byte(name)}, alias: senders[unicode.ToLower(name)]}
		if name == '-' {
			r.post, senders['b'] = &post{}, &alias{}
		}
		q.insert(r, nil)
	}
	q.sendAhead(func(r *request) bool { return unicode.IsUpper(rune(r.buf[0])) })
	got := ""
	for r := q.head; r != nil; r = r.after {
		got += string(r.buf)
	}
	if want := "BaAbB-B"; got != want {
		t.Errorf("the order is %s, want %s", got, want)
	}
}
