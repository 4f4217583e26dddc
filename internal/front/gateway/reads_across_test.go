package gateway_test

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

func TestReadsAcrossPartitionsNeedNoRoomInAJournal(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	far := w.keyApartFrom("a")
	c := w.dial().says("SADD a x", ":1", "SADD "+far+" x y", ":2")
	w.fillJournals()
	c.says("SINTER a "+far, `*[$"x"]`, "EVAL_RO return~redis.call('scard',KEYS[2]) 2 a "+far, ":2")
	c.says("MULTI", "+OK", "SCARD a", "+QUEUED", "EXISTS a "+far, "+QUEUED", "EXEC", "*[:1 :2]")
}

func TestALoanEndsThoughItsLendersJournalIsFull(t *testing.T) {
	t.Parallel()
	w := strandedLoan(t)
	c := w.dial()
	for _, m := range w.machines {
		if !slices.Contains(w.frozen, m) {
			m.Disk().Capacity = 0
		}
	}
	for c.send("DEL {a}free").next().Kind == ':' { // each logs its reply
		w.pass(ms)
	}
	for _, m := range w.frozen {
		m.Process().Resume()
	}
	w.pass(5 * time.Second)
	w.dialFrom(w.clients, w.lender.Name()+":7000").says("GET {a}0", "_")
}

// keepSending has a new connection send a command again and again, with a pause after each reply.
func (w *world) keepSending(command string, pause time.Duration) {
	c := w.dial()
	w.clients.Go(func() {
		for {
			if reply, err := c.send(command).receive(); err != nil || reply.Kind == '-' {
				w.t.Errorf("%s got %s and %v", command, reply, err)
				return
			}
			w.clients.Sleep(pause)
		}
	})
}

func TestASlowReadOfKeysThatChangeRunsOnce(t *testing.T) {
	w := newLoanWorld(t)
	w.c.says("SADD {a}set x y", ":2")
	w.keepSending("INCR "+w.far, 100*ms)
	w.dawdleEach = 10 * ms
	w.takesAtMost(1500*ms, func() {
		w.c.says("EVAL_RO for~i=1,1e5~do~end~for~i=1,100~do~redis.call('SRANDMEMBER',KEYS[1])~end~return~1 2 {a}set "+w.far, ":1")
	})
}
