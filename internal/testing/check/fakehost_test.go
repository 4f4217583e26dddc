package check_test

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/testing/check"
)

// fakeHost runs a workload on the virtual clock of a synctest bubble, with pipes to a fake cluster.
type fakeHost struct {
	cluster *fake
	mu      sync.Mutex
	random  *rand.Rand
}

func (*fakeHost) Now() host.Instant      { return host.Instant(time.Now().UnixNano()) }
func (*fakeHost) Go(f func())            { go f() }
func (*fakeHost) Sleep(d time.Duration)  { time.Sleep(d) }
func (*fakeHost) Nap(d time.Duration)    { time.Sleep(d) }
func (*fakeHost) NewSignal() host.Signal { return new(system.Host).NewSignal() }

func (h *fakeHost) Random() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.random.Uint64()
}

func (h *fakeHost) Dial(addr string, _ time.Duration) (host.Conn, error) {
	near, far := net.Pipe()
	go h.cluster.serve(addr, far)
	return &pipe{Conn: near}, nil
}

type pipe struct {
	net.Conn
	timeout time.Duration
}

func (p *pipe) SetTimeout(d time.Duration)     { p.timeout = d }
func (*pipe) Exposed() bool                    { return false }
func (*pipe) Encrypt(host.End) ([]byte, error) { panic("unused") }
func (*pipe) LimitSilence(time.Duration)       {}

func (p *pipe) Read(b []byte) (int, error) {
	_ = p.SetReadDeadline(time.Now().Add(p.timeout))
	return p.Conn.Read(b)
}

// readCommands queues a connection's commands, as a socket's buffer would.
func readCommands(conn net.Conn, queue chan<- []string) {
	defer close(queue)
	r := bufio.NewReader(conn)
	for {
		var n int
		if _, err := fmt.Fscanf(r, "*%d\r\n", &n); err != nil {
			return
		}
		args := make([]string, n)
		for i := range args {
			_, _ = fmt.Fscanf(r, "$%d\r\n", &n)
			b := make([]byte, n+2)
			_, _ = io.ReadFull(r, b)
			args[i] = string(b[:n])
		}
		queue <- args
	}
}

func encode(b []byte, v any) []byte {
	switch v := v.(type) {
	case nil:
		return append(b, "$-1\r\n"...)
	case string:
		return fmt.Appendf(b, "$%d\r\n%s\r\n", len(v), v)
	case check.Error:
		return fmt.Appendf(b, "-%s\r\n", v.Text)
	case []any:
		b = fmt.Appendf(b, "*%d\r\n", len(v))
		for _, item := range v {
			b = encode(b, item)
		}
		return b
	}
	return fmt.Appendf(b, ":%d\r\n", v)
}
