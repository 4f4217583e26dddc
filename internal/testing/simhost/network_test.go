package simhost

import (
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
)

type pair struct {
	*World
	a, b     *Machine
	atA, atB host.Conn
}

func newPair(t *testing.T, seed uint64) pair {
	w := newWorld(t, seed)
	a, b := w.NewMachine("a"), w.NewMachine("b")
	l := must(b.Boot().Listen("b:1"))
	p := pair{w, a, b, must(a.Boot().Dial("b:1", time.Second)), must(l.Accept())}
	p.atA.SetTimeout(time.Second)
	p.atB.SetTimeout(time.Second)
	return p
}

func send(c host.Conn) error    { return errOf(c.Write([]byte{1})) }
func receive(c host.Conn) error { return errOf(c.Read(make([]byte, 1))) }

func (p pair) dial() error { return errOf(p.a.Process().Dial("b:1", 3*time.Second)) }

func TestCutHoldsDataUntilItHeals(t *testing.T) {
	for resets, afterHeal := range []error{nil, syscall.ECONNRESET} {
		p := newPair(t, 1)
		p.ResetOnHeal = float64(resets)
		p.CutOneWay(p.a, p.b)
		want(t, errors.Join(send(p.atA), send(p.atB), receive(p.atA)), nil)
		want(t, receive(p.atB), os.ErrDeadlineExceeded)
		want(t, p.dial(), os.ErrDeadlineExceeded)
		p.Heal(p.a, p.b)
		want(t, receive(p.atB), afterHeal)
		want(t, p.dial(), nil)
	}
}

func TestIsolateCutsBothWays(t *testing.T) {
	p := newPair(t, 1)
	p.Isolate(p.b)
	want(t, errors.Join(send(p.atA), send(p.atB)), nil)
	want(t, receive(p.atA), os.ErrDeadlineExceeded)
	want(t, receive(p.atB), os.ErrDeadlineExceeded)
}

func TestKillIsHeard(t *testing.T) {
	seen := map[error]bool{}
	for seed := range uint64(20) {
		p := newPair(t, seed)
		p.b.Process().Kill()
		seen[receive(p.atA)] = true
		want(t, p.dial(), syscall.ECONNREFUSED)
	}
	if len(seen) != 2 || !seen[io.EOF] || !seen[syscall.ECONNRESET] {
		t.Errorf("peers saw %v", seen)
	}
}

func TestPowerCutIsSilent(t *testing.T) {
	p := newPair(t, 1)
	p.b.PowerCut()
	want(t, send(p.atA), nil)
	want(t, receive(p.atA), os.ErrDeadlineExceeded)
	want(t, p.dial(), os.ErrDeadlineExceeded)
	p.b.Boot()
	want(t, receive(p.atA), syscall.ECONNRESET)

	idle := newPair(t, 1)
	idle.b.PowerCut()
	idle.atA.SetTimeout(host.Forever)
	want(t, receive(idle.atA), syscall.ETIMEDOUT)
}

func TestPausedProcessStillTakesConnections(t *testing.T) {
	p := newPair(t, 1)
	p.b.Process().Pause()
	want(t, errors.Join(p.dial(), send(p.atA)), nil)
}

func TestResetReachesBothEnds(t *testing.T) {
	p := newPair(t, 1)
	p.a.Process().ResetConnections(1)
	want(t, send(p.atA), syscall.EPIPE)
	want(t, receive(p.atB), syscall.ECONNRESET)
}

func TestSlowLinkKeepsOrder(t *testing.T) {
	p := newPair(t, 1)
	p.Slow(p.a, p.b, 300*time.Millisecond, 100*time.Millisecond)
	start := p.Now()
	for _, c := range []byte("in order") {
		must(p.atA.Write([]byte{c}))
	}
	p.atA.Close()
	if got, took := must(io.ReadAll(p.atB)), p.Now()-start; string(got) != "in order" || took < 300*time.Millisecond || took > 401*time.Millisecond {
		t.Errorf("read %q after %v", got, took)
	}
}
