// Package transfer serves the commands by which backups, archives and restores read and load a node's copies.
//
//	snapshot.go   a snapshot on its way out or in
//	sequel.go     the records after it
//	pause.go      marking one moment of all partitions
//	standby.go    a primary's records on their way into a standby
package transfer

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// Conn is what transfers need of their connection.
type Conn interface {
	exec.Targeter
	// Refuse words the refusal of a command that names a partition.
	Refuse(out *resp.Writer, r exec.Refusal, slot int)
	// CheckDatabase fails a command on a database that its user may not use.
	CheckDatabase(w *exec.Words, database int)
}

// Transfers is the part of a connection that serves those commands. It belongs to the connection's worker.
type Transfers struct {
	x        *exec.Executor
	conn     Conn
	transfer transfer
}

// New returns those of a connection, whose commands x runs.
func New(x *exec.Executor, conn Conn) Transfers { return Transfers{x: x, conn: conn} }

// Commands has the first step of each command, which reports whether the command is done with.
var Commands = map[string]func(s *Transfers, args [][]byte) (done bool){
	"baton|backup": (*Transfers).batonBackup,
	"baton|load":   (*Transfers).batonLoad,
	"baton|pause":  (*Transfers).batonPause,
	"baton|resume": (*Transfers).batonResume,
}

func (s *Transfers) batonBackup(args [][]byte) bool {
	switch {
	case len(args) <= 3:
	case command.Is(args[3], "since"):
		return s.backupSince(args)
	case command.Is(args[3], "mark"):
		return s.backupMark(args)
	case command.Is(args[3], "hold"), command.Is(args[3], "release"):
		return s.backupHold(args)
	case command.Is(args[3], "ties"):
		return s.backupTies(args)
	}
	return s.backupSnapshot(args)
}

// UnderWay reports whether a snapshot is on its way.
func (s *Transfers) UnderWay() bool { return s.transfer.copy != nil }

// DropStalled ends one whose client has long been silent, since heardAt and the last reply. It says when to look again.
func (s *Transfers) DropStalled(now, heardAt host.Instant) host.Instant {
	if !s.UnderWay() {
		return host.Never
	}
	if due := max(s.transfer.repliedAt, heardAt).Add(exec.StallTime); now < due {
		return due
	}
	s.Close()
	return host.Never
}

// Close ends the one that is under way, if any.
func (s *Transfers) Close() {
	if old := s.transfer; old.copy != nil {
		s.x.Host.Go(old.end)
	}
	s.transfer = transfer{}
}
