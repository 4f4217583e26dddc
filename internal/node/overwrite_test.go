//go:build !race

package node_test

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
)

// line is a client's connection, which speaks RESP2.
type line struct {
	host.Conn
	in *bufio.Reader
}

func (f *fleet) dial(from, to *fleetNode) *line {
	conn, err := from.process.Dial(to.Addr, time.Second)
	if err != nil {
		panic(err)
	}
	return &line{conn, bufio.NewReader(conn)}
}

// call returns an array as []any, an integer as an int, and anything else as text.
func (l *line) call(args ...string) any {
	request := fmt.Appendf(nil, "*%d\r\n", len(args))
	for _, arg := range args {
		request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(arg), arg)
	}
	_, _ = l.Write(request) // an error shows in the reply
	return l.read()
}

func (l *line) read() any {
	text, err := l.in.ReadString('\n')
	if err != nil {
		return "-" + err.Error()
	}
	text = strings.TrimSpace(text)
	switch n, _ := strconv.Atoi(text[1:]); {
	case text[0] == ':':
		return n
	case text[0] == '$' && n >= 0:
		b := make([]byte, n+2)
		_, _ = io.ReadFull(l.in, b)
		return string(b[:n])
	case text[0] == '*':
		all := make([]any, max(n, 0))
		for i := range all {
			all[i] = l.read()
		}
		return all
	}
	return text
}

// follower replays partition 0, and keeps each value that a change left.
type follower struct {
	*line
	keys   map[string]string
	states []string
	ops    map[string]int
	seq    int
	branch string

	ended, rolledBack string // the reasons
}

func (l *line) follow(options ...string) *follower {
	l.call(append([]string{"CHANGES.OPEN", "0"}, options...)...)
	return &follower{line: l, keys: map[string]string{}, ops: map[string]int{}}
}

func (c *follower) drain() {
	for events := []any{nil}; len(events) > 0; {
		events, _ = c.call("CHANGES.READ", "BLOCK", "100").([]any)
		for _, event := range events {
			e := event.([]any)
			if c.branch, c.seq = e[2].(string), e[3].(int); e[1] == "end" {
				c.ended = e[4].(string)
			} else if e[1] == "rollback" {
				c.rolledBack = e[4].(string)
			}
			changes, _ := e[4].([]any)
			for _, change := range changes {
				c.apply(change.([]any))
			}
		}
	}
}

func (c *follower) apply(change []any) {
	op, key := change[1].(string), change[2].(string)
	switch c.ops[op]++; op {
	case "put":
		c.keys[key] = change[4].(string)
	case "overwrite":
		c.keys[key] = overwritten(c.keys[key], change[4].([]any)[0].(int), change[4].([]any)[1].(string))
	case "delete":
		delete(c.keys, key)
	}
	c.states = append(c.states, key+"="+c.keys[key])
}

func overwritten(s string, offset int, part string) string {
	s += strings.Repeat("\x00", max(0, offset+len(part)-len(s)))
	return s[:offset] + part + s[offset+len(part):]
}

func TestASmallWriteToALongStringCostsLittle(t *testing.T) {
	f := newFleet(t, 3, 1)
	f.world.ShortIO = 0
	active := f.named(f.awaitSettled().Partitions[0].Active)
	want := strings.Repeat("x", 200<<10)
	f.clients(active, 1, func(int) { f.call(active, "SET", "log", want) })()
	before := active.Keeper().Journal.Written()
	f.clients(active, 1, func(int) {
		for i := range 50 {
			f.call(active, "APPEND", "log", "0123456789")
			f.call(active, "SETRANGE", "log", strconv.Itoa(i*1000), "abcdefghij")
			want = overwritten(want+"0123456789", i*1000, "abcdefghij")
		}
	})()
	if bytes := active.Keeper().Journal.Written() - before; bytes > 100*200 {
		t.Errorf("100 writes of 10 bytes put %d bytes in the journal", bytes)
	}
	f.lose("the active", func(n *fleetNode) bool { return n == active })
	f.clients(f.nodes[0], 1, func(int) {
		if f.call(f.nodes[0], "GET", "log") != want {
			t.Error("a replica has another value")
		}
	})()
}

