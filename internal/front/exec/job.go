package exec

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Step is one command of a job.
type Step struct {
	Spec *command.Spec
	Args [][]byte
	// BadKeys is the error for keys that cannot be made out. As in Redis, it waits for EXEC.
	BadKeys string
	// Tried is its reply, if another partition has run it.
	Tried []byte
}

// Part is what a job does for a transaction across partitions, besides its steps.
type Part interface {
	// Class is the least that the job has.
	Class() admit.Class
	// Begin is called under the partition's lock. If the job is not to run, it has ended t.
	Begin(t *partition.Txn) (v partition.Verdict, runs bool)
	// Run may call run, with the job's steps or what stands for them. Unless it is quick, it is on another thread.
	Run(call *command.Call, t *partition.Txn, quick bool, run Runner) error
}

// Runner runs steps, and returns how many changes the Tx had as each began.
type Runner func([]Step) (starts []int, err error)

// Job is what makes one log record: a command, a script or a transaction.
type Job struct {
	Steps    []Step
	Slot     int // or -1 if it has no keys
	Exec     bool
	Access   command.Access      // at EXEC, for each attempt to start from
	Tagged   bool                // it came on a link
	Numbered *partition.Numbered // if it is such a write
	MaxReply int                 // or 0; a job with a longer one is undone
	NoTouch  bool                // its lookups count as no uses of a cache's keys
	Unlogged *bool               // of a numbered read: whether its reply turned out too long to log
	Owed     bool                // it publishes for a transaction that is saved, and so cannot be refused for lack of room
	Stamp    *record.Stamp       // of that message, if it comes from a partition's outbox
	Mails    bool                // its messages go into its own record, and not into its reply
	Failure  string              // the error that is its reply, if that is known without running it
	Watched  bool
	Watches  []partition.Watch // checked before each run
	Part     Part
	Declared map[string]bool // if it is not nil, the keys that its scripts may use, whatever their slots
	starts   []int           // see Runner; nil unless they are wanted
	brief    bool            // its scripts run under the partition's lock
	short    bool            // it is on the short way (plain.go)
	dueKeys  [][]byte        // of hashes with more due fields than an earlier run had patience for
	// found has the scripts that a transaction names, by their hashes.
	found map[string]*script.Script
}

// Fail leaves the job nothing to do but give an error.
func (j *Job) Fail(text string) { j.Failure, j.Steps, j.Watches = text, nil, nil }

// Writes reports whether any of the job's commands may change data.
func (j *Job) Writes() bool {
	return slices.ContainsFunc(j.Steps, func(st Step) bool { return st.Spec.Write })
}

// isWide reports whether the job may touch other slots than its own.
func (j *Job) isWide() bool {
	return j.Slot >= partmap.Slots && (len(j.Steps) != 1 || j.Exec || !j.Steps[0].Spec.OneKey())
}

func (j *Job) scripts() (n int) {
	for _, st := range j.Steps {
		if st.Spec.Scope == command.Script {
			n++
		}
	}
	return n
}

// HasScript reports whether any of the job's commands is a script.
func (j *Job) HasScript() bool { return j.scripts() > 0 }

// AwaitsExpiries reports whether a run of the job has logged the expiry of some fields, and left more for the next.
func (j *Job) AwaitsExpiries() bool { return len(j.dueKeys) > 0 }

// FindScripts reports whether the node has, for the job's user, every script that the job names by its hash. A transaction
// holds on to them, since a flush or a flood on another thread would otherwise leave it half done.
func (j *Job) FindScripts(call *command.Call) (all bool) {
	scripts := call.Client.Scripts(call.Server.Scripts())
	for _, st := range j.Steps {
		if !st.Spec.ByHash() || st.BadKeys != "" || j.found[string(st.Args[1])] != nil {
			continue
		}
		s := scripts.Find(st.Args[1])
		if s == nil {
			return false
		}
		if j.Exec && j.found == nil {
			j.found = map[string]*script.Script{}
		}
		if j.Exec {
			j.found[string(st.Args[1])] = s
		}
	}
	return true
}

