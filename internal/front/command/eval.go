package command

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"

	"example.com/baton/internal/front/audit"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/storage/record"
)

// Budget bounds one run of a script.
type Budget struct {
	Steps     int         // of work, counted the same on every machine
	Cancelled func() bool // polled about every 100 µs; may be nil
	// OutOfMemory, if not empty, is the reply for a limit on memory. A script may still grow where Redis lets it.
	OutOfMemory string
	// OutOfDisk, if not empty, is the reply for a limit on disk or history. No script may grow then.
	OutOfDisk string
	// Locked says that the partition's lock is held. The script is then over its budget after briefSteps, or at a
	// command that may take other locks.
	Locked bool
	// Declared, if not nil, is the keys that it may use. They take the place of the rule of one slot.
	Declared map[string]bool
	// Scripts has by their hashes those that its transaction names, which may have left the cache since it began.
	Scripts map[string]*script.Script
}

// ErrTextNoScript is the error for a hash whose script is not cached.
const ErrTextNoScript = "NOSCRIPT No matching script. Please use EVAL."

// ByHash reports whether the command is EVALSHA or EVALSHA_RO.
func (s *Spec) ByHash() bool { return s.Name == "evalsha" || s.Name == "evalsha_ro" }

// Source returns the script that the command brings, or nil if it is not EVAL, EVAL_RO or SCRIPT LOAD.
func (s *Spec) Source(args [][]byte) []byte {
	switch s.Name {
	case "eval", "eval_ro":
		return args[1]
	case "script|load":
		return args[2]
	}
	return nil
}

// cached returns any owner's copy of a Script command's script, or nil.
func (s *Spec) cached(args [][]byte, scripts *script.Cache) *script.Script {
	if s.ByHash() {
		return scripts.Find(args[1])
	}
	return scripts.FindSource(args[1])
}

// Pops reports whether the command hands out something that nobody else will then be given.
func (s *Spec) Pops(args [][]byte, scripts *script.Cache) bool {
	if s.Scope != Script || !s.Write {
		return s.HandsOver || s.Name == "xreadgroup"
	}
	known := s.cached(args, scripts)
	return known != nil && known.MayPop
}

// SpellOut turns the arguments of a command that is ByHash into those of the one that brings this source.
func SpellOut(args [][]byte, source []byte) {
	args[0], args[1] = append([]byte("EVAL"), args[0][len("EVALSHA"):]...), source
}

const (
	// briefSteps take about as long as a worker spins for a lock.
	briefSteps = 2000
	// QuickSteps take about half a millisecond, which an event loop can spare.
	QuickSteps = 30_000
	// FullSteps take about a second.
	FullSteps = 60_000_000
	// stepsPerLoggedByte are added to those as a script makes changes. So one that clears a backlog can finish, while one that
	// spins gets no longer. A record's size bounds the sum. See journal/long-scripts.md.
	stepsPerLoggedByte = 4
)

// The reasons for which a script is stopped. The caller must then abort the Tx.
// Each one's text is the reply to give, if the script is not run again.
var (
	ErrOverBudget    = script.ErrOverBudget
	ErrTooMuchMemory = script.ErrTooMuchMemory
	ErrCancelled     = script.ErrCancelled
)

// What the work behind a script costs, in steps.
const (
	stepsPerCommand    = 10
	stepsPerMember     = 6
	stepsPerSourceByte = 8
)

