// Package session serves client connections. Each belongs to one worker, and has three parts. The session reads
// requests and sends replies. Its executor runs one operation at a time, and parks it if it has to wait. The executor's
// queue holds each reply until its gate opens.
//
// A command passes through these files:
//
//	turn.go, session.go     the worker reads it
//	dispatch.go, route.go   it is checked, and its partition's copy is found
//	executor.go, job.go     it runs, or waits (operation.go), or moves to another thread (long.go)
//	replies.go, send.go     its reply is held until it is safe to give, and is then sent
//	refusals.go             or it is refused, in a way that keeps its pipeline in order
//
// A gateway's tagged requests are in link.go and track.go, consumers' streams in changes.go, reader.go and batch.go,
// and SCAN, KEYS and FLUSHALL in sweep.go.
package session

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/platform/stats"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/keeper"
	"example.com/baton/internal/storage/record"
)

// Node is what sessions need of the rest of their node. Any thread may call it.
type Node interface {
	// Map and Keeper are nil until the node has a current map of a cluster that is laid out.
	Map() *partmap.Map
	Keeper() *keeper.Keeper
	Self() partmap.NodeID
	// Controller is 0 if the node knows of none.
	Controller() partmap.NodeID
	// Guide is nil unless the node is cut off, so that its map may be old. Clients are then sent there.
	Guide() *partmap.Node
	// ClockMs is the clock of deadlines at an instant, or 0 if that is not set yet.
	ClockMs(host.Instant) int64
	// ClockUs is ClockMs in microseconds.
	ClockUs(host.Instant) int64
	Info() command.Info
	// Totals are the cluster's.
	Totals() *admin.Totals
	// DialPeer blocks until it has a connection that the other node has given to Server.Adopt.
	DialPeer(*partmap.Node) (host.Conn, error)
	// Admin may block.
	Admin(admin.Request) (any, error)
}

// Config is a server's settings.
type Config struct {
	Host           host.Host
	Log            *slog.Logger
	Addr           string
	TLS            bool
	Workers        []*loop.Loop
	Users          func() auth.Users // nil means none
	MaxConnections int
	// Descriptors is for connections and the snapshots that they read, together. 0 means any number.
	Descriptors    int
	IdleTimeout    time.Duration
	AllowanceBytes int64 // for requests, replies, scripts and batches; 0 means the most
}

// Server is a node's client port. It is safe for concurrent use.
type Server struct {
	Node
	command.Caches
	// Scheduler is the whole node's. It is steered by how long this server's writes take.
	Scheduler       *scheduler.Scheduler
	cfg             Config
	workers         []*worker
	allowance       *allowance.Allowance
	encodings       encodings
	snapshotFiles   snapshotFiles
	batchLines      [scheduler.Classes]batchLine
	members         members
	hub             hub
	courierSeat     courierSeat
	guard           auth.Guard
	idleTimeout     atomic.Int64 // a Duration
	accepted        atomic.Uint64
	ousting         atomic.Int32 // strangers that are being closed to make room, and still hold descriptors
	blocked         atomic.Int64 // pops that are waiting, those of links included
	shut            atomic.Bool
	leaving         atomic.Bool
	tenures         atomic.Pointer[tenures]
	currency        currency
	forwarders      turnstile
	refusedRequests refusedRequests
	observations
	firstUses firstUses

	mu             rank.Mutex[rank.Connections]
	sessions       map[uint64]*session
	peers          map[uint64]func() error // the sessions of other nodes and of the courier, which do not count as clients
	dismissed      bool
	strangers      strangers
	maxConnections int
}

type worker struct {
	*loop.Loop
	host          host.Host
	line          []*session // with input to read
	turn          *loop.Task
	turnover      turnover
	audience      audience
	txn           partition.Txn
	steps         [1]step // of the job in txn; see executeOne
	lookahead     lookahead
	tally         command.Tally
	sampler       sampler
	reads, writes stats.Histogram
	refusals      atomic.Uint64
	unknowns      atomic.Uint64
}

// NewServer returns a server with no connections.
func NewServer(n Node, cfg Config) *Server {
	s := &Server{Node: n, cfg: cfg, sessions: map[uint64]*session{}, peers: map[uint64]func() error{}, encodings: encodings{of: map[record.PartitionID]*encoding{}}}
	s.allowance = allowance.New(cmp.Or(cfg.AllowanceBytes, allowance.MaxBytes))
	s.hub.srv = s
	s.Reconfigure(cfg.MaxConnections, cfg.IdleTimeout)
	s.Topology().TLS, s.gateways = cfg.TLS, map[uint64]gatewayReport{}
	for _, l := range cfg.Workers {
		w := &worker{Loop: l, host: cfg.Host, tally: command.NewTally()}
		w.turn, w.turnover.task = l.NewTask(w.takeTurn), l.NewTask(w.turnover.run)
		w.audience = audience{task: l.NewTask(func() { s.announce(w) }), actives: map[uint64]*session{}, failovers: map[uint64]*session{}}
		s.workers = append(s.workers, w)
	}
	s.Scheduler = scheduler.New(cfg.Host, len(cfg.Workers), s.writeTimes)
	return s
}

