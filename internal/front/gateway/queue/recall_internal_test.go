package queue

import (
	"fmt"
	"testing"
	"unicode"

	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/loop"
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
			q := newTestQueue(t)
			senders := map[rune]*Alias{'a': {}, 'b': {}}
			for _, who := range "aaab" {
				q.Add(writeOf(who, senders[who]))
			}
			if c.sentBefore {
				q.rewind()
				q.run()
			}

			tag := q.Head.Tag
			for i, answer := range append([]once.Answer{{Status: once.Retry, Bytes: []byte(once.Busy)}}, c.answers...) {
				answer.Tag = tag + uint64(i)<<partitionBits
				q.take(&answer)
			}
			q.Account.Now = q.resumeAt
			if q.run(); c.want == kept {
				if q.unsent != q.Head {
					t.Error("it sends before it knows whether their numbers can be skipped")
				}
				q.endSkip(false)
				q.run()
			}
			got := ""
			for r := q.Head; r != q.unsent; r = r.After {
				got += fmt.Sprintf("%s%d ", r.Buf, r.Number)
			}
			if got != c.want {
				t.Errorf("it sends %q, want %q", got, c.want)
			}
		})
	}
}

func writeOf(name rune, sender *Alias) *Request {
	return &Request{core: core{Verb: once.Write, Buf: []byte{byte(name)}}, extras: extras{Alias: sender}}
}

func TestNoRequestPassesItsOwnClientsOrALetter(t *testing.T) {
	q, senders := &Queue{Account: &Account{Thread: &base.Thread{}}}, map[rune]*Alias{'a': {}, 'b': {}}
	for _, name := range "aABbB-B" {
		r := writeOf(name, senders[unicode.ToLower(name)])
		if name == '-' {
			r.post, senders['b'] = &Post{}, &Alias{}
		}
		q.insert(r, nil)
	}
	q.sendAhead(func(r *Request) bool { return unicode.IsUpper(rune(r.Buf[0])) })
	got := ""
	for r := q.Head; r != nil; r = r.After {
		got += string(r.Buf)
	}
	if want := "BaAbB-B"; got != want {
		t.Errorf("the order is %s, want %s", got, want)
	}
}

// newTestQueue returns one that has an id, and a link that is up.
func newTestQueue(t *testing.T) *Queue {
	world := simhost.NewWorld(1)
	t.Cleanup(world.Close)
	h := world.NewMachine("gateway").Boot()
	l, err := loop.New(h)
	if err != nil {
		t.Fatal(err)
	}
	on, lines := &base.Thread{Loop: l, Process: base.NewProcess(h, base.Config{}, false), Now: h.Now()}, new(admit.Turns)
	lines.Start(on)
	a := NewAccount(&Pool{Thread: on, Turns: lines}, &link.Switchboard{Turns: lines}, link.Login{}, on.Config.Timeout)
	q := &Queue{Account: a, ID: 7, Floor: 1, nextNumber: 1, numberedAt: on.Now}
	q.setLink(&link.Link{Nodes: &a.Nodes, Up: true})
	return q
}
