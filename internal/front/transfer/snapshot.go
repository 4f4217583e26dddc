package transfer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"syscall"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/keeper"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// transfer is a snapshot on its way to a backup or from one. A connection has one at a time:
//
//	BATON BACKUP p START v    takes a snapshot for a backup of format v, and returns the first block of its history.Base
//	BATON BACKUP p START v WHOLE  is for a standby, which needs the ids and mail too
//	BATON BACKUP p START v LAST   takes none, and so needs no room: it sends the last, however old
//	BATON BACKUP p NEXT       returns its next block, or null
//	BATON BACKUP p NEXT MANY  returns a list of the next few, the last of which may be null.
//	BATON LOAD p START base   returns 1, or 0 if the partition has its snapshot already
//	BATON LOAD p PART bytes   takes the start of a block that is too large for one request
//	BATON LOAD p NEXT bytes   takes a block, or the rest of one
//	BATON LOAD p END          installs the snapshot
//
// A client that has other work between two steps sends PING meanwhile, or it is taken for stalled.
type transfer struct {
	copy   *partition.Copy
	epoch  record.Epoch // of a backup
	out    *history.Snapshot
	unsent [][]byte           // of its base
	base   *history.Collector // of a load
	in     *keeper.Installer
	parts  []byte

	repliedAt host.Instant
	finished  bool // by the step that is running
}

func (t transfer) end() {
	if t.out != nil {
		t.out.Close()
	}
	if t.in != nil {
		t.in.Discard()
	}
}

// sendNext writes the next block, or a list of enough that the round trip costs little beside them.
func (t *transfer) sendNext(out *resp.Writer, many bool) error {
	const enoughBytes, framingBytes = 1 << 20, 512
	var blocks [][]byte // in which nil stands for the end
	size := 0
	for more := true; more; {
		block, err := t.next()
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		size += len(block) + framingBytes
		if more = many && err == nil && size < enoughBytes; more {
			block = slices.Clone(block)
		}
		blocks, t.finished = append(blocks, block), err != nil
	}
	if out.Buf = slices.Grow(out.Buf, min(size, 2*enoughBytes)); many {
		out.Array(len(blocks))
	}
	for _, block := range blocks {
		if block == nil {
			out.Null()
		} else {
			out.Bulk(block)
		}
	}
	return nil
}

func (t *transfer) next() (block []byte, _ error) {
	if len(t.unsent) == 0 {
		return t.out.Next()
	}
	block, t.unsent = t.unsent[0], t.unsent[1:]
	return block, nil
}

// transferStep runs one of those commands on another thread.
func (s *Transfers) transferStep(args [][]byte, do func(c *partition.Copy, verb []byte, data []byte, out *resp.Writer) (partition.Verdict, error)) bool {
	w := &exec.Words{Rest: args[2:]}
	p, verb := w.Number(), w.Next()
	data := bytes.Join(w.Rest, nil)
	w.Rest = nil
	c, slot, done := s.conn.Target(p, w)
	if c == nil {
		return done
	}
	confirm := func() {}
	if command.Is(verb, "start") {
		s.Close()
		if command.Is(args[1], "backup") {
			// The gate shows that this copy holds every write that was acknowledged before now.
			d, g, v := c.Describe(&s.x.Request)
			if v.Outcome != partition.Go {
				return s.conn.TurnAway(v, c.ID(), slot)
			}
			g.Stamp(s.x.Host.Now())
			s.transfer.epoch, confirm = d.Epoch, func() { s.x.Hold(&g, s.x.ReplyStart, false).Since = s.x.Host.Now() }
		}
		s.transfer.copy = c
	}
	s.x.Offload(s.x.Host.Go, func(out *resp.Writer) func() {
		v, err := partition.Verdict{}, errNoTransfer
		if s.transfer.copy == c {
			v, err = do(c, verb, data, out)
		}
		switch {
		case v.Outcome != partition.Go:
			s.conn.Refuse(out, s.x.Env.RefusalFor(v), slot)
		case errors.Is(err, partition.ErrEpochChanged), errors.Is(err, partition.ErrBusy), errors.Is(err, partition.ErrSpoiled), errors.Is(err, history.ErrClosed),
			errors.Is(err, syscall.ENOSPC): // a trim may make room, or the node lose its roles
			out.Error("TRYAGAIN " + err.Error())
		case err != nil:
			out.Error("ERR " + err.Error())
		default:
			return func() {
				confirm()
				if s.transfer.repliedAt = s.x.Host.Now(); s.transfer.finished {
					s.Close()
				}
			}
		}
		return func() { s.Close() }
	})
	return true
}

