package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/node"
	"example.com/baton/internal/testing/known"
)

const (
	farPast = -40 << 20
	// settleTime is enough for undo to be released, and for every node to hear of another's room.
	settleTime = 300 * ms
)

// leaveRoom gives a node the limit that leaves it so much. If that is negative, it stands for data that the test need not write.
func (w *world) leaveRoom(i int, room int64) {
	w.machines[i].Process().Go(func() {
		w.nodes[i].Reconfigure(node.Limits{MemoryLimit: w.nodes[i].Keeper().Env.DataBytes() + room, MaxConnections: 100})
	})
	w.pass(settleTime)
}

func (w *world) keyBytes(i int) int64 { return w.nodes[i].Keeper().Env.Arena.Used() }

// last returns the reply to the last of some commands.
func (c *conn) last(commands ...string) (reply string) {
	c.send(commands...)
	for range commands {
		reply = c.next().String()
	}
	return reply
}

func TestAQueueDrainsFarPastAReplicasLimit(t *testing.T) {
	w := newLoanWorld(t)
	const entries, trimmed = 2000, 1000 // so its size is only estimated
	w.c.says(fmt.Sprint("EVAL for~i=1,ARGV[1]~do~redis.call('xadd','a',i,'f',('x'):rep(i%7*300))~end 1 a ", entries), "_")
	w.c.says(fmt.Sprint("XTRIM a MINID ", trimmed+1), fmt.Sprint(":", trimmed), "XGROUP CREATE a g 0", "+OK")
	w.leaveRoom(slices.Index(w.machines, w.lender), farPast)
	for id := trimmed + 1; id+16 <= entries; {
		if reply := w.c.send("XREADGROUP GROUP g worker STREAMS a >").next(); reply.Kind != '*' || len(reply.Parts[0].Parts[1].Parts) != 16 {
			t.Fatalf("at entry %d, a read got %.80s, want 16 entries", id, reply)
		}
		ack := "XACK a g"
		for range 16 {
			ack, id = fmt.Sprint(ack, " ", id), id+1
		}
		w.c.says("XREADGROUP GROUP g worker STREAMS a >", "-OOM…", ack, ":16", "EXPIRE a 1000", ":1")
	}
}

func TestSmallGainsAddUpFarPastTheLimit(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]string{
		"alone":                "HEXPIRE FAR 1000 FIELDS 1 NAME",
		"tried by a lender":    "MULTI;DEL a;HEXPIRE FAR 1000 FIELDS 1 NAME;EXEC",
		"returned to a lender": "EVAL redis.call('del','a')~return~redis.call('set',KEYS[2],1) 2 a {FAR}NAME",
		"by a blocked read":    "XREADGROUP GROUP g NAME BLOCK 1 STREAMS {FAR}x >",
	} {
		t.Run(name, func(t *testing.T) {
			const times, nameBytes = 400, 1000
			w := newLoanWorld(t)
			c, full := w.c, slices.Index(w.machines, w.lender)
			nameOf := func(i int) string { return fmt.Sprint(i, strings.Repeat("n", nameBytes)) }
			for i := range times {
				c.says("HSET "+w.far+" "+nameOf(i)+" 1", ":1")
			}
			if c.says("XGROUP CREATE "+w.beside("x")+" g 0 MKSTREAM", "+OK"); strings.Contains(request, "BLOCK") {
				c = w.atLender()
			}
			w.leaveRoom(full, farPast)
			before := w.keyBytes(full)
			for i := range times {
				c.last(strings.Split(strings.NewReplacer("FAR", w.far, "NAME", nameOf(i)).Replace(request), ";")...)
			}
			if w.pass(settleTime); w.keyBytes(full)-before > times*nameBytes/4 {
				t.Errorf("the node has gained %d bytes", w.keyBytes(full)-before)
			}
		})
	}
}

