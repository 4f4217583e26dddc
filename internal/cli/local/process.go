// Package local runs a cluster on this machine, with one process for each node.
package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/serve"
)

// stopGrace is what the manual allows a gateway, whose drain can take 14 s. A node hands over its roles sooner.
const stopGrace = 30 * time.Second

// Process is one run of `baton serve` or `baton gateway`.
type Process struct {
	cmd      *exec.Cmd
	dir      string
	logStart int64 // where its part of the log begins
	exited   chan struct{}
}

// LogPath returns the file that holds the output of the node in dir.
func LogPath(dir string) string { return filepath.Join(dir, "log") }

// Start runs cmd, which serves dir, and appends its output to the node's log.
func Start(cmd *exec.Cmd, dir string) (*Process, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(LogPath(dir), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	p := &Process{cmd: cmd, dir: dir, exited: make(chan struct{})}
	if p.logStart, err = log.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	started := make(chan error)
	go func() {
		// A parent-death signal, if cmd asks for one, comes when the starting thread ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread() // or the thread would end with this process, and so would others that it started earlier
		defer close(p.exited)
		err := cmd.Start()
		if started <- err; err == nil {
			_ = cmd.Wait() // cmd.ProcessState has the outcome
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// Pid returns the process id.
func (p *Process) Pid() int { return p.cmd.Process.Pid }

// Exited is closed once the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Running reports whether the process has yet to end.
func (p *Process) Running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Signal does nothing to a process that has ended, even if its id has been reused.
func (p *Process) Signal(sig syscall.Signal) { _ = p.cmd.Process.Signal(sig) }

// Wait waits for the process to end, and explains any end but a clean one.
func (p *Process) Wait() error {
	<-p.exited
	switch state := p.cmd.ProcessState; {
	case state.Success():
		return nil
	case state.ExitCode() == 1: // the command's own failure, whose reason it prints last
		return errors.New(string(bytes.TrimPrefix(LogTail(p.dir, 1), []byte("baton: "))))
	default:
		return fmt.Errorf("%s; see %s", state, LogPath(p.dir))
	}
}

// Terminate asks the node to hand over its roles and exit, even if it is frozen,
// and kills it if it does not.
func (p *Process) Terminate() error {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	defer time.AfterFunc(stopGrace, func() { p.Signal(syscall.SIGKILL) }).Stop()
	return p.Wait()
}

// WaitListening returns once the process holds its folder and its ports. Until
// then, whatever answers at its address is somebody else's node.
func (p *Process) WaitListening(ctx context.Context) error {
	return p.until(ctx, func() (bool, error) { return serve.ReadPid(p.dir) == p.Pid(), nil })
}

// WaitLogged returns once the process has printed some text.
func (p *Process) WaitLogged(ctx context.Context, text string) error {
	log, err := os.Open(LogPath(p.dir))
	if err != nil {
		return err
	}
	defer log.Close()
	return p.until(ctx, func() (bool, error) {
		printed, err := io.ReadAll(io.NewSectionReader(log, p.logStart, 1<<20))
		return bytes.Contains(printed, []byte(text)), err
	})
}

// WaitAnswering returns once the process has loaded its folder and answers through node.
func (p *Process) WaitAnswering(ctx context.Context, node *client.Client) error {
	if err := p.WaitListening(ctx); err != nil {
		return err
	}
	return p.until(ctx, func() (bool, error) {
		_, err := node.Node(ctx)
		if errors.As(err, new(client.Refusal)) {
			return false, err
		}
		return err == nil, nil
	})
}

func (p *Process) until(ctx context.Context, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		select {
		case <-time.After(10 * time.Millisecond):
		case <-p.exited:
			if err := p.Wait(); err != nil {
				return err
			}
			return errors.New("it was told to stop")
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// LogTail returns the last lines of the log of the node in dir, or why it cannot.
func LogTail(dir string, lines int) []byte {
	const most = 64 << 10
	f, err := os.Open(LogPath(dir))
	if err != nil {
		return []byte(err.Error())
	}
	defer f.Close()
	size, _ := f.Seek(0, io.SeekEnd)
	tail, _ := io.ReadAll(io.NewSectionReader(f, max(0, size-most), most))
	all := bytes.Split(bytes.TrimSpace(tail), []byte("\n"))
	return bytes.Join(all[max(0, len(all)-lines):], []byte("\n"))
}