// RunScript runs a Script command whose arguments have passed Slot. c.Tx is nil if it has no keys.
// Either it writes the reply and returns nil, or it writes nothing and returns one of the
// reasons above, one of Perform's, or b.OutOfDisk. A script that fails by its own error keeps its earlier writes.
func RunScript(c *Call, b Budget) error {
	spec, cache := byName.find(c.Args[0]), c.scripts()
	var s *script.Script
	if spec.ByHash() {
		if s = b.Scripts[string(c.Args[1])]; s == nil {
			s = cache.Find(c.Args[1])
		}
		if s == nil {
			c.fail(ErrTextNoScript)
			return nil
		}
	} else if s = cache.FindSource(c.Args[1]); s == nil {
		if b.Steps -= min(len(c.Args[1]), script.MaxSourceBytes) * stepsPerSourceByte; b.Steps <= 0 || b.Locked {
			return ErrOverBudget
		}
		if s = c.loadScript(cache, c.Args[1]); s == nil {
			return nil
		}
	}
	if b.Locked && s.Lengthy.Load() {
		return ErrOverBudget
	}
	if b.Locked {
		b.Steps = min(b.Steps, briefSteps)
	}
	if s.DeclaresWrites && !spec.Write {
		c.fail("ERR Can not execute a script with write flag using *_ro command.")
		return nil
	}
	outOfMemory := b.OutOfMemory
	if s.AllowOOM {
		outOfMemory = ""
	}
	if s.DeclaresWrites && outOfMemory != "" {
		c.fail(outOfMemory)
		return nil
	}
	keys, args := c.counted(2)
	host := hosts.Get().(*scriptHost)
	*host = scriptHost{call: *c, room: c.Out.Room, slot: -1, locked: b.Locked, quick: b.Steps <= QuickSteps, readOnly: !spec.Write || s.NoWrites, outOfMemory: outOfMemory, outOfDisk: b.OutOfDisk, declared: b.Declared}
	if len(keys) > 0 {
		host.slot = resp.Slot(keys[0])
	}
	host.earn() // a transaction's earlier changes are not its own
	start := len(c.Out.Buf)
	err := s.Run(script.Request{Keys: keys, Args: args, Host: host, Out: c.Out, Steps: b.Steps, Cancelled: b.Cancelled})
	if b.Locked && errors.Is(err, ErrOverBudget) {
		s.Lengthy.Store(true)
	}
	if err == nil && host.wrote && saysNotApplied(c.Out.Buf[start:]) {
		c.Out.Buf = slices.Insert(c.Out.Buf, start+1, []byte("ERR ")...)
	}
	if err == nil {
		c.Notes = host.call.Notes
	}
	if host.refused != nil && err == nil {
		c.Notes = append(c.Notes, *host.refused)
	}
	c.HandedOver, c.TookOut, *host = host.call.HandedOver, c.TookOut || host.call.TookOut, scriptHost{}
	hosts.Put(host)
	return err
}

// saysNotApplied reports whether a reply is an error that clients do not retry, but take to mean that nothing has changed.
func saysNotApplied(reply []byte) bool {
	end := bytes.IndexAny(reply[:min(len(reply), 16)], " \t\r")
	return end > 0 && slices.Contains([]string{"-NOPERM", "-NOAUTH", "-WRONGPASS", "-OOM", "-CROSSSLOT", "-NOMULTI", "-EXECABORT"}, string(reply[:end]))
}

var hosts = sync.Pool{New: func() any { return new(scriptHost) }}

// scriptHost runs a script's commands.
type scriptHost struct {
	call     Call
	room     resp.Room
	slot     int
	declared map[string]bool
	readOnly bool
	quick    bool
	locked   bool
	logged   int  // the size of the Tx's changes, when it last earned steps
	wrote    bool // it has run a command that writes or publishes
	// outOfMemory ends at the first write. As in Redis, a script that has begun to write may finish,
	// so one that deletes a hold can also count the freed seat.
	outOfMemory string
	outOfDisk   string
	refused     *audit.Event // its first, which is noted only if the script ends
}

func (h *scriptHost) Random() uint64 { return h.call.Server.Random() }

func (h *scriptHost) Call(args [][]byte, out *resp.Writer, stepsLeft int) (steps, earned int, err error) {
	c := &h.call
	c.Args, c.Out = args, out
	s, errText := h.admit(args)
	if errText != "" {
		out.Error(errText)
		return stepsPerCommand, 0, nil
	}
	if h.locked && !s.RunsUnderLock() {
		return 0, 0, ErrOverBudget
	}
	if s.Grows && h.outOfDisk != "" {
		return 0, 0, errors.New(h.outOfDisk) // which undoes the script, as clients take that reply to mean
	}
	// Off an event loop, a search may try a list of any length. It pays afterwards.
	if steps = stepsPerCommand + s.sizeOf(c)*stepsPerMember; steps > stepsLeft && (!s.searches || h.quick) {
		return 0, 0, ErrOverBudget
	}
	if steps > heavySize*stepsPerMember && !s.Reserve(c, h.room) {
		return 0, 0, ErrTooMuchMemory
	}
	c.visited = 0
	if err := s.Perform(c); err != nil {
		return 0, 0, err
	}
	if h.wrote = h.wrote || s.Write; s.Write && !s.Publishes() {
		h.outOfMemory = ""
		if changes, _ := c.Tx.Changes(); len(changes) > record.MaxBytes {
			return 0, 0, ErrTooMuchMemory
		}
	}
	if s.searches {
		steps = stepsPerCommand + (len(c.Args)+c.visited)*stepsPerMember
	}
	return steps, h.earn(), nil
}

