// Package feed serves consumers' change streams. docs/streams.md has the protocol.
//
// A node has one Service, and each connection its Streams. A feed is one open stream and its position.
//
//	changes.go, consumers.go, members.go   the commands
//	reader.go, share.go                    which feed is read next, and when
//	batch.go, packed.go, ops.go            how records become a reply
//	backfill.go, batch_line.go             batches that another thread makes
package feed

import (
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Service is what all the streams of a node share. It is safe for concurrent use.
type Service struct {
	users         func() auth.Users
	encodings     encodings
	snapshotFiles snapshotFiles
	batchLines    [scheduler.Classes]batchLine
	places        int // in each of those lines
	members       members
}

// NewService returns the service of a node with so many workers.
func NewService(workers int, users func() auth.Users) *Service {
	return &Service{
		users:     users,
		encodings: encodings{of: map[record.PartitionID]*encoding{}},
		places:    batchesPerThread * scheduler.Places(workers),
	}
}

// LimitFiles sets how many snapshots consumers may have open together.
func (sv *Service) LimitFiles(most int) { sv.snapshotFiles.most.Store(int64(most)) }

// Conn is what streams need of their connection.
type Conn interface {
	exec.Targeter
	// HoldInTime holds the reply that begins at start, within the deadline that Target set.
	HoldInTime(g *partition.Gate, start int) *exec.HeldReply
	// MayKeep reports whether the connection may hold so much more memory, until its client says otherwise.
	MayKeep(bytes int) bool
	// Lend has another thread fill a buffer of so many bytes, and send it.
	Lend(bytes int, fill func(*scheduler.Job, *resp.Writer))

	// PipelineCame is when the first of the requests came that have been waiting ever since.
	PipelineCame() host.Instant
	// HasInput reports whether there is a request behind the present one, and InputEnded that no more will come.
	HasInput() bool
	InputEnded() bool
}

// Streams is the part of a connection that serves the CHANGES commands. It belongs to the connection's worker.
type Streams struct {
	service  *Service
	x        *exec.Executor
	conn     Conn
	reader   *reader // nil until the connection opens or reads a stream
	filters  filters
	isMember bool // of a named consumer, for as long as the connection lasts
}

// NewStreams returns those of a connection, whose commands x runs.
func (sv *Service) NewStreams(x *exec.Executor, conn Conn) Streams {
	return Streams{service: sv, x: x, conn: conn}
}

// Commands has the first step of each command, which reports whether the command is done with.
var Commands = map[string]func(s *Streams, args [][]byte) (done bool){
	"changes.info":       (*Streams).changesInfo,
	"changes.open":       (*Streams).changesOpen,
	"changes.read":       (*Streams).changesRead,
	"changes.close":      (*Streams).changesClose,
	"changes.log":        (*Streams).changesLog,
	"changes.bind":       (*Streams).changesBind,
	"changes.forgetlost": (*Streams).changesForgetLost,
	"changes.claim":      (*Streams).changesClaim,
	"changes.commit":     (*Streams).changesCommit,
	"changes.position":   (*Streams).changesPosition,
	"changes.forget":     (*Streams).changesForget,
	"changes.members":    (*Streams).changesMembers,
}

// Used reports whether the connection has ever opened or read a stream.
func (s *Streams) Used() bool { return s.reader != nil }

// AnyOpen reports whether it has a stream now.
func (s *Streams) AnyOpen() bool { return s.Used() && len(s.reader.feeds) > 0 }

// Claim is what the connection's replies count against, once it has Used streams.
func (s *Streams) Claim() *allowance.Claim { return &s.reader.claim }

// Class is the scheduler's class for the connection's batches, once it has Used streams.
func (s *Streams) Class() scheduler.Class { return s.reader.class() }

// DropStalled frees the snapshots of a consumer that has been silent for long since heardAt, and says when to look again.
func (s *Streams) DropStalled(now, heardAt host.Instant) host.Instant {
	return s.reader.dropStalled(now, heardAt)
}

// Close ends the streams, and the connection's part in a named consumer.
func (s *Streams) Close() {
	if s.isMember {
		s.service.members.hungUp(s.x.Client.ID)
	}
	s.reader.closeAll()
}