// clone lets a job outlive its caller's stack. A session's arguments stay put until its operation ends, but a link reads on.
func (j *Job) clone() *Job {
	clone := &Job{
		Steps: slices.Clone(j.Steps), Slot: j.Slot, Exec: j.Exec, Access: j.Access, Tagged: j.Tagged, Numbered: j.Numbered,
		Unlogged: j.Unlogged, Owed: j.Owed, Stamp: j.Stamp, Mails: j.Mails, Watched: j.Watched, dueKeys: j.dueKeys,
		Part: j.Part, Declared: j.Declared, MaxReply: j.MaxReply, NoTouch: j.NoTouch, Watches: slices.Clone(j.Watches), found: j.found,
	}
	if j.Tagged {
		for i := range clone.Steps {
			clone.Steps[i].Args = OwnArgs(clone.Steps[i].Args)
		}
	}
	return clone
}

// OwnArgs copies arguments out of the buffer that they came in.
func OwnArgs(args [][]byte) [][]byte {
	own, all := make([][]byte, len(args)), bytes.Join(args, nil)
	for i, arg := range args {
		own[i], all = all[:len(arg):len(arg)], all[len(arg):]
	}
	return own
}

// errOnlyExpired says that a job met so many due keys that only their expiry was logged. It must run again.
var errOnlyExpired = errors.New("only expiries were logged")

func (j *Job) noteDue(tx *store.Tx) {
	if key := tx.LeftDue(); key != nil && !slices.ContainsFunc(j.dueKeys, func(k []byte) bool { return bytes.Equal(k, key) }) {
		j.dueKeys = append(j.dueKeys, key)
	}
}

// finish ends the Txn of a job that has run, and given that error and reply.
func (j *Job) finish(t *partition.Txn, detached bool, err error, reply []byte, g *partition.Gate) error {
	if j.noteDue(t.Tx); t.Tx.KeepOnlyExpiries() {
		t.KeepTurn()
		return cmp.Or(t.Commit(detached, g), errOnlyExpired)
	}
	if errors.Is(err, errNoRoom) {
		t.Abort(detached)
		return err
	}
	if err != nil {
		return cmp.Or(t.Fail(detached, g), err)
	}
	return j.commit(t, detached, reply, g)
}

func (j *Job) commit(t *partition.Txn, detached bool, reply []byte, g *partition.Gate) error {
	if j.Unlogged != nil {
		*j.Unlogged = len(reply) > once.MaxPeekBytes
	}
	switch changes, count := t.Tx.Changes(); {
	case j.Numbered == nil:
	case j.Unlogged != nil && *j.Unlogged:
		t.KeepTurn()
	case len(changes)+t.TieBytes()+t.MailBytes()+len(reply)+record.OutcomeBytes <= record.MaxBytes || len(reply) <= SmallBytes:
		t.Reply(reply)
	case count == 0 && t.TieBytes()+t.MailBytes() == 0 && !pubsub.HasMail(reply):
		t.Reply([]byte(replyNotKept)) // the number must be used, or a delayed sending could still write
	default:
		t.Abort(detached)
		return errReplyNotLogged
	}
	return t.Commit(detached, g)
}

func jobError(err error) string {
	if errors.Is(err, partition.ErrTooLarge) {
		return command.ErrTextTooLarge
	}
	if errors.Is(err, partition.ErrTimeNotLogged) {
		return "OOM TIME is not allowed in a script or transaction when a node's disk is full."
	}
	return err.Error()
}

// A numbered write's reply is logged with its changes. One that does not fit can still be given once, if nothing has changed.
const replyNotKept = "-UNAVAILABLE The command changed nothing, and its reply was too large to keep for a second sending\r\n"

var errReplyNotLogged = errors.New("ERR through a gateway, a write's changes and reply together must fit in 32 MiB")

var errReplyTooLarge = errors.New("ERR the transaction's reply would be larger than 512 MiB")

