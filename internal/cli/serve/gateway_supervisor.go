package serve

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/cli/handover"
)

// A handover ends the process that systemd or a container's runtime watches. So with --supervise that process only
// starts gateways, and passes signals on to them. Each has a socket to it, as descriptor 3. Over that the gateway says
// when it retires, and is told to stop. One that has no keeper does both by shutting it. Its standard input is a pipe, to
// which it writes once it listens for hangups. Until then one would kill it, so the supervisor holds them back.

const supervisedFlag, supervisorSocket = "supervised", 3

// The supervisor gives up once so many gateways in a row have crashed within shortLife. The input of one that has crashed
// may be what crashes the next.
const mostShortLives, shortLife = 3, time.Second

// longestDeaf is how long hangups are held back from a gateway of an earlier release, which does not say that it listens.
// What others have left waits as long for it to say that it claims.
const longestDeaf = 10 * time.Second

// ward is a gateway, as its supervisor sees it.
type ward struct {
	cmd     *exec.Cmd
	began   time.Time
	socket  *net.UnixConn
	store   *handover.Store
	exited  chan struct{}
	heard   chan struct{} // closed once its store has had its last message
	hangups chan struct{} // has one that is yet to be passed on
}

// quitting says that a ward has retired, or that its store has heard the last of it.
type quitting struct {
	*ward
	ended bool
}

// startWard runs the program by the name that this one was run by, so it finds one that has been installed since.
// It is given the store of the gateway that it replaces, or nil.
func startWard(quit chan<- quitting, stores *handover.Stores, replaced *handover.Store) (*ward, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	unix.CloseOnExec(pair[0])
	unix.CloseOnExec(pair[1])
	w := &ward{cmd: exec.Command(os.Args[0], append(os.Args[1:], "--"+supervisedFlag)...), exited: make(chan struct{}), heard: make(chan struct{}), hangups: make(chan struct{}, 1)}
	theirs := os.NewFile(uintptr(pair[1]), "supervisor")
	defer theirs.Close()
	if w.socket, err = unixConn(os.NewFile(uintptr(pair[0]), "gateway")); err != nil {
		return nil, err
	}
	w.began, w.cmd.ExtraFiles, w.cmd.Stdout, w.cmd.Stderr = time.Now(), []*os.File{theirs}, os.Stdout, os.Stderr
	listening, tell, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, w.socket.Close())
	}
	defer tell.Close()
	w.cmd.Stdin = tell
	if err := w.cmd.Start(); err != nil {
		return nil, errors.Join(err, w.socket.Close(), listening.Close())
	}
	go w.passHangups(listening)
	w.store = stores.Open(w.socket, replaced)
	go func() {
		w.store.Collect(func() { go func() { quit <- quitting{w, false} }() })
		close(w.heard)
		if w.store.Claims() { // its trails must be still before they are offered
			_ = w.socket.CloseWrite()
			<-w.exited
		}
		quit <- quitting{w, true}
	}()
	go func() {
		_ = w.cmd.Wait() // its ProcessState has the outcome
		close(w.exited)
	}()
	return w, nil
}

func (w *ward) reload() {
	select {
	case w.hangups <- struct{}{}:
	default:
	}
}

func (w *ward) passHangups(listening *os.File) {
	_ = listening.SetReadDeadline(w.began.Add(longestDeaf))
	_, _ = listening.Read(make([]byte, 1))
	_ = listening.Close()
	for {
		select {
		case <-w.hangups:
			_ = w.cmd.Process.Signal(syscall.SIGHUP) // it may have exited
		case <-w.exited:
			return
		}
	}
}

// supervisor is the process that --supervise runs.
type supervisor struct {
	log    *slog.Logger
	stores *handover.Stores
	quit   chan quitting
	// wards may still run, and of those, serving have not retired.
	wards, serving map[*ward]bool
	shortLives     int
	hungUpAt       time.Time
}

// supervise returns once ctx has ended, or no gateway is left that has not retired. It stops them all first.
func supervise(ctx context.Context, hangups chan os.Signal, log *slog.Logger) error {
	replacements, ticks := make(chan os.Signal, 1), time.Tick(time.Second)
	signal.Notify(replacements, syscall.SIGUSR2)
	s := &supervisor{log: log, stores: handover.NewStores(), quit: make(chan quitting), wards: map[*ward]bool{}, serving: map[*ward]bool{}}
	defer s.stop(ctx)
	err := s.start(nil)
	for err == nil && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-hangups:
			s.hungUpAt = time.Now()
			for w := range s.wards {
				w.reload()
			}
		case <-replacements:
			if err := s.start(nil); err != nil {
				log.Error("cannot start a successor, so the gateway stays", "error", err)
			}
		case <-ticks:
			if s.anyServing(func(w *ward) bool { return !w.store.Claims() && time.Since(w.began) > longestDeaf }) {
				s.stores.DropLeftOver()
			}
		case q := <-s.quit:
			err = s.noteQuit(ctx, q)
		}
	}
	return err
}