func (srv *Server) writeTimes() (writes stats.Counts) {
	for _, w := range srv.workers {
		writes = writes.Add(&w.writes)
	}
	return writes
}

// Serve takes connections until the listener is closed.
func (srv *Server) Serve(l host.Listener) {
	for {
		for srv.ousting.Load() >= maxOusting {
			srv.cfg.Host.Sleep(time.Millisecond)
		}
		c, err := l.Accept()
		if err != nil {
			return
		}
		srv.welcome(c, srv.users().Authenticate("default", ""), nil)
	}
}

// Adopt serves a connection from another node of the cluster, which has every right for as long as
// check gives no error.
func (srv *Server) Adopt(c host.Conn, check func() error) { srv.welcome(c, auth.All, check) }

func (srv *Server) welcome(c host.Conn, rights auth.Rights, peerCheck func() error) {
	id := srv.accepted.Add(1)
	s := newSession(srv, srv.workers[id%uint64(len(srv.workers))], id, c, rights)
	room, dismissed := srv.seat(s, peerCheck)
	if room {
		s.worker.Do(func() { s.worker.turnover.add(func() { s.attach(c) }) })
		return
	}
	if !dismissed {
		c.SetTimeout(10 * time.Millisecond)
		_, _ = c.Write([]byte("-ERR max number of clients reached\r\n"))
	}
	_ = c.Close()
}

// MapChanged must be told each current map, by one thread, before Node.Map first gives one.
func (srv *Server) MapChanged(m *partmap.Map) {
	if old := srv.tenures.Load(); old == nil || old.Map != m {
		srv.tenures.Store(old.advance(m, srv.Self(), srv.cfg.Host.Now()))
		for _, w := range srv.workers {
			w.audience.task.Post()
		}
	}
}

func (srv *Server) forget(s *session) {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	srv.unlist(s)
}

// Authenticate returns what a user may do, unless the client at from has guessed too often.
func (srv *Server) Authenticate(from, user, password string) (grant auth.Grant, slowed bool) {
	return srv.guard.Check(srv.users(), from, user, password, srv.cfg.Host.Now().Sub(0))
}

// Clients lists the connections.
func (srv *Server) Clients() (clients []*command.Client) {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(srv.sessions)) {
		clients = append(clients, srv.sessions[id].client)
	}
	return clients
}

// SetShut says whether to end every stream and refuse every partition's commands, whatever the copies say. It is for a
// node whose control loop hangs, so that its copies get no ticks and no new maps.
func (srv *Server) SetShut(shut bool) {
	if srv.shut.Swap(shut) || !shut {
		return
	}
	srv.mu.Lock()
	sessions := maps.Clone(srv.sessions)
	srv.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(sessions)) {
		sessions[id].task.Post()
	}
}

// NowMs is the clock of deadlines.
func (srv *Server) NowMs() int64 { return srv.NowUs() / 1000 }

// NowUs is NowMs in microseconds.
func (srv *Server) NowUs() int64 {
	if us := srv.ClockUs(srv.cfg.Host.Now()); us != 0 {
		return us
	}
	return srv.cfg.Host.Wall().UnixMicro()
}

// Random returns random bits.
func (srv *Server) Random() uint64 { return srv.cfg.Host.Random() }

// Stats is what a server has counted.
type Stats struct {
	Connections        int
	Blocked            int
	Accepted           uint64
	Reads, Writes      stats.Counts
	Refusals, Unknowns uint64
	BufferBytes        int64
	StreamBytes        int64
	MemoryWaits        uint64
}

// Stats returns the current counts.
func (srv *Server) Stats() Stats {
	s := Stats{Accepted: srv.accepted.Load(), MemoryWaits: srv.allowance.Waits()}
	s.BufferBytes, s.StreamBytes = srv.allowance.Used(allowance.Requests)+srv.allowance.Used(allowance.Replies), srv.allowance.Used(allowance.Batches)+srv.allowance.Used(allowance.Recalled)
	for _, w := range srv.workers {
		s.Reads, s.Writes = s.Reads.Add(&w.reads), s.Writes.Add(&w.writes)
		s.Refusals, s.Unknowns = s.Refusals+w.refusals.Load(), s.Unknowns+w.unknowns.Load()
	}
	srv.mu.Lock()
	defer srv.mu.Unlock()
	s.Connections, s.Blocked = len(srv.sessions), int(srv.blocked.Load())
	return s
}
