package exec

import (
	"bytes"
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/invariant"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// The short way.
//
// Attempt is ready for a job that waits, moves to a thread, lacks memory, publishes or is sent again. Being ready costs
// several times what a command does. So a small job on a plain copy (partition/plain.go) is first tried here, with no
// operation around it. It is either done whole, or has changed nothing and goes the general way, which can run any job.
//
// Both ways run the same steps, in the same kind of Txn. Only a glance has none, and it shares its reply's code with Run.

// Plain runs jobs the short way. It belongs to a worker.
type Plain struct {
	// Job is the next for Run. Only its Steps, Slot, Exec, Tagged and Numbered are to be set.
	Job Job
	// Gate is that of the last reply, unless that shares one. Awaited then says what for.
	Gate    partition.Gate
	Awaited partition.Awaited

	x        *Executor
	open     bool
	request  partition.Request
	call     command.Call
	surprise surprise
}

// surprise stands in for what the short way does not have, and notes that a job has asked for it.
type surprise struct {
	command.Channels
	met bool
}

func (s *surprise) Reserve(int) bool {
	s.met = true
	return false
}

func (s *surprise) Publish(record.Message) (int, string) {
	s.met = true
	return 0, ""
}

// A numbered read's reply on the short way is never too long to log. Otherwise this does not compile.
const _ = uint(once.MaxPeekBytes - SmallBytes)

// IsPlain reports whether a command may be a step on the short way.
func IsPlain(spec *command.Spec) bool {
	return spec.Scope == command.Keyed && !spec.Blocks() && !spec.Sweeps() || spec.Scope == command.Script
}

// The bounds of a transaction on the short way.
const (
	MostPlainSteps   = 16
	MostPlainScripts = 4
)

// IsPlain reports whether a transaction's steps may be tried on the short way.
func (j *Job) IsPlain() bool {
	unfit := func(st Step) bool { return !IsPlain(st.Spec) || st.BadKeys != "" }
	return len(j.Steps) <= MostPlainSteps && j.scripts() <= MostPlainScripts && !slices.ContainsFunc(j.Steps, unfit)
}

// Open is for the requests that an executor has just read, which may take the short way if it IsOpen.
// Their replies are appended to out.
func (p *Plain) Open(x *Executor, out *resp.Writer) {
	p.x, p.request.Now, p.request.NowMs = x, x.Request.Now, x.Request.NowMs
	p.call.Out, p.call.Server, p.call.Channels, p.call.MarginMs = out, x.Env.Commands, &p.surprise, x.Call.MarginMs
	p.surprise.Channels = x
	p.open = !x.Env.GeneralWay && !x.Env.Shut.Load() && x.Worker.Txn.Lane != nil
}

// IsOpen reports whether Glance and Run may be called.
func (p *Plain) IsOpen() bool { return p.open }

// Close lets go of those requests, and of their connection.
func (p *Plain) Close() {
	p.x, p.surprise.Channels, p.Job.Steps = nil, nil, nil
	p.open, p.call = false, command.Call{}
}

// Way is how a glance has ended.
type Way uint8

// The ways.
const (
	NotRun  Way = iota
	OwnGate     // its reply waits for Gate
	Sharing     // its reply waits for Awaited
)

// Glance runs a command that Glances, if that needs no Txn. Its key is the errand's. Its slot may be given as -1, and the
// key is then checked for belonging to the partition.
func (p *Plain) Glance(spec *command.Spec, args [][]byte, e *partition.Errand, slot int) Way {
	w, c := p.x.Worker, e.Copy
	if w.sampler.skip <= 1 {
		return NotRun
	}
	keys, nowMs := c.BeginGlance(&p.request)
	if keys == nil {
		return NotRun
	}
	v, ok := keys.Glance(e.Key, &e.Lookahead, nowMs)
	if ok && slot < 0 && (!v.Exists() || !e.Shares || c.HasUnsavedChanges()) { // a key that is here belongs here
		slot, ok = p.slotIn(c, e.Key)
	}
	out := p.call.Out
	before := out.Buf
	if p.call.Args = args; !ok || !spec.Show(&p.call, v) || outgrows(out.Buf, before) {
		out.Buf = before
		c.DropGlance()
		return NotRun
	}
	keys.CountGlance(v, nowMs)
	w.sampler.skip--
	w.tally.Glanced(spec, v.Exists())
	if e.Shares && c.ShareGlance(slot, w.Txn.Lane, &p.Awaited) {
		return Sharing
	}
	if slot < 0 {
		slot, _ = p.slotIn(c, e.Key)
	}
	c.EndGlance(slot, w.Txn.Lane, p.request.Now, &p.Gate)
	return OwnGate
}

func (p *Plain) slotIn(c *partition.Copy, key []byte) (slot int, belongs bool) {
	first, last := c.Slots()
	slot = partmap.FirstSlot(partmap.DatabaseOfSlot(first)) + resp.Slot(key)
	return slot, first <= slot && slot <= last
}

// Run runs Job, whose steps are plain and allowed to the client, and reports whether it could. If so, it has written the
// reply and set Gate.
func (p *Plain) Run(client *command.Client, e *partition.Errand) (done bool) {
	w, j, out := p.x.Worker, &p.Job, p.call.Out
	t, class := &w.Txn, admit.Read
	if j.Numbered != nil {
		class = admit.Delete
	}
	for i := range j.Steps {
		class = max(class, ClassOf(j.Steps[i].Spec))
	}
	p.request.Wide = j.isWide()
	if !e.Copy.BeginPlain(t, j.Slot, class, &p.request) {
		return false
	}
	if j.Numbered != nil {
		if turn, _ := t.TakeTurn(j.Numbered, &p.Gate); turn != partition.Runs {
			return false
		}
	}
	var began host.Instant
	sampled, before := w.sampler.skip <= 1, out.Buf
	if sampled {
		began = p.x.Host.Now()
	}
	if !p.runSteps(client, t, e) {
		out.Buf = before
		t.Abort(false)
		return false
	}
	t.Tx.CountCommands(len(j.Steps))
	hits, misses := t.Tx.Hits, t.Tx.Misses
	fits := !invariant.Checked || j.Numbered == nil || t.MayStore(out.Buf[len(before):])
	onlyExpires := invariant.Checked && (t.Tx.LoggedBytes() > record.MaxBytes || t.Tx.LeftDue() != nil)
	if j.commit(t, false, out.Buf[len(before):], &p.Gate) != nil {
		out.Buf = before
		return false
	}
	invariant.Must(fits && !onlyExpires, "a job on the short way needs neither MayStore nor KeepOnlyExpiries")
	w.tally.Looked(hits, misses)
	p.call.NoteKept()
	if w.sampler.skip--; sampled {
		p.x.noteSample(j, client, int(e.Copy.ID()), began)
	}
	if j.Exec {
		w.tally.CalledShort(j.spec())
	}
	if j.Exec && !j.Tagged { // a session counts them as it queues them
		w.tally.WentShort(len(j.Steps))
		return true
	}
	for i := range j.Steps {
		w.tally.CalledShort(j.Steps[i].Spec)
	}
	return true
}

// Popped is for the HeldReply of the job that has just run.
func (p *Plain) Popped() int { return poppedBy(&p.call) }

// runSteps reports whether the job has met nothing that needs the general way.
func (p *Plain) runSteps(client *command.Client, t *partition.Txn, e *partition.Errand) bool {
	j, call, out := &p.Job, &p.call, p.call.Out
	before := out.Buf
	j.Access, j.brief, j.short = client.Access, true, true
	call.Client, call.Tx, call.HandedOver, call.TookOut, call.Notes = client, t.Tx, 0, false, nil
	out.Room, p.surprise.met = &p.surprise, false
	t.Tx.Expect(e.Key, &e.Lookahead)
	err := j.runSteps(call, t, command.QuickSteps)
	t.Tx.ExpectNothing()
	out.Room = nil
	if err != nil || p.surprise.met || t.Tx.LeftDue() != nil || t.NeedsBooking() {
		return false
	}
	reply := out.Buf[len(before):]
	return len(reply) <= SmallBytes && !outgrows(out.Buf, before) && !missesScript(j, reply)
}

// outgrows reports whether a buffer has grown by memory that the allowance should have been asked for.
func outgrows(buf, before []byte) bool { return cap(buf) > max(cap(before), SmallBytes) }

// missesScript reports whether a job may have named a script that the node lacks. A transaction, or a link's job, must then not run at all.
func missesScript(j *Job, reply []byte) bool {
	return (j.Exec || j.Tagged && reply[0] == '-') && j.HasScript() && bytes.Contains(reply, []byte(command.ErrTextNoScript))
}