// run writes the job's reply. After an error, its changes and what it wrote must be dropped.
func (j *Job) run(call *command.Call, t *partition.Txn, steps int) error {
	const quickCommands = 256
	quick := steps == command.QuickSteps
	if quick && len(j.Steps) > quickCommands {
		return command.ErrOverBudget
	}
	defer func() { call.Tx = nil }() // or a later TIME would tell this job's time
	if t != nil {
		if call.Tx, t.Tx.Untouched = t.Tx, j.NoTouch; !quick {
			t.Tx.TakeTime()
		}
		for _, key := range j.dueKeys { // first, or more would fall due during the work that is thrown away
			if t.Tx.Get(key); t.Tx.LeftDue() != nil {
				return command.ErrLeftDue
			}
		}
	}
	if j.Part != nil {
		return j.runPart(call, t, steps)
	}
	return j.runSteps(call, t, steps)
}

// runPart gives the part a copy of the job to hold on to, so that other jobs can stay on their callers' stacks.
func (j *Job) runPart(call *command.Call, t *partition.Txn, steps int) error {
	held := &Job{Exec: j.Exec, Access: j.Access, Declared: j.Declared, found: j.found}
	return j.Part.Run(call, t, steps == command.QuickSteps, func(own []Step) ([]int, error) {
		held.Steps, held.starts = own, make([]int, 0, len(own))
		err := held.runSteps(call, t, steps)
		return held.starts, err
	})
}

func (j *Job) runSteps(call *command.Call, t *partition.Txn, steps int) error {
	const quickScripts = 4
	quick, start := steps == command.QuickSteps, len(call.Out.Buf)
	if quick && j.Exec {
		steps = min(steps, quickScripts*steps/max(j.scripts(), 1))
	}
	var turn command.Turn
	if j.short {
		turn = command.ShortTurn()
	}
	made := 0 // bytes of replies and changes so far
	if j.Exec {
		call.Client.Restore(j.Access)
		call.Out.Array(len(j.Steps))
	}
	for i := range j.Steps {
		st := &j.Steps[i]
		if j.starts != nil {
			_, count := t.Tx.Changes()
			j.starts = append(j.starts, count)
		}
		why := st.BadKeys
		if j.Exec {
			why = cmp.Or(call.Client.Readmit(st.Spec, st.Args), why)
		}
		switch call.Args = st.Args; {
		case why != "":
			call.KeepRefusal(st.Spec, st.Args, why, command.InMulti)
			call.Out.Error(why)
		case st.Tried != nil:
			call.Out.Raw(st.Tried)
		case st.Spec.Scope == command.Script:
			b := command.Budget{Steps: steps, Locked: j.brief, Declared: j.Declared, Scripts: j.found}
			if t != nil && t.Full == admit.Memory {
				b.OutOfMemory = limitError(t)
			} else if t != nil {
				b.OutOfDisk = limitError(t)
			}
			if t != nil && !quick {
				b.Cancelled = t.Cancelled
			}
			access := call.Client.Access // a script's SELECT lasts only as long as the script
			err := command.RunScript(call, b)
			if call.Client.Restore(access); err != nil {
				return err
			}
		case st.Spec.Scope == command.Sweep: // a numbered FLUSHALL, which is one step on one partition
			if sweeper := st.Spec.Start(call); sweeper != nil {
				sweeper.Step(t.Tx)
				sweeper.Finish(call.Out)
			}
		case st.Spec.Waits(): // on a link, whose writes are many callers', and may have gone to other nodes
			command.AnswerWait(call, call.Server.Map().MinCopies)
		case st.Spec.Scope == command.Session:
			call.Out.OK() // UNWATCH, which EXEC implies
		case quick && !turn.Admits(st.Spec, call, made):
			return command.ErrOverBudget
		case !quick && !st.Spec.Reserve(call, call.Out.Room):
			return errNoRoom
		default:
			if err := st.Spec.Perform(call); err != nil {
				return err
			}
		}
		if !j.Exec {
			continue
		}
		if made = len(call.Out.Buf) - start; made > allowance.MaxBytes {
			return errReplyTooLarge
		}
		if t != nil {
			changes, _ := t.Tx.Changes()
			if made += len(changes); len(changes) > record.MaxBytes {
				return partition.ErrTooLarge
			}
		}
	}
	return nil
}