// earn returns the steps that the changes since its last call have added to the budget.
func (h *scriptHost) earn() int {
	if h.quick || h.call.Tx == nil {
		return 0
	}
	before := h.logged
	h.logged = h.call.Tx.LoggedBytes()
	return (h.logged - before) * stepsPerLoggedByte
}

// RunsUnderLock reports whether the command takes no lock that comes before a partition's.
func (s *Spec) RunsUnderLock() bool { return s.Scope == Keyed || s.Publishes() || s.Name == "time" }

func (h *scriptHost) admit(args [][]byte) (*Spec, string) {
	cl := h.call.Client
	s, errText := cl.Lookup(args)
	switch {
	case strings.HasPrefix(errText, "ERR unknown"):
		return nil, "ERR Unknown Redis command called from script"
	case s == nil:
		return nil, "ERR Wrong number of args calling Redis command from script"
	case s.NoScript:
		return nil, "ERR This Redis command is not allowed from script"
	case cl.Leaves(args):
		cl.Refused(args)
		return nil, "ERR " + ErrTextOtherDatabase
	case s.Write && h.readOnly:
		return nil, "ERR Write commands are not allowed from read-only scripts."
	case s.Grows && h.outOfMemory != "":
		return nil, h.outOfMemory
	}
	switch slot, errText := s.Slot(cl.database, args); {
	case cl.database != 0 && errText == "": // which has no slot rule
	case h.declared != nil && (errText == "" || errText == ErrTextCrossSlot):
		for key := range s.Keys(args) {
			if !h.declared[string(key)] && !s.Publishes() {
				return nil, "ERR Script attempted to access a key that is not in KEYS, in a transaction across slots"
			}
		}
	case errText == ErrTextCrossSlot || slot >= 0 && h.slot >= 0 && slot != h.slot:
		return nil, "ERR Script attempted to access keys that do not hash to the same slot" + inOtherDatabases
	case errText != "":
		return nil, errText
	case slot >= 0 && h.slot < 0:
		return nil, "ERR Script attempted to access a key but declared none: pass a key of the same slot in KEYS"
	}
	if errText = cl.permit(s, args); errText != "" && h.refused == nil && strings.HasPrefix(errText, "NOPERM") {
		h.refused = new(cl.refusal(s, args, errText, InScript))
	}
	return s, errText
}

func (c *Call) scripts() script.View { return c.Client.Scripts(c.Server.Scripts()) }

// loadScript returns nil after writing an error.
func (c *Call) loadScript(into script.View, source []byte) *script.Script {
	s, err := into.Load(source)
	if err != nil {
		c.fail("ERR " + err.Error())
	}
	return s
}

func scriptLoad(c *Call) {
	if s := c.loadScript(c.Client.LoadedScripts(c.Server.Scripts()), c.Args[2]); s != nil {
		c.Out.BulkString(s.SHA1)
	}
}

func scriptExists(c *Call) {
	c.Out.Array(len(c.Args) - 2)
	for _, sha := range c.Args[2:] {
		c.Out.Flag(c.scripts().Find(sha) != nil)
	}
}

func scriptFlush(c *Call) {
	if len(c.Args) > 3 || len(c.Args) == 3 && !isFlushMode(c.Args[2]) {
		c.fail("ERR SCRIPT FLUSH only support SYNC|ASYNC option")
		return
	}
	c.scripts().Flush()
	c.Out.OK()
}
