// Package multi has the rules by which a connection builds a transaction with WATCH and MULTI, and ends it with EXEC or
// DISCARD. Nodes and gateways share them. Each keeps the commands themselves, in the form in which it runs them.
//
// A method that returns a string returns the error to answer, or "".
package multi

import (
	"slices"
	"strings"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
)

const maxCommands = 100_000

type state uint8

const (
	closed     state = iota // there has been no MULTI
	open                    // commands are being queued
	spoiled                 // one was refused, so EXEC will be
	scriptless              // it is spoiled, since it names a script that is not cached
)

// Builder is one connection's transaction. The zero value has none.
type Builder[W Watcher] struct {
	state    state
	commands int
	slots    []int // the first two that it names: one is right, and two an error

	watches                 []W
	watchedKeys, watchBytes int
}

// Open reports whether there has been a MULTI, and no end to it.
func (b *Builder[W]) Open() bool { return b.state != closed }

// Spoiled reports whether EXEC is sure to fail, so that commands need not be kept.
func (b *Builder[W]) Spoiled() bool { return b.state >= spoiled }

// Begun reports whether there has been a WATCH or a MULTI.
func (b *Builder[W]) Begun() bool { return b.Open() || b.Watching() }

// Commands counts those that have been queued.
func (b *Builder[W]) Commands() int { return b.commands }

// Slot is that of the transaction's keys, or -1 if it has named none.
func (b *Builder[W]) Slot() int {
	if len(b.slots) == 0 {
		return -1
	}
	return b.slots[0]
}

// Fits reports whether the transaction could still run if it named a slot, which may be -1.
func (b *Builder[W]) Fits(slot int) bool {
	return len(b.slots) == 0 || len(b.slots) == 1 && (slot < 0 || partmap.Together(b.slots[0], slot))
}

func (b *Builder[W]) name(slot int) {
	if slot >= 0 && (len(b.slots) == 0 || len(b.slots) == 1 && !b.Fits(slot)) {
		b.slots = append(b.slots, slot)
	}
}

// Multi opens a transaction. There must be none.
func (b *Builder[W]) Multi() { b.state = open }

// Queues reports whether a command is one for the open transaction, rather than one to run now.
func (b *Builder[W]) Queues(spec *command.Spec) bool {
	return b.Open() && (spec.Scope != command.Session || !slices.Contains(enders, spec.Name))
}

var enders = []string{"exec", "discard", "quit", "reset"}

// Check is given each such command.
func (b *Builder[W]) Check(spec *command.Spec) (why string) {
	switch {
	case spec.Name == "multi":
		return "ERR MULTI calls can not be nested"
	case spec.Name == "watch":
		return "ERR WATCH inside MULTI is not allowed"
	case b.commands >= maxCommands:
		return "ERR a transaction holds at most 100,000 commands"
	}
	return ""
}

// Add counts a command that is answered QUEUED. Its slot is -1 if it has no keys.
func (b *Builder[W]) Add(slot int) {
	b.commands++
	b.name(slot)
}

// Spoil has an open transaction fail at its EXEC.
func (b *Builder[W]) Spoil() {
	if b.state == open {
		b.state = spoiled
	}
}

// MissScript spoils an open transaction that names a script which is not cached. Redis runs the rest, but here each
// gateway and node has a cache of its own, so that would split transactions with nobody at fault.
//
// The error is for the command as it is queued. It must not say NOSCRIPT: ioredis would then run the script by itself,
// and phpredis would go on to EXEC, whose error it cannot read. EXEC gets that code, for clients that load the script at it.
func (b *Builder[W]) MissScript() (why string) {
	if b.state == open {
		b.state = scriptless
	}
	return "EXECABORT No matching script, so the transaction will be discarded. Please use EVAL."
}

// ErrNoScript is EXEC's error for such a transaction.
const ErrNoScript = "NOSCRIPT No matching script, so the transaction was discarded. Please use EVAL."

// Refuse is given any request that gets an error before it can run or be queued, and returns the error to answer. It
// spoils an open transaction. If the request is a WATCH, blank stands for it. If it is an EXEC, the caller must end the
// transaction and its watches: the client takes them for ended, and would have its next commands queued.
func (b *Builder[W]) Refuse(cl *command.Client, args [][]byte, why string, blank W) (_ string, ends bool) {
	b.Spoil()
	cl.Refused(args)
	if !b.Open() && command.Is(args[0], "watch") && len(args) > 1 {
		b.RefuseWatch(blank)
	}
	if command.Is(args[0], "exec") {
		return "EXECABORT Transaction discarded because of: " + strings.TrimPrefix(why, "ERR "), true
	}
	return why, false
}

// Skip is Refuse for a request that is not even looked up. It keeps track of where transactions begin and end, so that a
// run of such requests need not stop inside one.
func (b *Builder[W]) Skip(cl *command.Client, args [][]byte, blank W) (ends bool) {
	if command.Is(args[0], "multi") && !b.Open() {
		b.Multi()
	}
	_, ends = b.Refuse(cl, args, "", blank)
	return ends || command.Is(args[0], "discard") || command.Is(args[0], "reset")
}

// ErrNoMulti is the error for an EXEC while no transaction is Open. It leaves the watches standing.
const ErrNoMulti = "ERR EXEC without MULTI"

// Exec says whether the open transaction may run, on a connection that is in that database now.
func (b *Builder[W]) Exec(database int) (why string) {
	switch {
	case b.state == scriptless:
		return ErrNoScript
	case b.Spoiled():
		return command.ErrTextExecAbort
	case len(b.slots) > 1, b.Slot() >= 0 && partmap.DatabaseOfSlot(b.Slot()) != database:
		return command.ErrTextCrossSlot
	}
	return ""
}

// Discard says whether a DISCARD is in order. It also is after a failure: phpredis's cluster client sends it then, and
// cannot read an error to it.
func (b *Builder[W]) Discard(afterFailure bool) (why string) {
	if b.Open() || afterFailure {
		return ""
	}
	return "ERR DISCARD without MULTI"
}

// Reset ends the transaction and its watches.
func (b *Builder[W]) Reset() {
	b.BreakWatches()
	*b = Builder[W]{slots: b.slots[:0]}
}
