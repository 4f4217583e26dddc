package transfer

import (
	"fmt"
	"time"

	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
)

// These are the steps by which a backup marks one moment of all partitions (replica/partition/pause.go):
//
//	BATON PAUSE id ms         lets no write begin on this node's actives, for so long at most
//	BATON RESUME id           ends that, and has each note the time and where its log ends
//	BATON BACKUP p MARK id    returns that branch, index, sequence, time and lag once it is saved, or null if none was noted

func (s *Transfers) batonPause(args [][]byte) bool {
	w := &exec.Words{Rest: args[2:]}
	id, ms := w.Number(), w.Number()
	if most := uint64(history.LongestPause.Milliseconds()); ms > most {
		w.Fail(fmt.Sprintf("ERR a pause lasts %d ms at most", most))
	}
	until := s.x.Request.Now.Add(time.Duration(ms) * time.Millisecond)
	return s.tellCopies(w, id, func(c *partition.Copy) { c.Pause(id, until) })
}

func (s *Transfers) batonResume(args [][]byte) bool {
	w := &exec.Words{Rest: args[2:]}
	id := w.Number()
	return s.tellCopies(w, id, func(c *partition.Copy) { c.Resume(id, s.x.Request.NowMs) })
}

func (s *Transfers) tellCopies(w *exec.Words, id uint64, tell func(*partition.Copy)) bool {
	if id == 0 {
		w.Fail("ERR a pause's id is above 0")
	}
	if w.Why != "" {
		s.x.Out.Error(w.Why)
		return true
	}
	if k := s.x.Env.Keeper(); k != nil && s.x.Request.NowMs != 0 { // with no clock it serves no writes, and could mark no time
		for _, c := range k.Copies.All() {
			tell(c)
		}
	}
	s.x.Out.OK()
	return true
}

func (s *Transfers) backupMark(args [][]byte) bool {
	w := &exec.Words{Rest: args[2:]}
	p, _, id := w.Number(), w.Next(), w.Number()
	c, slot, done := s.conn.Target(p, w)
	if c == nil {
		return done
	}
	branch, at, g, v := c.ResumedAt(id, &s.x.Request)
	if v.Outcome != partition.Go {
		return s.conn.TurnAway(v, c.ID(), slot)
	}
	start := len(s.x.Out.Buf)
	if at.Index == 0 {
		s.x.Out.Null()
	} else {
		s.x.Out.Bulk(fmt.Appendf(nil, "%d %d %d %d %d", uint64(branch), at.Index, at.Seq, at.TimeMs, at.LagMs))
	}
	s.x.Hold(&g, start, false)
	return true
}
