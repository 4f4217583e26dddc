package transfer

import (
	"bytes"
	"errors"
	"slices"

	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// These are the steps by which a shipper feeds a standby, in one of its terms (replica/partition/standby.go):
//
//	BATON LOAD p APPEND term branch index records…   continues the log after that record
//	BATON LOAD p APPEND TAIL bytes                   takes the end of the next APPEND, if a record is too large for one request
//	BATON LOAD p HELD term branch index              returns a history.Standing as CBOR, once every member has that record
//
// The records may be cut anywhere into several arguments. A loading standby takes snapshots as a restore does.

func (s *Transfers) loadMirror(args [][]byte) (done bool) {
	w := &exec.Words{Rest: args[2:]}
	p, appends := w.Number(), command.Is(w.Next(), "append")
	if appends && len(w.Rest) == 2 && command.Is(w.Rest[0], "tail") {
		s.keepTail(w.Rest[1])
		return true
	}
	term, branch, index := w.Number(), w.Branch(), record.Index(w.Number())
	var run record.Run
	if appends && len(w.Rest) == 1 && s.transfer.parts == nil {
		run, w.Rest = w.Rest[0], nil
	} else if appends {
		run, w.Rest = bytes.Join(slices.Concat(w.Rest, [][]byte{s.transfer.parts}), nil), nil
	}
	defer func() {
		if done { // else it is run again
			s.transfer.parts = nil
		}
	}()
	if _, err := run.Check(); err != nil {
		w.Fail("ERR " + err.Error())
	}
	c, slot, done := s.conn.Target(p, w)
	if c == nil {
		return done
	}
	m := partition.Mirror{Copy: c, Term: term}
	var at history.Standing
	var v partition.Verdict
	var err error
	if appends {
		v, err = m.Append(branch, index, run, &s.x.Request)
	} else {
		at, v, err = m.Held(branch, index, &s.x.Request)
	}
	switch {
	case v.Outcome != partition.Go:
		return s.conn.TurnAway(v, c.ID(), slot)
	case err != nil:
		s.x.Out.Error("ERR " + err.Error())
	case appends:
		s.x.Out.OK()
	default:
		s.x.Out.Bulk(peer.Encode(&at))
	}
	return true
}

// keepTail takes a record's end, and not its start, so that an APPEND which has missed it is found to be cut short.
func (s *Transfers) keepTail(part []byte) {
	if t := &s.transfer; len(t.parts)+len(part) <= record.MaxBytes {
		t.parts = append(t.parts, part...)
		s.x.Out.OK()
	} else {
		s.x.Out.Error("ERR no record is that large")
	}
}

// installMirror starts to build a loading standby's copy. Unlike a restore's, that keeps all of the base.
func (s *Transfers) installMirror(c *partition.Copy, term uint64) (partition.Verdict, error) {
	t := &s.transfer
	if t.base.Base.Index == 0 {
		return partition.Verdict{}, errors.New("the snapshot is of an empty log")
	}
	swap, v, err := partition.Mirror{Copy: c, Term: term}.NewLoad(t.base.Base, s.x.Host.Now())
	if swap != nil {
		t.in, t.base = s.x.Env.Keeper().Install(swap), nil
	}
	return v, err
}