// burst is more transactions than their lender has room for, whose loans are all made before any is returned.
type burst struct {
	*loanWorld
	request    string
	full, done int   // the lender's number, and how many have been written
	before     int64 // the bytes of its keys
}

const burstClients, burstValueBytes, burstFits = 20, 60 << 10, 4

var (
	burstValue = strings.Repeat("x", burstValueBytes)
	burstTried = "MULTI;DEL a;SET KEY " + burstValue + ";EXEC"
)

func newBurst(w *loanWorld, request string) *burst {
	b := &burst{loanWorld: w, request: request, full: slices.Index(w.machines, w.lender)}
	w.c.says("SET a "+burstValue, "+OK")
	w.pass(time.Second)
	w.leaveRoom(b.full, burstFits*burstValueBytes)
	b.before = w.keyBytes(b.full)
	w.lend()
	var conns []*conn
	for i := range burstClients {
		conns = append(conns, b.send(i))
	}
	for _, c := range conns {
		b.count(c)
	}
	return b
}

func (b *burst) send(i int) *conn {
	return b.dial().send(strings.Split(strings.Replace(b.request, "KEY", b.beside(fmt.Sprint(i)), 1), ";")...)
}

func (b *burst) count(c *conn) {
	for range strings.Count(b.request, ";") {
		c.next()
	}
	if reply := c.next().String(); reply[0] != '-' {
		b.done++
	} else if !strings.HasPrefix(reply, "-OOM") {
		b.t.Errorf("got %s", reply)
	}
}

// journal/bugs/tests-that-held-under-one-seed.md. It depends on timing, so several networks are tried.
func TestKnownIssueABurstOfLoansIsRefusedThoughThereIsRoom(t *testing.T) {
	t.Parallel()
	done := burstFits
	for jitter := ms; jitter < 5*ms && done >= burstFits-1; jitter += ms / 8 {
		w := newSerialLoanWorld(t)
		w.Jitter = jitter
		done = newBurst(w, burstTried).done
	}
	known.Issue(t, done < burstFits-1, "%d values were written where %d fit", done, burstFits)
}

func TestOpenLoansDoNotCountOnTheSameRoom(t *testing.T) {
	t.Parallel()
	const valueBytes, fit = burstValueBytes, burstFits
	for name, request := range map[string]string{"by value": "COPY a KEY", "tried": burstTried} {
		t.Run(name, func(t *testing.T) {
			w := newBurst(newLoanWorld(t), request)
			if w.done == 0 {
				t.Error("all were refused")
			}
			// One that is under way also takes room as its home's debt, so the burst may have left some.
			for i := 0; i < fit && w.done < fit-1; i++ {
				w.pass(time.Second)
				w.count(w.send(burstClients + i))
			}
			done, full, before := w.done, w.full, w.before
			if w.pass(time.Second); done < fit-1 || done > fit+1 || w.keyBytes(full)-before > (fit+2)*valueBytes {
				t.Errorf("%d values were written where %d fit, in %d bytes", done, fit, w.keyBytes(full)-before)
			}
			if kept := w.nodes[full].Keeper().Env.DataBytes() - w.keyBytes(full); kept >= valueBytes {
				t.Errorf("%d bytes are still reserved", kept)
			}
		})
	}
}

func TestAScriptMovesNothingBetweenPartitionsWhoseDisksAreFull(t *testing.T) {
	w := newLoanWorld(t)
	w.c.says("SET a 1", "+OK", "SET "+w.far+" 2", "+OK")
	for _, m := range w.machines {
		m.Disk().Capacity = 0
	}
	w.pass(3 * time.Second)
	const rename = "EVAL return~redis.call('rename',KEYS[1],KEYS[2]) 2 "
	w.c.says(rename+"a "+w.beside("new"), "-OOM…", rename+w.far+" {a}new", "-OOM…")
	w.c.says("EVAL return~redis.call('del',KEYS[1],KEYS[2]) 2 a "+w.far, ":2")
}
