package e2e_test

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/testing/testcluster/wire"
)

// ledger runs transactions and scripts that each add one entry to three keys, and remembers their fates.
type ledger struct {
	next           atomic.Int64
	mu             sync.Mutex
	saved, refused []string
}

var ledgerKeys = []string{"{ledger}list", "{ledger}set", "{ledger}last"}

const ledgerScript = `redis.call('RPUSH', KEYS[1], ARGV[1]) redis.call('SADD', KEYS[2], ARGV[1]) return redis.call('SET', KEYS[3], ARGV[1])`

// write goes on until the connection or the context ends.
func (l *ledger) write(ctx context.Context, conn *commandtest.Conn) {
	for ctx.Err() == nil {
		n := l.next.Add(1)
		entry := strconv.FormatInt(n, 10)
		commands := [][]string{{"MULTI"}, {"RPUSH", ledgerKeys[0], entry}, {"SADD", ledgerKeys[1], entry}, {"SET", ledgerKeys[2], entry}, {"EXEC"}}
		if n%2 == 0 {
			commands = [][]string{{"EVAL", ledgerScript, "3", ledgerKeys[0], ledgerKeys[1], ledgerKeys[2], entry}}
		}
		var last commandtest.Reply
		err := conn.Send(commands...)
		for i := 0; i < len(commands) && err == nil; i++ {
			last, err = conn.Receive()
		}
		if err != nil || strings.HasPrefix(last.Text, "UNKNOWN") {
			return
		}
		l.mu.Lock()
		if last.Kind == '-' {
			l.refused = append(l.refused, entry)
		} else {
			l.saved = append(l.saved, entry)
		}
		l.mu.Unlock()
	}
}

// streamedLedger returns the entries in the change stream, and checks that each came whole.
func streamedLedger(t *testing.T, consumer *changes.Consumer, last string) (entries []string) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for len(entries) == 0 || entries[len(entries)-1] != last {
		events, err := consumer.Poll(ctx)
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range events {
			if e.Kind != changes.KindChanges && e.Kind != changes.KindEnd || len(e.Changes)%3 != 0 {
				t.Fatalf("the stream has a %v of %d changes", e.Kind, len(e.Changes))
			}
			for c := e.Changes; len(c) > 0; c = c[3:] {
				entry := string(c[2].Value)
				if c[0].Last || c[1].Last || !c[2].Last || len(c[0].Elements) != 1 || len(c[1].Members) != 1 ||
					string(c[0].Elements[0]) != entry || string(c[1].Members[0].Name) != entry {
					t.Fatalf("these are not one transaction's changes: %+v", c[:3])
				}
				entries = append(entries, entry)
			}
		}
	}
	return entries
}

func TestTransactionsAreAtomicThroughFailoverAndInStreams(t *testing.T) {
	c, l := wire.New(t), &ledger{}
	consumer, err := changes.Follow(t.Context(), changes.Config{Addrs: c.Addrs()})
	c.Must(err)
	defer consumer.Close()
	for _, freeze := range []bool{false, true, false} {
		p := c.Partition(ledgerKeys[0])
		ctx, stop := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		for range 8 {
			conn := c.Dial(ledgerKeys[0])
			writers.Go(func() { l.write(ctx, conn.Conn) })
		}
		c.Await(ledgerKeys[0], func(now admin.Partition) bool { return now.Seq > p.Seq+900 })
		if victim := c.Named(p.Active); freeze {
			victim.Freeze()
			c.Partition(ledgerKeys[0])
			victim.Thaw()
			c.Revive()
		} else {
			victim.Kill()
			c.Partition(ledgerKeys[0])
			c.Revive(victim)
		}
		stop()
		writers.Wait()
	}

	conn := c.Dial(ledgerKeys[0])
	conn.Want("+OK", "EVAL", ledgerScript, "3", ledgerKeys[0], ledgerKeys[1], ledgerKeys[2], "end")
	list, times := conn.Call("LRANGE", ledgerKeys[0], "0", "-1").Parts, map[string]int{}
	conn.Want(":"+strconv.Itoa(len(list)), "SCARD", ledgerKeys[1])
	streamed := streamedLedger(t, consumer, "end")
	if len(streamed) != len(list) {
		t.Fatalf("the stream has %d entries and the list %d", len(streamed), len(list))
	}
	for i, entry := range list {
		if times[entry.Text]++; streamed[i] != entry.Text {
			t.Fatalf("entry %d is %s in the stream and %s in the list", i, streamed[i], entry.Text)
		}
	}
	for want, entries := range [][]string{l.refused, l.saved} {
		for _, entry := range entries {
			if times[entry] != want {
				t.Fatalf("entry %s is there %d times, want %d", entry, times[entry], want)
			}
		}
	}
}

