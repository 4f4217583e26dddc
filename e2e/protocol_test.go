package e2e_test

import (
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"example.com/baton/internal/testing/testcluster/wire"
)

func TestPipelineKeepsItsOrder(t *testing.T) {
	c := wire.New(t)
	keys := []string{"a", c.Neighbour("a")}
	var commands [][]string
	var want []string
	expect := func(reply string, args ...string) { commands, want = append(commands, args), append(want, reply) }
	for i := range 4000 {
		// Writes wait to be saved, reads and PING need not, and the last two run on other threads.
		key, n := keys[i%2], strconv.Itoa(i/2+1)
		expect(":"+n, "INCR", key)
		expect(`$"`+n+`"`, "GET", key)
		expect(`$"`+n+`"`, "PING", n)
		if i%100 == 1 {
			expect(`$"`+n+`"`, "EVAL", "for i = 1, 1e5 do end return redis.call('GET', KEYS[1])", "1", key)
			expect(":2", "DBSIZE")
		}
	}
	for i, r := range c.Dial("a").Pipeline(commands...) {
		if r.String() != want[i] {
			t.Fatalf("command %d, %q, gave %s, want %s", i, commands[i], r, want[i])
		}
	}
}

// A client resends what was refused, so nothing behind a refused command may have run.
func TestPipelineKeepsItsOrderThroughAMove(t *testing.T) {
	const commands = 30_000
	c := wire.New(t)
	p, conn := c.Partition("list"), c.Dial("list")
	c.Move("list", p.Replicas[0])
	// Slow scripts stretch the pipeline over the partition's return.
	pause := []string{"EVAL_RO", "for i = 1, 1e6 do end", "0"} // beside one that may write, the rest would be forwarded
	var pipeline [][]string
	for i := range commands {
		if pipeline = append(pipeline, []string{"RPUSH", "list", strconv.Itoa(i)}); i%200 == 0 {
			pipeline = append(pipeline, pause)
		}
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		if err := conn.Send(pipeline...); err != nil {
			t.Error(err)
		}
	})
	for i, args := range pipeline {
		r, err := conn.Receive()
		c.Must(err)
		if args[0] == "RPUSH" && !strings.HasPrefix(r.Text, "MOVED") {
			t.Fatalf("%q gave %s, so it overtook the commands that were refused before it", args, r)
		}
		if i == 0 {
			c.Move("list", p.Active)
		}
	}
	conn.Want(":1", "RPUSH", "list", "0")
}

// Many clients send all of a pipeline before they read, so the server must go on reading.
func TestHugePipelinesComplete(t *testing.T) {
	c := wire.New(t)
	conn, key, value := c.Dial("{a}"), "{a}"+strings.Repeat("k", 100), strings.Repeat("v", 1000)
	conn.Want("+OK", "SET", key, value)
	for _, test := range []struct {
		name     string
		command  []string
		commands int
		want     func(i int) string
	}{
		{"many writes", []string{"INCR", "{a}n"}, 500_000, func(i int) string { return strconv.Itoa(i + 1) }},
		{"100 MB of requests", []string{"SET", key, value}, 90_000, func(int) string { return "OK" }},
		{"25 MB of requests for 200 MB of replies", []string{"GET", key}, 200_000, func(int) string { return value }},
	} {
		if err := conn.Send(slices.Repeat([][]string{test.command}, test.commands)...); err != nil {
			t.Fatalf("%s: %v", test.name, err)
		}
		for i := range test.commands {
			if r, err := conn.Receive(); err != nil || r.Text != test.want(i) {
				t.Fatalf("%s: reply %d is %.80s, %v", test.name, i, r, err)
			}
		}
	}
}

func TestBadInputGetsAClearErrorAndHarmsNoOtherConnection(t *testing.T) {
	c := wire.New(t, "--workers", "1")
	bystander, addr := c.Dial("a"), c.Active("a").Addr
	bystander.Want("+OK", "MULTI")
	bystander.Want("+QUEUED", "GET", "a")
	large := "$16777216\r\n" + strings.Repeat("x", 16<<20) + "\r\n"
	tests := []struct{ input, problem string }{
		{"*x\r\n", "invalid multibulk length"},
		{"*1\r\n:1\r\n", "expected '$', got ':'"},
		{"*1\r\n$-5\r\n", "invalid bulk length"},
		{"*1\r\n$99999999999999999999\r\n", "invalid bulk length"},
		{"*1\r\n$4\r\nPINGxx", "invalid CRLF"},
		{"GET \"a\r\n", "unbalanced quotes"},
	}
	for i, test := range tests {
		conn := wire.Dial(t, addr, 2)
		if _, err := io.WriteString(conn, "INCR a\r\n"+test.input+"INCR a\r\n"); err != nil {
			t.Fatalf("send %.40q: %v", test.input, err)
		}
		for _, want := range []string{":" + strconv.Itoa(i+1), "-ERR Protocol error: " + test.problem} {
			if r, err := conn.Receive(); err != nil || !strings.HasPrefix(r.String(), want) {
				t.Fatalf("%.40q gave %s, %v, want %s", test.input, r, err, want)
			}
		}
		if r, err := conn.Receive(); !errors.Is(err, io.EOF) {
			t.Fatalf("%.40q should end the connection, but then came %s, %v", test.input, r, err)
		}
	}

	kept := wire.Dial(t, addr, 2)
	for _, input := range []string{
		"*2000000\r\n" + strings.Repeat("$1\r\na\r\n", 2_000_000),
		strings.Repeat("x", 1<<20) + "\r\n",
		"*3\r\n$3\r\nSET\r\n$1\r\na\r\n$20000000\r\n" + strings.Repeat("x", 20_000_000) + "\r\n",
		"*5\r\n$5\r\nRPUSH\r\n$1\r\na\r\n" + large + large + large,
	} {
		_, err := io.WriteString(kept, input)
		c.Must(err)
		if r, err := kept.Receive(); err != nil || !strings.HasPrefix(r.String(), "-ERR the request is too large") {
			t.Fatalf("%.40q gave %s, %v", input, r, err)
		}
		kept.Want("+PONG", "PING")
	}

	// A connection that ends in mid-request or mid-transaction has the rest answered, and that dropped.
	cut := wire.Dial(t, addr, 2)
	_, err := io.WriteString(cut, "MULTI\r\nINCR a\r\n*1\r\n$4\r\nEXE")
	c.Must(errors.Join(err, cut.Conn.Conn.(*net.TCPConn).CloseWrite()))
	if rest, err := io.ReadAll(cut); err != nil || string(rest) != "+OK\r\n+QUEUED\r\n" {
		t.Fatalf("a connection that was cut short got %q, %v", rest, err)
	}
	bystander.Want(`*[$"`+strconv.Itoa(len(tests))+`"]`, "EXEC")

	// These leave the connection open.
	bystander.Want("-ERR unknown command…", "GEOADD", "news")
	bystander.Want("-ERR wrong number of arguments…", "GET")
	bystander.Want("-ERR …", "SET", "{a}"+strings.Repeat("k", 64<<10), "1")
	bystander.Want("-ERR string exceeds…", "SETRANGE", "{a}s", "16777216", "x")
	big := []string{"SET", "{a}s", strings.Repeat("x", 12<<20)}
	replies := bystander.Pipeline([]string{"MULTI"}, big, big, big, []string{"EXEC"})
	if !strings.Contains(replies[3].Text, "32 MiB") || !strings.HasPrefix(replies[4].Text, "EXECABORT") {
		t.Fatalf("an oversized transaction gave %s", replies)
	}
	bystander.Want(":0", "EXISTS", "{a}s")
}