// Strings are overwritten, replaced and deleted, in transactions too. Whether a consumer accepts
// overwrites or not, and whether it keeps up or comes later, every change leaves it with the same value.
func TestConsumersThatDoNotAcceptOverwritesGetTheSameEffect(t *testing.T) {
	f := newFleet(t, 3, 1)
	f.world.ShortIO = 0
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		dice, writer := rand.New(rand.NewPCG(1, 1)), f.dial(active, active)
		accepting, live := f.dial(active, active).follow("START", "ACCEPT", "overwrite", "ACCEPT", "an-op-to-come"), f.dial(active, active).follow("START")
		write := func() {
			switch key, part := fmt.Sprint("{k}", dice.IntN(3)), fmt.Sprint(dice.Int()); dice.IntN(12) {
			case 0:
				writer.call("DEL", key)
			case 1, 2:
				writer.call("SET", key, strings.Repeat(part, 1000))
			case 3:
				writer.call("EXPIRE", key, "1000")
			case 4, 5, 6:
				writer.call("SETRANGE", key, strconv.Itoa(dice.IntN(19_100)), part)
			default:
				writer.call("APPEND", key, part)
			}
		}
		for range 40 {
			writer.call("MULTI")
			write()
			write()
			write()
			writer.call("EXEC")
			if write(); dice.IntN(3) == 0 {
				live.drain()
			}
		}
		late := f.dial(active, active).follow("START")
		accepting.drain()
		for name, c := range map[string]*follower{"live": live, "late": late} {
			if c.drain(); c.ended != "" || c.ops["overwrite"] > 0 || strings.Join(c.states, ",") != strings.Join(accepting.states, ",") {
				t.Errorf("the %s consumer got %v and ended as %q, while the other got %v", name, c.ops, c.ended, accepting.ops)
			}
		}
		for key, value := range accepting.keys {
			if writer.call("GET", key) != value || accepting.ops["overwrite"] < 50 {
				t.Errorf("after %v, %s is not as the stream left it", accepting.ops, key)
			}
		}
	})()
}

func TestASnapshotPassesOverAChangeThatHasNoSubstitute(t *testing.T) {
	f := newFleet(t, 3, 1)
	f.world.ShortIO = 0
	status := f.awaitSettled()
	active := f.named(status.Partitions[0].Active)
	f.clients(active, 1, func(int) {
		writer := f.dial(active, active)
		for i := range 200 {
			writer.call("SETRANGE", fmt.Sprint("{log}", i+1), strconv.Itoa(170<<10), "x")
		}
		writer.call("EVAL", "for i = 1, 200 do redis.call('APPEND', KEYS[1] .. i, 'y') end", "1", "{log}") // 33 MiB, as puts
		c := f.dial(active, active).follow("START")
		if c.drain(); c.ended != "unsupported" || c.seq != 200 || len(c.states) != 200 {
			t.Errorf("it ended as %q at %d, after %v", c.ended, c.seq, c.ops)
		}
		again := []string{"FROM", status.History, c.branch, "200"}
		c = c.follow(again...)
		for try := 0; c.seq != 400 && try < 100; try++ { // it is silent while the node takes the snapshot
			c.drain()
		}
		if c.rolledBack != "unsupported" || c.ended != "" || c.seq != 400 || len(c.keys) != 200 || !strings.HasSuffix(c.keys["{log}1"], "xy") {
			t.Errorf("opening it again gave the rollback %q, and %d keys as of %d, and ended as %q", c.rolledBack, len(c.keys), c.seq, c.ended)
		}
		c = c.follow(append(again, "ACCEPT", "overwrite")...)
		if c.drain(); c.ops["overwrite"] != 200 {
			t.Errorf("accepting the op got %v", c.ops)
		}
	})()
}
