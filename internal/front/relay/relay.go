// Package relay carries a direct client's commands to its node's forwarder, and their replies back.
package relay

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

// Relay is a session's connection to its node's forwarder, of which it is an ordinary client.
type Relay struct {
	socket   *loop.Socket
	client   *command.Client // the session's, as it was when the relay was opened
	password string
	state    state

	out  resp.Writer
	sent int

	owed     []Request                  // oldest first
	carrying map[record.PartitionID]int // how many of those each partition has
	unwanted int                        // replies to the commands that have been written since the last of them

	// The first checked bytes of the input are whole elements of a reply that lacks so many more.
	checked, missing int
}

type state uint8

const (
	open    state = iota
	closing       // the forwarder has been told that the client has gone
	ended         // the forwarder has closed it
)

// Request is a request whose reply the client is owed.
type Request struct {
	Partition record.PartitionID
	Confirm   func(ok bool) // if it is a WATCH, takes its outcome
	Blocks    bool
	HandsOver bool // all of its reply is what it has popped

	unwanted int               // replies that come before its own
	own      map[int]exec.Step // see own_steps.go
}

// New returns the relay of a client, over a socket whose other end the forwarder serves.
func New(socket *loop.Socket, client *command.Client) *Relay {
	return &Relay{socket: socket, client: client.Fork(), password: client.Password(), carrying: map[record.PartitionID]int{}}
}

// Serves reports whether the relay is open, and has a client's present user, database and protocol. It accepts nil.
func (r *Relay) Serves(client *command.Client) bool {
	return r != nil && r.state == open && client.ActsLike(r.client) && client.Password() == r.password
}

// Send adds a job, whose reply is then owed. If pop is set, it has what is left at now of that one's time.
func (r *Relay) Send(j *exec.Job, f Request, pop *exec.BlockedPop, now host.Instant) {
	f.Blocks, f.HandsOver = pop != nil, !j.Exec && j.Steps[0].Spec.HandsOver
	j, f.own = withoutOwnSteps(j)
	if pop != nil && pop.Until != host.Never {
		r.Write(j.Steps[0].Spec.WithTimeout(j.Steps[0].Args, pop.Until.Sub(now))...)
	} else {
		r.unwanted += WriteJob(&r.out, j)
	}
	r.owe(f)
}

// Resend sends at once a job that WriteJob has written, whose reply is then owed.
func (r *Relay) Resend(job []byte, p record.PartitionID) {
	r.out.Raw(job)
	for rest := job; len(rest) > 0; {
		var e resp.Element
		e, rest, _ = resp.CutElement(rest)
		if e.Kind == '*' {
			r.unwanted++
		}
	}
	r.owe(Request{Partition: p})
	r.Flush()
}

// Carries reports whether a request for a partition is on its way. It accepts nil.
func (r *Relay) Carries(p record.PartitionID) bool { return r != nil && r.carrying[p] > 0 }

// Write adds a command whose reply is dropped, unless owe is called next.
func (r *Relay) Write(args ...[]byte) {
	r.out.Command(args)
	r.unwanted++
}

// WriteJob writes a job as its client did, and returns how many commands that takes.
func WriteJob(w *resp.Writer, j *exec.Job) (commands int) {
	if !j.Exec {
		w.Command(j.Steps[0].Args)
		return 1
	}
	w.Strings("MULTI")
	for _, st := range j.Steps {
		w.Command(st.Args)
	}
	w.Strings("EXEC")
	return len(j.Steps) + 2
}

// Close accepts nil.
func (r *Relay) Close() {
	if r != nil {
		r.socket.Close()
	}
}

func (r *Relay) owe(f Request) {
	f.unwanted, r.unwanted = r.unwanted-1, 0
	r.owed = append(r.owed, f)
	r.carrying[f.Partition]++
}

// Flush sends what the pipe has room for.
func (r *Relay) Flush() {
	n, err := r.socket.Write(r.out.Buf[r.sent:])
	r.sent += n
	if err == nil && r.sent < len(r.out.Buf) {
		return
	}
	r.out.Buf, r.sent = r.out.Buf[:0], 0 // reading tells of an error too, after the last reply
	if cap(r.out.Buf) > exec.SmallBytes {
		r.out.Buf = nil
	}
}

// cut returns the next reply if all of it has been read. It is valid until the next fill.
func (r *Relay) cut() (reply []byte) {
	input := r.socket.Input()
	for r.missing = max(r.missing, 1); r.missing > 0; {
		e, rest, whole := resp.CutElement(input[r.checked:])
		if !whole {
			return nil
		}
		r.checked, r.missing = len(input)-len(rest), r.missing-1+e.Len
	}
	reply, r.checked = input[:r.checked], 0
	r.socket.Take(len(reply))
	return reply
}

// Skip drops the unwanted replies that have come if none is owed, and so learns if the relay has ended.
func (r *Relay) Skip() {
	if len(r.owed) > 0 {
		return
	}
	for r.state != ended && r.socket.Unread() {
		r.fill()
	}
	for r.unwanted > 0 && r.cut() != nil {
		r.unwanted--
	}
}

// fill reads once.
func (r *Relay) fill() {
	_, err := r.socket.Fill()
	if err != nil {
		r.state = ended
	}
}

// Take ends the oldest request if its reply has come, or with a nil reply if that never will. It reads only while
// mayHold allows so many bytes.
func (r *Relay) Take(mayHold func(bytes int) bool) (f Request, reply []byte, ok bool) {
	for first := &r.owed[0]; ; {
		reply = r.cut()
		switch {
		case reply != nil && first.unwanted > 0:
			first.unwanted--
		case reply != nil || r.state == ended:
			return r.pop(), reply, true
		case !r.socket.Unread() || !mayHold(len(r.socket.Input())):
			return f, nil, false
		default:
			r.fill()
		}
	}
}

func (r *Relay) pop() Request {
	f := r.owed[0]
	r.owed[0], r.owed = Request{}, r.owed[1:]
	r.carrying[f.Partition]--
	return f
}

// AbandonPop ends the wait of a blocking pop whose client is going. One that has taken an element is still answered.
func (r *Relay) AbandonPop() {
	if r.state == open && len(r.out.Buf) == 0 && len(r.owed) > 0 && r.owed[0].Blocks {
		r.state = closing
		r.socket.CloseWrite()
	}
}

// RequestBytes is the memory of the commands that it has yet to send. It accepts nil.
func (r *Relay) RequestBytes() int {
	if r == nil {
		return 0
	}
	return len(r.out.Buf)
}

// ReplyBytes is the memory of a large reply that it is reading. It accepts nil.
func (r *Relay) ReplyBytes() int {
	if r == nil {
		return 0
	}
	return max(0, r.socket.InputBytes()-r.socket.KeptBytes())
}
