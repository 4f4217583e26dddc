// Package script runs Redis's Lua scripts, in an interpreter that counts their work and their memory.
//
// gopher-lua supplies the parser and the types of plain values. Package codegen compiles the syntax
// tree, and interpret runs the result. Tables, functions and the builtins are this package's own,
// since each must pay for its work before it does it.
package script

import (
	"errors"
	"sync/atomic"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/script/codegen"
)

// The reasons for which a run is stopped. No script can catch them. Their texts are error replies.
var (
	ErrOverBudget    = errors.New("ERR script ran for too long, and was stopped and undone")
	ErrTooMuchMemory = errors.New("ERR script used too much memory, and was stopped and undone")
	ErrCancelled     = errors.New("TRYAGAIN script was stopped and undone")
)

// Script is compiled, and may run on many threads at once.
type Script struct {
	SHA1   string
	Source []byte
	Owner  Owner
	// Lasting says that it came by SCRIPT LOAD, and not by EVAL.
	Lasting bool
	// What a first line such as "#!lua flags=no-writes" says. Without one, none is set.
	NoWrites, DeclaresWrites, AllowOOM bool
	// MayPop says that its source names a command that hands an element out.
	MayPop bool
	// Lengthy is for its callers to note that a run has been too long for a lock.
	Lengthy atomic.Bool

	digest digest
	proto  *codegen.Proto // nil in a gateway
	body   []byte         // the source without its first line's flags
	// publishes is 0 until MayPublish has looked, and then 1 or -1.
	publishes atomic.Int32
	bytes     int         // of memory, with its source
	used      atomic.Bool // since the cache last looked for a script to drop
}

// Host is all that a script can reach.
type Host interface {
	// Call runs a command, writes its reply and returns its cost and what it adds to the budget. An error stops the script.
	// It must neither change args nor keep them.
	Call(args [][]byte, out *resp.Writer, stepsLeft int) (steps, earned int, err error)
	Random() uint64
}

// Request is one run's input.
type Request struct {
	Keys, Args [][]byte
	Host       Host
	Out        *resp.Writer
	Steps      int         // one is about an instruction's worth of time
	Cancelled  func() bool // may be nil
}
