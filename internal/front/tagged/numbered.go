package tagged

import (
	"slices"
	"strconv"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// open gives the link's user a new id.
func (tr *track) open() (done bool) {
	open := tr.copy.OpenID
	if isHarmless(tr.Client) {
		open = tr.copy.OpenHarmlessID
	}
	id, g, v := open(tr.link.user, tr.Host.Random(), &tr.Request)
	if v.Outcome != partition.Go {
		return tr.turnAway(v)
	}
	start := len(tr.Out.Buf)
	tr.Out.Buf = strconv.AppendUint(tr.Out.Buf, uint64(id), 10)
	tr.Hold(&g, start, true)
	return true
}

// isHarmless reports whether a link's user can change nothing. An administrator can flush.
func isHarmless(cl *command.Client) bool { return cl.Rights&^(auth.Read|auth.Streams) == 0 }

// number makes a job the write that the track's header names.
func (tr *track) number(j *exec.Job) {
	h := &tr.header
	tr.numbered = partition.Numbered{User: tr.link.user, ID: record.RequestID(h.ID), Number: h.Number, Floor: h.Floor}
	tr.numbered.Harmless, tr.numbered.Empty = isHarmless(tr.Client), len(j.Steps) == 0 && !j.Exec && j.Failure == ""
	tr.numbered.Counts = j.Mails && j.Exec && slices.ContainsFunc(j.Steps, func(st exec.Step) bool { return st.Spec.Publishes() })
	if j.Owed = h.Verb == once.Post; h.Verb == once.Peek {
		j.Unlogged = &tr.unlogged
	}
	if j.Numbered = &tr.numbered; j.Failure != "" {
		j.Fail(j.Failure)
		j.Slot = tr.firstSlot
	}
}
