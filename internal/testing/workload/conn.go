package workload

import (
	"bufio"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/testing/check"
)

// request is one call: a command, or MULTI…EXEC.
type request struct {
	commands [][]string
	mark     string
	channel  string // on which it publishes the mark, if any
}

func plain(args ...string) request { return request{commands: [][]string{args}} }

// conn is a connection that records its calls. After a failure it stays broken.
type conn struct {
	w         *Workload
	who, addr string
	id        int
	socket    host.Conn
	reader    *bufio.Reader
	err       error
	loaded    bool          // its scripts
	pending   []check.Event // sent and not yet answered
	selects   []bool        // for each of those, that a SELECT went ahead of it
	database  int
	pushed    func(push) // nil unless it speaks RESP3
}

func (w *Workload) dial(who, addr string, timeout time.Duration) *conn {
	c := &conn{w: w, who: who, addr: addr, id: w.record.NewConn()}
	if c.socket, c.err = w.host.Dial(addr, timeout); c.err != nil {
		c.socket = nil
		return c
	}
	c.socket.SetTimeout(timeout)
	c.reader = bufio.NewReader(c.socket)
	if w.config.Password != "" {
		if reply := c.unrecorded("AUTH", w.config.Password); c.err == nil && reply != "OK" {
			c.fail(fmt.Errorf("AUTH: %v", reply))
		}
	}
	return c
}

func (c *conn) fail(err error) {
	if c.err == nil {
		c.err = err
		_ = c.socket.Close()
	}
}

func (c *conn) close() { c.fail(errors.New("closed")) }

func (c *conn) write(commands [][]string) {
	var b []byte
	for _, args := range commands {
		b = appendCommand(b, args)
	}
	if _, err := c.socket.Write(b); err != nil {
		c.fail(err)
	}
}

// read returns the next reply, and hands on any pushes ahead of it.
func (c *conn) read() any {
	for {
		value := c.readValue()
		p, isPush := value.(push)
		if !isPush || c.pushed == nil {
			return value
		}
		c.pushed(p)
	}
}

// readPush is for input that comes while no reply is due.
func (c *conn) readPush() {
	if p, isPush := c.readValue().(push); isPush {
		c.pushed(p)
	} else if c.err == nil {
		c.w.record.Stuck(c.addr + " sent a reply to no command")
	}
}

func (c *conn) readValue() any {
	if c.err != nil {
		return nil
	}
	reply, err := readReply(c.reader, 0)
	if errors.Is(err, errMalformed) {
		c.w.record.Stuck(c.addr + " sent a malformed reply")
	}
	if err != nil {
		c.fail(err)
	}
	return reply
}

// unrecorded runs a command that is secret, or of no use to the checker.
func (c *conn) unrecorded(args ...string) any {
	if c.err == nil {
		c.write([][]string{args})
	}
	return c.read()
}

// send writes requests in one piece. Those given to a broken connection are
// certainly not sent, and stay out of the record.
func (c *conn) send(requests ...request) {
	var commands [][]string
	for _, r := range requests {
		call := check.Event{Who: c.who, Conn: c.id, Node: c.addr, Commands: r.commands, Mark: r.mark, Note: r.channel}
		choice := c.choose(r)
		if c.selects = append(c.selects, choice != nil); choice != nil && c.err == nil {
			commands = append(commands, choice)
		}
		if c.err == nil {
			call.Kind, call.Sent = check.KindCall, c.w.record.Now()
			commands = append(commands, r.commands...)
		}
		c.pending = append(c.pending, call)
	}
	if len(commands) > 0 {
		c.write(commands)
	}
}

// isBare reports whether a call is a command that treats each of its keys by itself.
func isBare(call *check.Event) bool {
	return isBareRead(call) || call.Commands[0][0] == "MSET" || call.Commands[0][0] == "DEL"
}

// isBareRead reports whether it is a read, which is atomic even at format level 4 if it is its pipeline's first.
func isBareRead(call *check.Event) bool {
	return slices.Contains([]string{"MGET", "EXISTS", "TOUCH"}, call.Commands[0][0])
}

// receive returns a call for each request sent. Idle says that the caller has let the replies wait.
func (c *conn) receive(idle bool) []check.Event {
	calls, selects := c.pending, c.selects
	nextIsAtomic := c.w.config.Crossings && !c.w.config.OlderGateways
	c.pending, c.selects = nil, nil
	for i := range calls {
		call := &calls[i]
		if selects[i] && c.read() != "OK" && c.err == nil {
			c.w.record.Stuck(c.addr + " refused a SELECT")
		}
		for range call.Commands {
			call.Reply = c.read()
		}
		if c.err != nil {
			call.Broken = c.err.Error()
		}
		if call.Kind == check.KindCall {
			call.Got, call.Idle = c.w.record.Now(), idle
			if isBareRead(call) {
				call.Atomic, nextIsAtomic = nextIsAtomic, false
			}
			if isBare(call) {
				call.Atomic = call.Atomic || c.w.config.AtomicBare
				call.Unbundled = c.w.config.BelowLevel5 != nil && c.w.config.BelowLevel5()
			}
			if c.w.config.Shared && call.Commands[0][0] == "CHANGES.READ" {
				check.Condense(call.Reply, c.w.owns)
			}
			if call.Note != "" {
				call.Kind = check.KindPublish
			}
			c.w.record.Add(*call)
		}
	}
	return calls
}

func (c *conn) call(args ...string) check.Event {
	c.send(plain(args...))
	return c.receive(false)[0]
}
