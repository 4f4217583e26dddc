package system

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/testing/simhost"
)

// patience bounds waits that should end at once.
const patience = 20 * time.Second

// rig is a host under test, with a listener that it can dial.
type rig struct {
	testing.TB
	host.Host
	listener host.Listener
	addr     string
}

// onEveryHost holds the real host and the simulated one to the same contract.
func onEveryHost(t *testing.T, test func(r rig)) {
	t.Run("system", func(t *testing.T) { test(systemRig(t, nil)) })
	t.Run("tls", func(t *testing.T) { test(systemRig(t, testTLS())) })
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("sim", seed), func(t *testing.T) {
			w := simhost.NewWorld(seed)
			defer w.Close()
			w.ShortIO, w.SocketBytes = float64(seed)/4, 1<<(18-2*seed)
			p := w.NewMachine("m").Boot()
			test(rig{t, p, must(p.Listen("m:1")), "m:1"})
		})
	}
}

func systemRig(t testing.TB, cfg *tls.Config) rig {
	h, l := must(Open(t.TempDir(), cfg)), must(Listen("127.0.0.1:0", cfg))
	t.Cleanup(func() {
		l.Close()
		h.Close()
	})
	return rig{t, h, l, l.Addr().String()}
}

// testTLS serves both sides, and each checks the other.
func testTLS() *tls.Config {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	pool := x509.NewCertPool()
	pool.AddCert(must(x509.ParseCertificate(der)))
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert,
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (r rig) want(err, target error) {
	r.Helper()
	if !errors.Is(err, target) {
		r.Fatalf("got error %v, want %v", err, target)
	}
}

func errOf[T any](_ T, err error) error { return err }

func (r rig) connect() (client, server host.Conn) {
	client, server = must(r.Dial(r.addr, patience)), must(r.listener.Accept())
	for _, c := range []host.Conn{client, server} {
		c.SetTimeout(patience)
		r.Cleanup(func() { c.Close() })
	}
	return client, server
}

func (r rig) poller() host.Poller {
	p := must(r.NewPoller())
	r.Cleanup(func() { p.Close() })
	return p
}

// await waits for an event on the socket with token 7.
func (r rig) await(p host.Poller) {
	r.Helper()
	if got := p.Wait(patience, nil); !slices.Contains(got, 7) {
		r.Fatalf("got events %v", got)
	}
}

// readToEnd reads no more often than the contract demands.
func (r rig) readToEnd(p host.Poller, s host.Socket, bufferBytes int) (all []byte) {
	buf := make([]byte, bufferBytes)
	for {
		n, more, err := s.Read(buf)
		if all = append(all, buf[:n]...); err != nil {
			r.want(err, io.EOF)
			return all
		}
		if !more {
			r.await(p)
		}
	}
}

// start runs f on a thread, and returns a function that waits for it.
func (r rig) start(f func()) (join func()) {
	done := r.NewSignal()
	r.Go(func() {
		f()
		done.Notify()
	})
	return func() {
		if !done.Wait(patience) {
			r.Fatal("a thread did not finish")
		}
	}
}

func pattern(n int) []byte {
	p := make([]byte, n)
	_, _ = rand.Read(p)
	return p
}

func TestWaitsLastTheirTime(t *testing.T) {
	onEveryHost(t, func(r rig) {
		const d = 300 * time.Microsecond
		p, s := r.poller(), r.NewSignal()
		for i, wait := range []func(){func() { r.Sleep(d) }, func() { s.Wait(d) }, func() { p.Wait(d, nil) }} {
			start := r.Now()
			wait()
			if took := r.Now().Sub(start); start <= 0 || took < d {
				r.Errorf("wait %d from %d took %v", i, start, took)
			}
		}
		if a, b := r.Random(), r.Random(); a == b {
			r.Errorf("drew %d twice", a)
		}
	})
}

func TestLongWaitsAndDozesLastTheirTimeAndLoseNoEvent(t *testing.T) {
	onEveryHost(t, func(r rig) {
		const d = quietTime + briskTime
		p := r.poller()
		client, server := r.connect()
		s := must(p.Attach(server, 7))
		lasts := func(what string, wait func()) {
			p.Wait(0, nil)
			start := r.Now()
			if wait(); r.Now().Sub(start) < d {
				r.Errorf("%s took %v", what, r.Now().Sub(start))
			}
		}
		for range 3 {
			lasts("a wait", func() { p.Wait(d, nil) })
			lasts("a nap", func() {
				p.Rouse()
				r.Nap(d)
			})
			lasts("a doze", func() {
				must(client.Write([]byte{1}))
				p.Doze(d)
			})
			r.await(p)
			if n, _, err := s.Read(make([]byte, 8)); n != 1 {
				r.Fatalf("read %d bytes: %v", n, err)
			}
		}
	})
}

func TestNotificationsMergeAndAreKept(t *testing.T) {
	onEveryHost(t, func(r rig) {
		s := r.NewSignal()
		s.Notify()
		s.Notify()
		if first, second := s.Wait(0), s.Wait(0); !first || second {
			r.Fatalf("waits gave %v, %v", first, second)
		}
		r.Go(s.Notify)
		if !s.Wait(host.Forever) {
			r.Fatal("a wait without limit timed out")
		}
	})
}

func TestWakeIsNeverLost(t *testing.T) {
	onEveryHost(t, func(r rig) {
		const rounds = 2000
		p, taken := r.poller(), r.NewSignal()
		var mu rank.Mutex[rank.Leaf]
		posted := false
		join := r.start(func() {
			for range rounds {
				mu.Lock()
				posted = true
				mu.Unlock()
				p.Wake()
				taken.Wait(host.Forever)
			}
		})
		for seen, start := 0, r.Now(); seen < rounds; {
			if p.Wait(patience, nil); r.Now().Sub(start) >= patience {
				r.Fatalf("wake %d was lost", seen)
			}
			mu.Lock()
			got := posted
			posted = false
			mu.Unlock()
			if got {
				seen++
				taken.Notify()
			}
		}
		join()
		r.want(p.Close(), nil)
		p.Wake()
	})
}

func TestBlockingConnections(t *testing.T) {
	onEveryHost(t, func(r rig) {
		client, server := r.connect()
		server.SetTimeout(time.Millisecond)
		r.want(errOf(server.Read(make([]byte, 1))), os.ErrDeadlineExceeded)
		server.SetTimeout(host.Forever)
		sent := pattern(1 << 20)
		join := r.start(func() {
			must(client.Write(sent))
			client.Close()
		})
		if !bytes.Equal(must(io.ReadAll(server)), sent) {
			r.Error("the data changed")
		}
		join()
		if got := client.RemoteAddr().String(); got != r.addr {
			r.Errorf("connected to %s, want %s", got, r.addr)
		}

		stalled, _ := r.connect()
		stalled.SetTimeout(10 * time.Millisecond)
		r.want(errOf(stalled.Write(make([]byte, 64<<20))), os.ErrDeadlineExceeded)
	})
}

func TestCloseEndsBlockedCalls(t *testing.T) {
	onEveryHost(t, func(r rig) {
		client, _ := r.connect()
		var readErr, acceptErr error
		joinRead := r.start(func() { _, readErr = client.Read(make([]byte, 1)) })
		joinAccept := r.start(func() { _, acceptErr = r.listener.Accept() })
		r.Sleep(time.Millisecond)
		client.Close()
		r.listener.Close()
		joinRead()
		joinAccept()
		r.want(readErr, net.ErrClosed)
		r.want(acceptErr, net.ErrClosed)
		r.want(errOf(r.Dial(r.addr, patience)), syscall.ECONNREFUSED)
	})
}

func TestSocketSeesAnEndThatArrivesWithData(t *testing.T) {
	onEveryHost(t, func(r rig) {
		client, server := r.connect()
		p := r.poller()
		s := must(p.Attach(server, 7))
		if n, more, err := s.Read(make([]byte, 8)); n != 0 || more || err != nil {
			r.Fatalf("an idle socket gave %d, %v, %v", n, more, err)
		}
		must(client.Write([]byte("last words")))
		client.Close()
		r.Sleep(5 * time.Millisecond)
		r.await(p)
		if got := r.readToEnd(p, s, 100); string(got) != "last words" {
			r.Errorf("read %q", got)
		}
	})
}

func TestAttachKeepsWhatIsUnread(t *testing.T) {
	for _, bufferBytes := range []int{7, 4096, 1 << 20} {
		onEveryHost(t, func(r rig) {
			client, server := r.connect()
			sent := pattern(300_000)
			join := r.start(func() {
				must(client.Write(sent))
				client.Close()
			})
			hello := make([]byte, 5)
			must(io.ReadFull(server, hello))
			p := r.poller()
			if rest := r.readToEnd(p, must(p.Attach(server, 7)), bufferBytes); !bytes.Equal(append(hello, rest...), sent) {
				r.Error("the data changed")
			}
			join()
		})
	}
}

func TestWhatWriteTakesSurvivesClose(t *testing.T) {
	onEveryHost(t, func(r rig) {
		client, server := r.connect()
		p := r.poller()
		s := must(p.Attach(server, 7))
		sent := pattern(16 << 20)
		var got []byte
		var join func()
		for rest, size := sent, 1; len(rest) > 0; size = size*7%200_003 + 1 {
			offer := rest[:min(size, len(rest))]
			n := must(s.Write(offer))
			if rest = rest[n:]; n < len(offer) {
				if join == nil {
					join = r.start(func() { got = must(io.ReadAll(client)) })
				}
				r.await(p)
			}
		}
		r.want(s.Close(), nil)
		if join == nil {
			r.Fatal("the socket never filled")
		}
		if join(); !bytes.Equal(got, sent) {
			r.Errorf("got %d bytes that differ from the %d sent", len(got), len(sent))
		}
		r.want(errOf(s.Write(sent)), net.ErrClosed)
	})
}

func TestASocketMayBeClosedWhileAnotherThreadWrites(t *testing.T) {
	onEveryHost(t, func(r rig) {
		client, server := r.connect()
		s, sent := must(r.poller().Attach(server, 7)), pattern(16<<20)
		var taken int
		var ended error
		join := r.start(func() {
			for ; ended == nil; r.Sleep(time.Microsecond) {
				var n int
				n, ended = s.Write(sent[taken:min(taken+1000, len(sent))])
				taken += n
			}
		})
		got := make([]byte, 100_000)
		must(io.ReadFull(client, got))
		r.want(s.Close(), nil)
		join()
		r.want(ended, net.ErrClosed)
		if got = append(got, must(io.ReadAll(client))...); len(got) < taken || !bytes.HasPrefix(sent, got) {
			r.Errorf("got %d bytes that differ from the %d taken", len(got), taken)
		}
	})
}

func TestWritingToAClosedPeerFails(t *testing.T) {
	onEveryHost(t, func(r rig) {
		client, server := r.connect()
		s := must(r.poller().Attach(server, 7))
		client.Close()
		for start := r.Now(); errOf(s.Write([]byte("x"))) == nil; r.Sleep(time.Millisecond) {
			if r.Now().Sub(start) > patience {
				r.Fatal("writes keep succeeding")
			}
		}
	})
}

func contents(f host.File) string {
	return string(must(io.ReadAll(io.NewSectionReader(f, 0, 1<<20))))
}

func TestFolder(t *testing.T) {
	onEveryHost(t, func(r rig) {
		d := r.Disk()
		r.want(errOf(d.Open("a", host.ReadOnly)), fs.ErrNotExist)
		r.want(d.Remove("a"), fs.ErrNotExist)
		r.want(d.Rename("a", "b"), fs.ErrNotExist)
		for _, name := range []string{"d", "c", "b", "a"} {
			f := must(d.Open(name, host.Buffered))
			must(f.WriteAt([]byte(name), 2))
			r.want(errors.Join(f.Sync(), f.Close()), nil)
			r.want(errOf(f.ReadAt(make([]byte, 1), 0)), fs.ErrClosed)
		}
		old := must(d.Open("b", host.ReadOnly))
		r.want(errOf(old.WriteAt([]byte("x"), 0)), syscall.EBADF)
		r.want(errors.Join(d.Rename("a", "b"), d.Remove("c"), d.Sync()), nil)
		if got := fmt.Sprintf("%v %q %q", must(d.List()), contents(old), contents(must(d.Open("b", host.Buffered)))); got != `[b d] "\x00\x00b" "\x00\x00a"` {
			r.Errorf("got %s", got)
		}
		if free, total, err := d.Space(); err != nil || free <= 0 || free >= total {
			r.Errorf("space is %d of %d: %v", free, total, err)
		}
	})
}

func TestDirectFile(t *testing.T) {
	onEveryHost(t, func(r rig) {
		const block = host.BlockBytes
		f := must(r.Disk().Open("f", host.Direct))
		r.want(errors.Join(f.Allocate(0), f.Allocate(4*block), f.Allocate(block)), nil)
		data := append(host.AlignedBuffer(2*block), pattern(2*block)...)
		r.want(errOf(f.WriteAt(data, 512)), syscall.EINVAL)
		r.want(errOf(f.WriteAt(data[:512], 0)), syscall.EINVAL)
		r.want(errOf(f.ReadAt(data[512:][:block], 0)), syscall.EINVAL)
		must(f.WriteAt(data, block))
		r.want(f.Sync(), nil)
		back := host.AlignedBuffer(5 * block)[:5*block]
		n, err := f.ReadAt(back, 0)
		r.want(err, io.EOF)
		if zeros := make([]byte, block); must(f.Size()) != 4*block || !bytes.Equal(back[:n], slices.Concat(zeros, data, zeros)) {
			r.Errorf("read back %d other bytes", n)
		}
	})
}

func TestBlockingUnderALockIsCaught(t *testing.T) {
	onEveryHost(t, func(r rig) {
		client, _ := r.connect()
		client.SetTimeout(0)
		p, f := r.poller(), must(r.Disk().Open("f", host.Buffered))
		for i, call := range []func(){
			func() { r.Sleep(1) },
			func() { r.NewSignal().Wait(0) },
			func() { p.Wait(0, nil) },
			func() { _, _ = client.Read(make([]byte, 1)) },
			func() { _, _ = client.Write(make([]byte, 1)) },
			func() { _, _ = r.Dial(r.addr, 0) },
			func() { _, _ = r.Disk().List() },
			func() { _, _ = f.WriteAt([]byte("x"), 0) },
			func() { _ = f.Sync() },
		} {
			func() {
				var mu rank.Mutex[rank.Leaf]
				mu.Lock()
				defer mu.Unlock()
				defer func() {
					if caught := recover() != nil; caught != rank.Checked {
						r.Errorf("call %d: caught = %v", i, caught)
					}
				}()
				call()
			}()
		}
	})
}
