package bench

import (
	"math/rand/v2"
	"time"

	"example.com/baton/internal/cli/bench/check"
	"example.com/baton/internal/cli/bench/load"
)

// A command is one kind of operation.
type command struct {
	name  string
	write bool
	// across is set if its keys are in different slots.
	across bool
	// unchecked is set if judge needs no register.
	unchecked bool
	// replies is how many it gets, if more than one.
	replies int
	// more adds to the op's first key the others that it writes.
	more func(o *op)
	send func(o *op, b []byte) []byte
	// judge reports whether the reply has a form that the command can have.
	judge func(o *op, reply load.Reply, now int64) bool
}

type ref struct {
	space   *space
	i       int
	version check.Version // being written
}

func (k *ref) register() *check.Register { return &k.space.registers[k.i] }

// An op is a load.Request that keeps the registers of its keys up to date.
type op struct {
	*command
	caller *caller
	keys   []ref
	room   [maxSeats]ref
	start  int64
	floor  check.Floor
	// head starts a seat's or a probe's value. Unchecked commands keep what they like in it.
	head     uint64
	declined bool // the answer says that nothing was written
	sequel   bool // it came from caller.sequels, and has not been sent
}

// A caller makes the ops of one loop.
type caller struct {
	*Bench
	random  *rand.Rand
	spare   []*op
	sequels []*op // what answers have left to do, such as the next page of a scan
	scratch []byte
	holds   Holds
}

func (c *caller) newOp(cmd *command, s *space, i int) *op {
	var o *op
	if n := len(c.spare); n > 0 {
		o, c.spare = c.spare[n-1], c.spare[:n-1]
	} else {
		o = &op{caller: c}
	}
	o.command, o.keys, o.head = cmd, append(o.room[:0], ref{space: s, i: i}), 0
	if cmd.more != nil {
		cmd.more(o)
	}
	return o
}

// then leaves cmd to be run on the same key, in place of a later op that reads or writes as it does.
func (o *op) then(cmd *command, head uint64) {
	next := o.caller.newOp(cmd, o.keys[0].space, o.keys[0].i)
	next.head, next.sequel = head, true
	next.Release()
}

func (o *op) Route() (slot int, write bool) {
	return int(o.keys[0].space.slots[o.keys[0].i]), o.write
}

func (o *op) Append(b []byte, due, now int64) ([]byte, int) {
	o.start, o.declined, o.sequel = now, false, false
	switch {
	case o.unchecked:
	case o.write:
		for i := range o.keys {
			k := &o.keys[i]
			rules := k.space.rules
			if rules.Queued = time.Duration(now - due); o.caller.preloaded {
				rules.Changes = uint8(o.keysBeside(k))
			}
			k.version = k.register().BeginWrite(o.caller.checker, rules, now)
		}
	default:
		o.floor = o.keys[0].register().BeginRead()
	}
	return o.send(o, b), max(o.replies, 1)
}

func (o *op) Answer(reply load.Reply, now int64) check.Outcome {
	switch {
	case !o.judge(o, reply, now):
		o.report(check.WrongReply, &o.keys[0], reply)
		return check.Maybe
	case o.declined:
		return check.Refused
	}
	return check.Applied
}

func (o *op) End(outcome check.Outcome, now int64) {
	if !o.write || o.unchecked {
		return
	}
	for i := range o.keys {
		k := &o.keys[i]
		if kind := k.register().EndWrite(k.space.rules, k.version, outcome, now); kind != "" {
			o.report(kind, k, nil)
		}
	}
}

func (o *op) Release() {
	if o.sequel {
		o.caller.sequels = append(o.caller.sequels, o)
	} else {
		o.caller.spare = append(o.caller.spare, o)
	}
}

// saw judges a read that returned version v.
func (o *op) saw(v check.Version, reply load.Reply, now int64) {
	k := &o.keys[0]
	if kind := k.register().EndRead(k.space.rules, o.floor, v, o.start, now); kind != "" {
		o.report(kind, k, reply)
	}
}

// sawValue judges a read that returned a value.
func (o *op) sawValue(value []byte, reply load.Reply, now int64) {
	if v, _, ok := o.keys[0].space.version(o.keys[0].i, value); ok {
		o.saw(v, reply, now)
	} else {
		o.report(check.InventedValue, &o.keys[0], reply)
	}
}

func (o *op) report(kind check.Kind, k *ref, reply load.Reply) {
	var answer string
	if reply != nil {
		answer = " got " + reply.String()
	}
	o.caller.checker.Report(kind, "%s %s at %s%s", o.name, k.space.name(nil, k.i), clock(o.start), answer)
}

// begin appends the start of a command of n words: its name, and the op's key number k.
func (o *op) begin(b []byte, n int, name string, k int) []byte {
	return o.key(load.AppendWord(load.AppendHeader(b, n), name), k)
}

func (o *op) key(b []byte, k int) []byte {
	return o.keys[k].space.appendKey(b, o.keys[k].i, &o.caller.scratch)
}

func (o *op) value(b []byte, k int) []byte {
	return o.keys[k].space.appendValue(b, o.keys[k].i, o.keys[k].version, o.head)
}

func words(b []byte, all ...string) []byte {
	for _, word := range all {
		b = load.AppendWord(b, word)
	}
	return b
}

// is reports whether the reply is one scalar of this kind and text.
func is(reply load.Reply, kind byte, text string) bool {
	return len(reply) == 1 && reply[0].Kind == kind && string(reply[0].Text) == text
}

// expect makes a judge for a command with only one right answer.
func expect(kind byte, text string) func(*op, load.Reply, int64) bool {
	return func(_ *op, reply load.Reply, _ int64) bool { return is(reply, kind, text) }
}
