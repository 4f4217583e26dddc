package follow

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// shell is where system(3) finds it, whatever PATH says. Only tests change it.
var shell = "/bin/sh"

// programSink writes each batch to a program, then a line that ends it, and waits for "ack NUMBER".
// A program that exits or stays silent is started again, and gets the whole batch again.
type programSink struct {
	argv           []string
	stdout, stderr io.Writer

	mu sync.Mutex // held by Send
	// patience is how long it may be silent. That doubles each time, so a program that is merely slow gets through.
	patience time.Duration
	running  *process
}

type process struct {
	cmd     *exec.Cmd
	in, out *os.File
	acks    chan int64    // the latest that is unread
	exited  chan struct{} // once cmd.ProcessState is set
	silent  chan struct{} // once its output has ended

	dismissGuard func()
}

// NewProgram returns a Sink that runs a program. What that prints, besides acknowledgements, is passed on.
func NewProgram(argv []string, stdout, stderr io.Writer) (Sink, error) {
	_, err := exec.LookPath(argv[0])
	return &programSink{argv: argv, stdout: stdout, stderr: stderr, patience: sendTimeout}, err
}

func (p *programSink) Send(ctx context.Context, b Batch) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == nil {
		if p.running, err = p.start(); err != nil {
			return backoff.Permanent(err)
		}
	}
	r := p.running
	written := make(chan error, 1)
	go func() {
		_, err := r.in.Write(fmt.Appendf(b.text(), `{"type":"batch","number":%d}`+"\n", b.Number))
		written <- err
	}()
	// An acknowledgement counts only once the whole batch is written, and then even if the program has exited.
	var acks chan int64
	overdue := time.NewTimer(p.patience)
	defer overdue.Stop()
	for silent := r.silent; ; {
		what := "stopped"
		select {
		case err := <-written:
			if acks = r.acks; err == nil {
				continue
			}
		case number := <-acks:
			return checkAck(number, b)
		case <-r.exited:
		case <-silent:
		case <-overdue.C:
			what, p.patience = fmt.Sprintf("gave no ack in %s, and was stopped", p.patience), 2*p.patience
		case <-ctx.Done():
			return ctx.Err()
		}
		p.running = nil
		if r.stop(); len(r.acks) > 0 && (acks != nil || <-written == nil) {
			return checkAck(<-r.acks, b)
		}
		return fmt.Errorf("%s %s: %v", p.argv[0], what, r.cmd.ProcessState)
	}
}

func checkAck(number int64, b Batch) error {
	if number != b.Number {
		return backoff.Permanent(fmt.Errorf("the program acknowledged batch %d when it was sent batch %d", number, b.Number))
	}
	return nil
}

func (p *programSink) start() (*process, error) {
	r := &process{cmd: exec.Command(p.argv[0], p.argv[1:]...), acks: make(chan int64, 1), exited: make(chan struct{}), silent: make(chan struct{})}
	stdin, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer stdin.Close()
	out, stdout, err := os.Pipe()
	if err != nil {
		in.Close()
		return nil, err
	}
	defer stdout.Close()
	r.in, r.out = in, out
	r.cmd.Stdin, r.cmd.Stdout, r.cmd.Stderr, r.cmd.WaitDelay = stdin, stdout, p.stderr, stopGrace
	r.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // so that Ctrl-C lets it finish its batch
	if err := r.cmd.Start(); err != nil {
		in.Close()
		out.Close()
		return nil, err
	}
	r.dismissGuard = guard(r.cmd.Process.Pid)
	go func() {
		_ = r.cmd.Wait() // ProcessState says how
		close(r.exited)
	}()
	go r.listen(p.stdout)
	return r, nil
}

// guard starts a shell that kills a process group if this process dies. Else the program
// might store its last batch after the next run's. Where there is no shell, it does nothing.
func guard(group int) (dismiss func()) {
	cmd := exec.Command(shell, "-c", "trap '' HUP INT TERM; read -r line; kill -KILL 0")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group}
	cmd.Env = []string{} // TMOUT would end bash's read
	if _, err := cmd.StdinPipe(); err != nil || cmd.Start() != nil {
		return func() {}
	}
	return func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait() // only this closes its input
	}
}

func (r *process) listen(others io.Writer) {
	defer close(r.silent)
	for lines := bufio.NewReader(r.out); ; {
		line, err := lines.ReadString('\n')
		text, isAck := strings.CutPrefix(strings.TrimSpace(line), "ack ")
		if number, malformed := strconv.ParseInt(text, 10, 64); isAck && malformed == nil && err == nil {
			select {
			case r.acks <- number:
			default:
			}
		} else {
			_, _ = io.WriteString(others, line)
		}
		if err != nil {
			return
		}
	}
}

// stop ends the program's input, and kills it and its children if they outstay that.
func (r *process) stop() {
	r.in.Close()
	ctx, cancel := context.WithTimeout(context.Background(), stopGrace)
	defer cancel()
	context.AfterFunc(ctx, func() { r.out.Close() })
	for _, done := range []chan struct{}{r.silent, r.exited} {
		select {
		case <-done:
		case <-ctx.Done():
			_ = syscall.Kill(-r.cmd.Process.Pid, syscall.SIGKILL)
		}
	}
	<-r.exited
	r.dismissGuard()
}

func (p *programSink) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running != nil {
		p.running.stop()
		p.running = nil
	}
}
