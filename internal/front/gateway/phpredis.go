package gateway

import "strings"

// phpredis 5.3 takes any reply to EXEC for the start of an array, and then waits for one reply to each command. If that
// wait fails, even because the connection is closed, it reconnects without its SELECT and goes on in database 0.
//
// So when its EXEC meets an outage, it is given the error once more for each command. It does not say who it is, and
// another client would take those for the replies to its next commands. So no more are started, which keeps the error
// true of them, and the connection is closed.

// phpExec is the client's last command, if that is an EXEC which may be from phpredis.
type phpExec struct {
	commands int    // in the transaction
	failure  string // the outage's error
}

// mayBePhpRedis is asked at EXEC. phpredis sends no name and no HELLO, and waits for each reply.
func (c *client) mayBePhpRedis(st *step) bool {
	l := c.state.Labels()
	return l.LibName == "" && !l.Greeted && !c.multi.pipelined && c.cameAlone(st) && string(st.text) == "*1\r\n$4\r\nEXEC\r\n"
}

// cameAlone reports that a command is all the input, and that those before it had been answered.
func (c *client) cameAlone(st *step) bool {
	return c.head == nil && c.out.unsent() == 0 && len(c.socket.Input()) == len(st.text)
}

// freePhpRedis is called once the EXEC's error is in the output.
func (c *client) freePhpRedis() {
	e := c.phpExec
	if c.phpExec = (phpExec{}); len(c.socket.Input()) > 0 { // then it has not waited, after all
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