var errNoTransfer = errors.New("no such transfer has been started")

func (s *Transfers) backupSnapshot(args [][]byte) bool {
	m, whole := s.x.Env.Map(), len(args) == 6 && command.Is(args[5], "whole")
	last := len(args) == 6 && command.Is(args[5], "last")
	if whole || last {
		args = args[:5]
	}
	return s.transferStep(args, func(c *partition.Copy, verb, version []byte, out *resp.Writer) (v partition.Verdict, err error) {
		t := &s.transfer
		if command.Is(verb, "next") && t.out != nil {
			return v, t.sendNext(out, len(version) > 0)
		}
		if !command.Is(verb, "start") {
			return v, errNoTransfer
		}
		if known, _ := strconv.Atoi(string(version)); m != nil && known < int(m.Level()) {
			return v, fmt.Errorf("this baton program is too old for a backup of format level %d: use the nodes' release", m.Level())
		}
		if !last {
			err = s.x.Env.Keeper().Snapshot(c)
		}
		if err == nil {
			t.out, err = c.OpenSnapshot(s.x.Host.Disk(), t.epoch)
		}
		if err == nil {
			blocks := t.out.BackupBlocks()
			if whole {
				blocks = slices.Collect(t.out.Blocks())
			}
			out.Bulk(blocks[0])
			t.unsent = blocks[1:]
		}
		return v, err
	})
}

func (s *Transfers) batonLoad(args [][]byte) bool {
	if len(args) > 3 && (command.Is(args[3], "append") || command.Is(args[3], "held")) {
		return s.loadMirror(args)
	}
	return s.transferStep(args, func(c *partition.Copy, verb, data []byte, out *resp.Writer) (v partition.Verdict, err error) {
		switch t, m := &s.transfer, s.x.Env.Map(); {
		case m.Reign.Mirrors() && (command.Is(verb, "start") || command.Is(verb, "next") && t.base != nil):
			t.base = cmp.Or(t.base, new(history.Collector))
			if err = t.base.Add(data); err == nil && t.base.Complete() {
				v, err = s.installMirror(c, m.Reign.Term)
			}
		case m.RestoredEpoch == 0 && !m.Reign.Mirrors():
			return v, errors.New("this cluster was not created by a restore")
		case command.Is(verb, "start"):
			collector := new(history.Collector)
			if base := &collector.Base; collector.Add(data) != nil || base.Index == 0 || base.Branches.At(base.Index).Epoch() > m.RestoredEpoch {
				return v, errors.New("the snapshot is not from this cluster's backup")
			}
			empty, v := c.AwaitsRestore()
			if empty = empty && !m.Formed; empty {
				t.base = collector
				s.installOnceComplete(c)
			}
			if t.finished = !empty; v.Outcome == partition.Go {
				out.Flag(empty)
			}
			return v, nil
		case command.Is(verb, "next") && t.base != nil:
			if err = t.base.Add(data); err == nil {
				s.installOnceComplete(c)
			}
		case command.Is(verb, "part") && t.in != nil && len(t.parts) <= record.MaxBytes:
			t.parts = append(t.parts, data...)
		case command.Is(verb, "next") && t.in != nil:
			if t.parts != nil {
				data, t.parts = append(t.parts, data...), nil
			}
			err = t.in.Add(data)
		case command.Is(verb, "end") && t.in != nil:
			err = t.in.Commit()
			t.in.Discard()
			t.in, t.finished = nil, true
		default:
			err = errNoTransfer
		}
		if err == nil && v.Outcome == partition.Go {
			out.OK()
		}
		return v, err
	})
}

// installOnceComplete starts to build the copy, if all of a load's base has come.
func (s *Transfers) installOnceComplete(c *partition.Copy) {
	if t := &s.transfer; t.base.Complete() {
		base := t.base.Base
		base.Consumers = slices.DeleteFunc(base.Consumers, history.IsArchive) // those are of the old cluster
		t.in, t.base = s.x.Env.Keeper().Install(c.NewRestore(base)), nil
	}
}
