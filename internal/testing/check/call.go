package check

import (
	"slices"
	"strings"
)

// call is a recorded call, with times that surely enclose it.
type call struct {
	*Event
	notes
	sent, got int64
	conn      connID
}

// notes is what the checker has found out about a call. Its fields are exported for the spool.
type notes struct {
	Serial int   // its place in the record, which its parts share
	Margin int64 // how far its clock may be from the others
	Fate   outcome

	Relayed      bool    // by a gateway
	Turn         backlog // of its connection to the gateway, before it
	Needs        []int   // its partitions, if it is relayed
	Role         role
	Crosses      bool // it is atomic across groups, or a part of such a call
	Forwardable  bool // by a node, whatever its connection sent later
	Run          int  // the name of the calls with which it may have been bundled, or 0
	FollowsDoubt bool // so its gateway may have started it late
	// FollowsSilence says that one of its partitions has served its connection nothing for a timeout.
	FollowsSilence bool
	// Watched has the keys that a crossing watches.
	Watched []string
}

// role says what a call on a partition's shelf is there for.
type role uint8

const (
	undivided role = iota
	divided        // its parts are judged in its place
	portion        // of a divided call
)

func newCall(e *Event, n notes) *call {
	return &call{Event: e, notes: n, sent: e.Sent - n.Margin, got: e.Got + n.Margin, conn: connID{e.Source, e.Conn}}
}

type connID struct {
	source string
	number int
}

type outcome uint8

const (
	answered outcome = iota
	refused          // certainly not applied
	doubtful         // perhaps applied, now or later
)

// refusals are the errors that mean "certainly not applied".
var refusals = []string{
	"MOVED", "ASK", "TRYAGAIN", "CLUSTERDOWN", "UNAVAILABLE", "CLUSTERDOWN_UNAVAILABLE", "LOADING", "READONLY", "MASTERDOWN", "NOREPLICAS",
	"NOSCRIPT", "OOM", "BUSY", "MISCONF", "EXECABORT", "DEPOSED",
}

func (c *call) args() []string { return c.Commands[0] }

func (c *call) hasCommands() bool {
	return len(c.Commands) > 0 && !slices.ContainsFunc(c.Commands, func(args []string) bool { return len(args) == 0 })
}

func isStreamCall(c *call) bool { return strings.HasPrefix(c.args()[0], "CHANGES.") }
