package session

import (
	"errors"
	"strconv"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A numbered write is a job like any other, with two differences. The partition's table is asked first
// whether it is to run, and its reply is logged with its changes, whatever that reply is.

const errNoScript = "NOSCRIPT No matching script. Please use EVAL."

var errNoRoomForReply = errors.New("OOM command not allowed when the stored replies of numbered writes have filled the node's memory")

// open gives the link's user a new id.
func (tr *track) open() (done bool) {
	open := tr.copy.OpenID
	if tr.harmless() {
		open = tr.copy.OpenHarmlessID
	}
	id, g, v := open(tr.session.link.user, tr.host.Random(), &tr.request)
	if v.Outcome != partition.Go {
		return tr.turnAway(v)
	}
	start := len(tr.out.Buf)
	tr.out.Buf = strconv.AppendUint(tr.out.Buf, uint64(id), 10)
	tr.hold(&g, start, true)
	return true
}

// harmless reports whether the link's user can change nothing. An administrator can flush.
func (tr *track) harmless() bool { return tr.client.Rights&^(auth.Read|auth.Streams) == 0 }

// number makes a job the write that the track's header names.
func (tr *track) number(j *job) {
	h := &tr.header
	tr.numbered = partition.Numbered{User: tr.session.link.user, ID: record.RequestID(h.ID), Number: h.Number, Floor: h.Floor}
	tr.numbered.Harmless, tr.numbered.Empty = tr.harmless(), len(j.steps) == 0 && !j.exec && j.failure == ""
	if j.owed = h.Verb == once.Post; h.Verb == once.Peek {
		j.unlogged = &tr.unlogged
	}
	if j.numbered = &tr.numbered; j.failure != "" {
		j.fail(j.failure)
		j.slot = tr.firstSlot
	}
}

// takeTurn reports whether a numbered write is to run. If not, it has ended t and queued the answer.
func (x *executor) takeTurn(j *job, t *partition.Txn) (runs bool) {
	var g partition.Gate
	start := len(x.out.Buf)
	x.status = once.Done
	switch turn, reply := t.TakeTurn(j.numbered, &g); turn {
	case partition.Runs:
		if j.numbered.Empty {
			x.status = once.Skipped
		} else if j.unlogged != nil && !j.numbered.Harmless && t.Crowded() { // a read must not fail for want of room
			t.KeepTurn()
			x.status = once.Unlogged
		}
		return true
	case partition.OutOfTurn:
		x.refuseTag(once.OutOfTurn)
		return false
	case partition.Gone:
		x.status = once.Gone
	case partition.Repeated:
		if x.out.Buf = append(x.out.Buf, reply...); reply == "" {
			x.status = once.Skipped
		}
	}
	x.hold(&g, start, true)
	return false
}

// refuseTag makes a track's answer a refusal.
func (x *executor) refuseTag(why string) {
	x.worker.refusals.Add(1)
	x.status, x.out.Buf = once.Retry, append(x.out.Buf, why...)
}
