package gateway

import (
	"cmp"
	"strings"
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// phpredis 5.3 misreads an error to two kinds of command, and an outage gives both one. It does not say who it is, so
// what is done for it must spare the clients that look the same, such as redis-cli.
//
// It reads one byte of an error to a scan, and then has every reply one late. So its scan gets a step with no keys
// instead, which is a right reply for any client.
//
// It takes any reply to EXEC for the start of an array, and waits for one reply to each command. When that wait fails,
// it reconnects without its SELECT. So above database 0, a client that stays silent after the error is given it once
// more for each command, and is closed. In database 0 nothing is done, since the wait costs only time.

const (
	// startCursor stands for 0, which in a reply would end the scan. No real cursor has its value.
	startCursor = "9007199254740991"
	// phpSilence is how long a client must send nothing after the error to its EXEC.
	phpSilence = time.Second
)

// phpCall is the client's last command, if that may be from phpredis.
type phpCall struct {
	cursor   string // of a scan
	commands int    // in an EXEC's transaction
	failure  string // the outage's error to that
	failedAt host.Instant
}

// mayBePhpRedis goes by this: phpredis sends no name and no HELLO, and waits for each reply.
func (c *client) mayBePhpRedis(st *step) bool {
	l := c.state.Labels()
	return l.LibName == "" && !l.Greeted && !c.askedForDocs && st.text[0] == '*' && c.cameAlone(st)
}

// cameAlone reports that a command is all the input, and that those before it had been answered.
func (c *client) cameAlone(st *step) bool {
	return c.head == nil && c.out.unsent() == 0 && len(c.socket.Input()) == len(st.text)
}

// notePhpCall is given each command that is about to run.
func (c *client) notePhpCall(st *step) {
	switch st.spec.Name {
	case "command|docs": // as redis-cli does on a terminal
		c.askedForDocs = true
	case "exec":
		if c.state.Database() != 0 && !c.multi.pipelined && c.mayBePhpRedis(st) && string(st.args[0]) == "EXEC" {
			c.php.commands = c.multi.commands
		}
	case "scan":
		c.noteScan(st, &st.args[1])
	case "hscan", "sscan", "zscan":
		c.noteScan(st, &st.args[2])
	}
}

func (c *client) noteScan(st *step, cursor *[]byte) {
	if n, ok := resp.ParseInt(*cursor); ok && n >= 0 && !c.multi.open && c.mayBePhpRedis(st) {
		c.php.cursor = cmp.Or(strings.TrimLeft(string(*cursor), "0"), startCursor)
	}
	if string(*cursor) == startCursor {
		*cursor, st.text = []byte("0"), []byte(" ") // so that the text as it came is not used
	}
}

// failure returns the reply for one of the gateway's own errors, to a whole command.
func (c *client) failure(text string) []byte {
	var w resp.Writer
	if c.php.cursor == "" || !strings.HasPrefix(text, "UN") { // UNKNOWN or UNAVAILABLE
		w.Error(text)
		return w.Buf
	}
	w.Array(2)
	w.BulkString(c.php.cursor)
	w.Array(0)
	return w.Buf
}

// freePhpRedis is called once the EXEC's error is in the output, until the client sends more.
func (c *client) freePhpRedis() {
	e := c.php
	if due := e.failedAt.Add(phpSilence); c.worker.now < due {
		c.task.RunBy(due)
		return
	}
	if c.php = (phpCall{}); len(c.socket.Input()) > 0 || c.socket.Unread() {
		return
	}
	code, _, _ := strings.Cut(e.failure, " ")
	for range e.commands - 1 {
		c.out.Error(code + " The transaction met an outage")
	}
	// The last line has spaces in place of its end. So phpredis reads on until the connection is closed, and cannot send
	// its next command just before that. It then reconnects in the ordinary way, with its login and database.
	c.out.Buf = append(c.out.Buf, "-"+e.failure+"  "...)
	c.stopReading()
}
