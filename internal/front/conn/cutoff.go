package conn

import (
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
)

const (
	// StuckTime is how long a client may read nothing, once no more of its input can be kept.
	StuckTime = time.Second
	// ErrTooLong is the reply to each command that is cut off. It must not change, since a gateway of another release
	// may have to go on from the middle of one (trail/ends.go).
	ErrTooLong = command.Unavailable + " The pipeline is too long, so the command changed nothing"
	// refusalBytes is as far as those replies fill the output.
	refusalBytes = 32 << 10
)

// Cutoff refuses the rest of a pipeline that cannot be run. Closing the connection would not do: stock clients then send all
// of the pipeline again, with the writes that have run. Many read nothing until they have sent it, so the rest is read
// and only counted, and the errors are made as the client takes them.
type Cutoff struct {
	on   bool
	owed int
}

// Begin refuses every command from the next that has yet to start.
func (c *Cutoff) Begin() { c.on = true }

// On reports whether commands are being refused.
func (c *Cutoff) On() bool { return c.on }

// Refuse counts one.
func (c *Cutoff) Refuse() { c.owed++ }

// Answer adds some of the errors to an output that has every earlier reply, and so many bytes unsent. It returns how many.
func (c *Cutoff) Answer(out *resp.Writer, unsent int) (errors int) {
	for full := len(out.Buf) - unsent + refusalBytes; c.owed > 0 && len(out.Buf) < full; errors++ {
		out.Error(ErrTooLong)
		c.owed--
	}
	return errors
}

// End is called when the client has been sent all its output, has no more input, and is not inside a transaction.
func (c *Cutoff) End() { c.on = c.owed > 0 }
