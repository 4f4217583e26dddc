package serve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/cli/handover"
	"example.com/baton/internal/front/gateway"
)

// A handover ends the process that systemd or a container's runtime watches. So with --supervise that process only
// starts gateways, and passes signals on to them. Each has a socket to it, as descriptor 3. The gateway shuts that when
// it retires, and stops when it is shut from the other end. Its standard input is a pipe, to which it writes
// once it listens for hangups. Until then one would kill it, so the supervisor holds them back.

const supervisedFlag, supervisorSocket = "supervised", 3

// The supervisor gives up once so many gateways in a row have crashed within shortLife. The input of one that has crashed
// may be what crashes the next.
const mostShortLives, shortLife = 3, time.Second

// longestDeaf is how long hangups are held back from a gateway of an earlier release, which does not say that it listens.
const longestDeaf = 10 * time.Second

func tellSupervisorToSendHangups() {
	_, _ = os.Stdin.Write([]byte{0}) // an earlier release's supervisor gives no pipe
}

func unixConn(f *os.File) (*net.UnixConn, error) {
	defer f.Close()
	conn, err := net.FileConn(f)
	own, isUnix := conn.(*net.UnixConn)
	if !isUnix {
		return nil, cmp.Or(err, errors.New("its socket is of the wrong kind"))
	}
	return own, nil
}

func (p *gatewayProcess) joinSupervisor(config *gateway.Config) (err error) {
	if !p.supervised {
		return nil
	}
	p.supervisor, err = unixConn(os.NewFile(supervisorSocket, "supervisor"))
	if err != nil || runtime.GOOS != "linux" && !p.HideCrashes {
		return err
	}
	p.keeper, err = handover.NewKeeper(p.supervisor, config.MaxConnections, &p.held)
	config.Keeper, config.KeepsAll = p.keeper, p.HideCrashes
	return err
}

// whileSupervised returns a context that also ends with the supervisor, if there is one.
func (p *gatewayProcess) whileSupervised(ctx context.Context) context.Context {
	if p.supervisor == nil {
		return ctx
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, p.supervisor)
		cancel(errors.New("the supervisor is stopping"))
	}()
	return ctx
}

func (p *gatewayProcess) leaveSupervisor() {
	if p.keeper.DropPorts(); p.supervisor != nil {
		_ = p.supervisor.CloseWrite()
	}
}

func (p *gatewayProcess) salvage() {
	if p.keeper == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), p.Timeout/2)
	defer cancel()
	switch kept, waiting, closed, err := p.keeper.Salvage(ctx, p.gateway, handover.Nodes{Addrs: p.Nodes, TLS: p.trusted.Load()}); {
	case err != nil:
		p.log.Error("cannot keep the connections of the gateway that crashed", "error", err)
	case kept+waiting+closed > 0:
		p.log.Warn(GatewaySalvaged, "kept", kept, "closed", closed, "waiting", waiting)
	}
}

// GatewaySalvaged is what a gateway logs once it has the connections of one that crashed.
const GatewaySalvaged = "took the connections of a gateway that crashed"

// ward is a gateway, as its supervisor sees it.
type ward struct {
	cmd     *exec.Cmd
	began   time.Time
	socket  *net.UnixConn
	store   *handover.Store // once it has quit
	exited  chan struct{}
	hangups chan struct{} // has one that is yet to be passed on
}

// startWard runs the program by the name that this one was run by, so it finds one that has been installed since.
// The ward is sent to quit when it retires or dies. Left is the store of one that has crashed, or nil.
func startWard(quit chan<- *ward, left *handover.Store) (*ward, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	unix.CloseOnExec(pair[0])
	unix.CloseOnExec(pair[1])
	w := &ward{cmd: exec.Command(os.Args[0], append(os.Args[1:], "--"+supervisedFlag)...), exited: make(chan struct{}), hangups: make(chan struct{}, 1)}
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
	go func() {
		w.store = handover.Collect(w.socket, left)
		quit <- w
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

// supervise returns once ctx has ended, or no gateway is left that has not retired. It stops them all first.
func supervise(ctx context.Context, hangups chan os.Signal, log *slog.Logger) error {
	replacements, quit, wards := make(chan os.Signal, 1), make(chan *ward), map[*ward]bool{}
	signal.Notify(replacements, syscall.SIGUSR2)
	defer func() {
		for w := range wards {
			_ = w.socket.CloseWrite()
		}
		for w := range wards {
			<-w.exited
		}
	}()
	first, err := startWard(quit, nil)
	if err != nil {
		return err
	}
	wards[first] = true
	orphaned := false // a gateway has crashed beside its successor, which may fail for that
	shortLives := 0
	for serving := 1; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-hangups:
			for w := range wards {
				w.reload()
			}
		case <-replacements:
			forgetExited(wards)
			if next, err := startWard(quit, nil); err != nil {
				log.Error("cannot start a successor, so the gateway stays", "error", err)
			} else {
				wards[next], serving = true, serving+1
			}
		case w := <-quit:
			if serving > 1 {
				serving, orphaned = serving-1, orphaned || w.store.Has(handover.Plain)
				w.store.Close()
				continue
			}
			if shortLives++; time.Since(w.began) >= shortLife {
				shortLives = 0
			}
			_ = w.socket.CloseWrite()
			switch <-w.exited; {
			case ctx.Err() != nil:
				return nil
			case orphaned:
				orphaned = false
			case !w.store.Has(handover.Plain) || shortLives >= mostShortLives:
				return fmt.Errorf("the gateway has ended: %s", w.cmd.ProcessState)
			}
			log.Error("the gateway has crashed, so another is started", "outcome", w.cmd.ProcessState.String())
			next, err := startWard(quit, w.store)
			if err != nil {
				return err
			}
			forgetExited(wards)
			wards[next] = true
		}
	}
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