func (s *supervisor) start(replaced *handover.Store) error {
	w, err := startWard(s.quit, s.stores, replaced)
	if err != nil {
		return err
	}
	forgetExited(s.wards)
	s.wards[w], s.serving[w] = true, true
	if replaced != nil && s.hungUpAt.After(s.stores.AcceptedAt()) { // the last one has crashed before it reloaded
		w.reload()
	}
	return nil
}

// stop ends the wards. If one crashes in a stop that was asked for, another is started just to drain its connections.
func (s *supervisor) stop(ctx context.Context) {
	for tries := 1; ; tries++ {
		crashed := s.stopWards()
		if crashed == nil || ctx.Err() == nil || tries >= mostShortLives {
			return
		}
		s.log.Error("the gateway has crashed while stopping, so another is started to answer its clients")
		if err := s.start(crashed); err != nil {
			s.log.Error("cannot start it", "error", err)
			return
		}
		for w := range s.wards {
			w.awaitClaims()
		}
	}
}

// stopWards returns the store of one that has crashed and left connections, or nil.
func (s *supervisor) stopWards() (crashed *handover.Store) {
	for w := range s.wards {
		w.store.Stop()
	}
	for w := range s.wards {
		<-w.exited
		<-w.heard
		w.store.DropPorts()
		w.store.Leave(false)
		if !w.cmd.ProcessState.Success() && w.store.HasConnections() {
			crashed = w.store
		}
	}
	return crashed
}

// awaitClaims returns once the gateway has what others have left, or will never take it.
func (w *ward) awaitClaims() {
	for !w.store.Claims() && time.Since(w.began) < longestDeaf {
		select {
		case <-w.exited:
			return
		case <-time.After(time.Millisecond):
		}
	}
}

func (s *supervisor) anyServing(is func(*ward) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.serving)), is)
}

// noteQuit starts another gateway if the ports would else be nobody's.
func (s *supervisor) noteQuit(ctx context.Context, q quitting) error {
	served := s.serving[q.ward]
	delete(s.serving, q.ward)
	succeeded := s.anyServing(func(w *ward) bool { return w.store.HasPorts() })
	if q.ended && q.store.Claims() {
		q.store.Leave(succeeded && q.cmd.ProcessState.Success())
	} else if q.ended {
		defer q.store.Leave(succeeded) // once a gateway that replaces it has its store
	}
	if served && (!q.ended || time.Since(q.began) >= shortLife) { // it has retired, or lived long
		s.shortLives = 0
	}
	switch hadPorts := q.store.HasPorts(); {
	case !served || succeeded || !hadPorts && len(s.serving) > 0:
		q.store.DropPorts()
		return nil
	case !hadPorts:
		return s.awaitEnd(ctx, q.ward)
	case !q.ended:
		s.log.Error("the successor has crashed, so another is started")
		return s.replace(q.ward)
	}
	if time.Since(q.began) < shortLife {
		s.shortLives++
	}
	if end := s.awaitEnd(ctx, q.ward); end == nil || s.shortLives >= mostShortLives {
		return end
	}
	s.log.Error("the gateway has crashed, so another is started", "outcome", q.cmd.ProcessState.String())
	return s.replace(q.ward)
}

// awaitEnd stops the last ward that served, and says how it has ended. It returns nil if the supervisor is stopping.
func (s *supervisor) awaitEnd(ctx context.Context, w *ward) error {
	w.store.Stop()
	if <-w.exited; ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("the gateway has ended: %s", w.cmd.ProcessState)
}

// replace first kills any successor that is still starting, which would wait in vain for that ward's ports.
func (s *supervisor) replace(w *ward) error {
	for starting := range s.serving {
		_ = starting.cmd.Process.Kill() // it may have exited
		<-starting.exited
	}
	clear(s.serving)
	return s.start(w.store)
}

func forgetExited(wards map[*ward]bool) {
	for w := range wards {
		select {
		case <-w.exited:
			_ = w.socket.Close()
			delete(wards, w)
		default:
		}
	}
}