// Clients resend a transaction that is answered MOVED or TRYAGAIN, and do not resend its WATCH.
// So a watched one must get the null that says "look again".
func TestRoleChangeAbortsAWatch(t *testing.T) {
	const key = "seat"
	c := wire.New(t)
	watch := func() *wire.Conn {
		conn := c.Dial(key)
		conn.Want("+OK", "WATCH", key)
		conn.Want("+OK", "MULTI")
		conn.Want("+QUEUED", "INCR", key)
		return conn
	}
	watch().Want("*[:1]", "EXEC")

	p, away, back := c.Partition(key), watch(), watch()
	c.Move(key, p.Replicas[0])
	away.Want("_", "EXEC")
	away.Want("-MOVED…", "WATCH", key)
	away.Want("+OK", "MULTI")
	away.Want("-MOVED…", "INCR", key)
	away.Want("-EXECABORT…", "EXEC")
	c.Move(key, p.Active)
	back.Want("_", "EXEC")

	thawed := watch()
	c.Named(p.Active).Freeze()
	c.Dial(key).Want(":2", "INCR", key)
	c.Named(p.Active).Thaw()
	// It may run before the node learns that it was deposed, but it cannot be saved.
	if r := thawed.Call("EXEC"); r.Kind != '_' && !strings.HasPrefix(r.Text, "UNKNOWN") {
		t.Errorf("EXEC on a node that was deposed while frozen gave %s", r)
	}
	c.Revive()
	c.Dial(key).Want(`$"2"`, "GET", key)
}

func TestTransactionMistakes(t *testing.T) {
	c := wire.New(t)
	conn := c.Dial("{a}")
	for _, test := range []struct{ commands, replies string }{
		{"EXEC; DISCARD", "-ERR EXEC without MULTI; -ERR DISCARD without MULTI"},
		{"MULTI; MULTI; WATCH {a}; INCR {a}1; EXEC", "+OK; -ERR MULTI calls; -ERR WATCH inside; +QUEUED; -EXECABORT"},
		{"MULTI; EXEC now; INCR {a}1", "+OK; -EXECABORT; :1"},
		{"MULTI; INCR {a}1; INCR {b}; EXEC", "+OK; +QUEUED; +QUEUED; -CROSSSLOT"},
		{"MULTI; INCR {a}1; MGET {a} {b}; EXEC", "+OK; +QUEUED; -CROSSSLOT; -EXECABORT"},
		{"MULTI; INCR {a}1; FLUSHALL; EXEC", "+OK; +QUEUED; -ERR Command not allowed; -EXECABORT"},
		{"MULTI; INCR {a}1; RESET; EXEC", "+OK; +QUEUED; +RESET; -ERR EXEC without MULTI"},
		{"MULTI; LPOP {a}1; INCR {a}1; EXEC", "+OK; +QUEUED; +QUEUED; *[-WRONGTYPE Operation against a key holding the wrong kind of value :2]"},
	} {
		replies := strings.Split(test.replies, "; ")
		for i, command := range strings.Split(test.commands, "; ") {
			conn.Want(replies[i]+"…", strings.Fields(command)...)
		}
	}
}

func TestWaitAnswersTruthfully(t *testing.T) {
	const key = "cart"
	c := wire.New(t)
	p, conn := c.Partition(key), c.Dial(key)
	replies := conn.Pipeline([]string{"SET", key, "1"}, []string{"WAIT", "5", "10"}, []string{"WAITAOF", "1", "2", "0"})
	if got := replies[1].String() + replies[2].String(); got != ":2*[:1 :2]" {
		t.Fatalf("with two replicas, WAIT and WAITAOF gave %s", got)
	}

	// With the spare node and one replica gone, a write can reach one replica only.
	for _, n := range c.Nodes() {
		if n.Name != p.Active && n.Name != p.Replicas[0] && n.Name != p.Replicas[1] {
			_, err := c.RunCLI(t.Context(), "drain", n.Name)
			c.Must(err)
		}
	}
	p, conn = c.Partition(key), c.Dial(key)
	c.Named(p.Replicas[0]).Kill()
	c.Await(key, func(now admin.Partition) bool { return len(now.Replicas) == 1 })
	conn.Want("+OK", "SET", key, "2")
	conn.Want(":1", "WAIT", "2", "10")
	conn.Want(":1", "WAIT", "2", "10")
	conn.Want("*[:1 :1]", "WAITAOF", "1", "2", "10")
	flusher := c.Dial(key)
	flusher.Want("+OK", "FLUSHALL")
	flusher.Want(":1", "WAIT", "2", "10")

	// With no replica answering, a write is never confirmed.
	c.Named(p.Replicas[1]).Freeze()
	conn.Want("-UNKNOWN…", "SET", key, "3")
	conn.Want("*[:0 :0]", "WAITAOF", "1", "1", "10")
	conn.Want(":0", "WAIT", "1", "10")
}
