// Package command holds the table of commands and runs them. Replies and errors
// are those of Redis 7.2.
//
// A caller finds a request's Spec with Client.Lookup, asks Client.Admit whether it may
// run, finds its partition with Spec.Slot, and then acts on its Scope.
package command

import (
	"errors"
	"strings"

	"example.com/baton/internal/front/audit"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/store"
)

// Scope says what a command needs in order to run.
type Scope uint8

// The scopes.
const (
	Local   Scope = iota // Run, with no Tx
	Keyed                // Run, with a Tx on the partition of its slot
	Sweep                // Start, then a Tx on each partition that the Sweeper names
	Script               // RunScript, with a Tx if it has a slot
	Session              // the connection's own business, which it tells by Name
)

// Spec is one row of the table.
type Spec struct {
	Name   string // lower case; a subcommand's is "client|list"
	Scope  Scope
	Rights auth.Rights // all are needed; 0 admits any authenticated user

	NoAuth    bool // runs before authentication
	Write     bool // may change data
	Grows     bool // is meant to add data, and so is refused at the memory limit without being run
	HandsOver bool // replies with what it removes
	Removes   bool // frees what it takes out of its keys, and does not hand that over
	NoScript  bool
	NoMulti   bool

	audited  audit.Kind // 0 unless it is an operator's
	detailAt uint8

	// Run writes exactly one reply. If that is an error, it has changed nothing.
	Run func(*Call)
	// Heavy, if not nil, reports cheaply that Run would take too long for an event loop.
	// Keyed commands have it, and of the Local ones SCRIPT LOAD.
	Heavy func(*Call) bool
	// Start returns nil after writing an error.
	Start func(*Call) Sweeper

	spelling        spelling
	number          int // its place in All
	arity           int // arguments, the name included; -n means at least n
	keys            keySpec
	size            func(*Call) int // about how many members Run would touch; nil for a few
	glance          glance
	searches        bool  // it may stop far short of its size, and then sets Call.visited
	inDatabase      *Spec // what stands in for it in a database above 0, if anything
	parsePop        func(*Call) (Pop, bool)
	blocking        *blockingForm // nil unless it blocks with some arguments only
	subcommands     []*Spec
	tips            []string // how a cluster client should route it
	group           string
	syntax, summary string
}

// Call is one run of a command.
type Call struct {
	Args   [][]byte // the name first; never changed, nor kept after the run
	Out    *resp.Writer
	Tx     *store.Tx
	Client *Client
	Server Server
	// Channels is nil on a gateway, which runs none of the commands that need it.
	Channels Channels
	// Tracker is nil on a node.
	Tracker Tracker
	// MarginMs is added to each lifetime. It is 0 unless a pause has put the clock behind, which may then jump.
	MarginMs int64
	// Lifetimes, if it is not nil, collects those that commands give.
	Lifetimes *Lifetimes
	// HandedOver adds up the bytes that commands have removed and replied with, less those that others have added.
	HandedOver int
	// TookOut says that a command has removed something, of which a reply may be the only copy.
	TookOut bool
	// CountsRemoved has it count what is removed without a reply too, which takes time.
	CountsRemoved bool
	// Notes are a job's for the audit log, which wait for NoteKept.
	Notes []audit.Event

	visited int // the size of what a search has gone through
}

// The reasons for which a Tx cannot go on after a command.
var (
	// ErrOutOfMemory means that it must be aborted. Its text is the reply to give.
	ErrOutOfMemory = errors.New(ErrTextOutOfMemory) //nolint:staticcheck // Redis's wording
	// ErrLeftDue means that it must keep only its expiries, and run again.
	ErrLeftDue = errors.New("a hash has more fields to expire")
)

// Perform is Run, and has the Tx count a read's hits and misses. It returns nil or one of the reasons above.
func (s *Spec) Perform(c *Call) error {
	if c.Tx == nil {
		s.Run(c)
		return nil
	}
	if c.Tx.LeftDue() == nil { // finding the command's size may have set it
		c.Tx.Reading = !s.Write
		replied, logged := len(c.Out.Buf), c.Tx.LoggedBytes()
		if s.Write {
			s.runWrite(c)
		} else {
			s.Run(c)
		}
		c.Tx.Reading = false
		if logged = c.Tx.LoggedBytes() - logged; s.Grows {
			c.HandedOver -= logged
		} else if s.HandsOver && logged > 0 {
			c.HandedOver += len(c.Out.Buf) - replied
		}
		c.TookOut = c.TookOut || logged > 0 && s.MayTakeOut()
	}
	switch {
	case c.Tx.LeftDue() != nil:
		return ErrLeftDue
	case s.Write && c.Tx.EndCommand(s.Grows) != nil:
		return ErrOutOfMemory
	}
	return nil
}

// runWrite is Run, and weighs the command's keys if anything depends on that.
func (s *Spec) runWrite(c *Call) {
	counts := c.CountsRemoved && !s.Grows && !s.HandsOver // a deadline in the past removes too
	charges := store.FarPastLimit(c.Tx.Room())
	if !counts && !charges {
		s.Run(c)
		return
	}
	weighed := c.Tx.WeighOwn(s.Keys(c.Args))
	s.Run(c)
	gain := weighed()
	if counts {
		c.HandedOver -= int(gain)
	}
	if charges {
		c.Tx.Charge(gain)
	}
}

// MayTakeOut reports whether the command may remove something. Its reply, or that of its transaction, may then be the
// only copy of that.
func (s *Spec) MayTakeOut() bool { return s.HandsOver || s.Removes || s.Write && s.Scope == Script }

// Lookup finds the command that args name and checks their number. If it
// returns nil, the string is the error to answer.
func Lookup(args [][]byte) (*Spec, string) {
	s := byName.find(args[0])
	if s == nil {
		return nil, unknownCommand(args)
	}
	if s.subcommands != nil && len(args) > 1 {
		sub := s.subcommand(args[1])
		if sub == nil {
			return nil, "ERR unknown subcommand '" + clip(args[1], 128) + "'. Try " + strings.ToUpper(s.Name) + " HELP."
		}
		s = sub
	}
	if !s.takes(len(args)) {
		return nil, WrongArity(s.Name)
	}
	if s.blocking != nil && s.blocking.asked(args) {
		return &s.blocking.Spec, ""
	}
	return s, ""
}

func (s *Spec) takes(args int) bool { return args == s.arity || s.arity < 0 && args >= -s.arity }

func (s *Spec) subcommand(name []byte) *Spec {
	for _, sub := range s.subcommands {
		if Is(name, sub.Name[len(s.Name)+1:]) {
			return sub
		}
	}
	return nil
}

func unknownCommand(args [][]byte) string {
	quoted := ""
	for _, arg := range args[1:] {
		if len(quoted) >= 128 {
			break
		}
		quoted += "'" + clip(arg, 128-len(quoted)) + "' "
	}
	return "ERR unknown command '" + clip(args[0], 128) + "', with args beginning with: " + quoted
}
