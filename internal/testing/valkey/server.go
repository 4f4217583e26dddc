// Package valkey runs real Valkey servers, for tests to compare answers with and benchmarks to compare speed.
package valkey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/cli/local"
	"example.com/baton/internal/testing/testcluster"
)

const loopback = "127.0.0.1"

// Options describe a server, which takes no snapshots.
type Options struct {
	Program string // valkey-server if empty
	Dir     string
	CPUs    string // a list for taskset, or empty for any
	Flags   []string
}

// Server is one Valkey, through all its restarts.
type Server struct {
	Addr string

	options       Options
	port, busPort string
	releasePorts  func()
	process       *local.Process
}

// New starts an empty server that lasts as long as the test.
func New(t testing.TB, flags ...string) *Server {
	t.Helper()
	s, err := Start(t.Context(), Options{Dir: t.TempDir(), Flags: flags})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

// Start returns once the server listens.
func Start(ctx context.Context, options Options) (*Server, error) {
	port, release, err := testcluster.ReservePorts(0, 1)
	if err != nil {
		return nil, err
	}
	s := &Server{options: options, port: strconv.Itoa(port), busPort: strconv.Itoa(port + 1), releasePorts: release}
	s.Addr = net.JoinHostPort(loopback, s.port)
	if err := s.Restart(ctx); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Restart kills the server if it runs, and starts another on its files. It waits for the
// server's own log to say that it listens, lest a stranger on its port be used.
func (s *Server) Restart(ctx context.Context) (err error) {
	s.Kill()
	o := &s.options
	if err := os.RemoveAll(local.LogPath(o.Dir)); err != nil {
		return err
	}
	args := slices.Concat([]string{
		cmp.Or(o.Program, "valkey-server"), "--bind", loopback, "--port", s.port, "--cluster-port", s.busPort, "--dir", o.Dir, "--save", "",
	}, o.Flags)
	if o.CPUs != "" {
		args = append([]string{"taskset", "--cpu-list", o.CPUs}, args...)
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.SysProcAttr = testcluster.EndWithParent()
	if s.process, err = local.Start(cmd, o.Dir); err != nil {
		return err
	}
	for ; s.process.Running() && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if strings.Contains(string(local.LogTail(o.Dir, 200)), "Ready to accept connections") {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("no Valkey at %s:\n%s", s.Addr, local.LogTail(o.Dir, 5)), ctx.Err())
}

// Pid returns the id of the server's process.
func (s *Server) Pid() int { return s.process.Pid() }

// Freeze sends SIGSTOP.
func (s *Server) Freeze() {
	s.process.Signal(syscall.SIGSTOP)
	testcluster.AwaitStopped(s.process.Pid())
}

// Thaw undoes Freeze.
func (s *Server) Thaw() { s.process.Signal(syscall.SIGCONT) }

// Kill sends SIGKILL, and returns once the process is gone.
func (s *Server) Kill() {
	if s.process != nil {
		s.process.Signal(syscall.SIGKILL)
		<-s.process.Exited()
	}
}

// Close kills the server for good.
func (s *Server) Close() {
	s.Kill()
	s.releasePorts()
}
