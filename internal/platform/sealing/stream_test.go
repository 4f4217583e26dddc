package sealing

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/auth/authtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var errKilled = errors.New("killed")

// kernel holds a connection's bytes both ways, gives and takes them in random pieces, and may kill its caller as it returns.
type kernel struct {
	random        *rand.Rand
	in, out       bytes.Buffer
	read, written uint64
	killOdds      int
}

func (k *kernel) Read(p []byte) (int, bool, error) {
	defer k.mayKill()
	n := copy(p, k.in.Next(k.random.IntN(len(p)+1)))
	k.read += uint64(n)
	return n, k.in.Len() > 0, nil
}

func (k *kernel) Write(p []byte) (int, error) {
	defer k.mayKill()
	n, _ := k.out.Write(p[:min(k.random.IntN(2*len(p)), len(p))])
	k.written += uint64(n)
	return n, nil
}

func (k *kernel) mayKill() {
	if k.killOdds > 0 && k.random.IntN(k.killOdds) == 0 {
		panic(errKilled)
	}
}

// end is what crypto/tls sees of a connection.
type end struct {
	net.Conn
	io.Reader
	io.Writer
}

func (e *end) Read(p []byte) (int, error)  { return e.Reader.Read(p) }
func (e *end) Write(p []byte) (int, error) { return e.Writer.Write(p) }

type noted struct {
	io.Writer
	tap *Tap
}

func (n noted) Write(p []byte) (int, error) {
	n.tap.NoteOutput(p)
	return n.Writer.Write(p)
}

// ciphers has none, for TLS 1.3, and then one of each kind under TLS 1.2.
var ciphers = [][]uint16{
	nil,
	{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256},
	{tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384},
	{tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256},
}

// connect returns crypto/tls's client, whose first bytes come right behind its handshake, and the server's stream.
func connect(t *testing.T, cipher []uint16, seed uint64, first []byte) (*tls.Conn, *Stream, *kernel) {
	authority := authtest.New(t)
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	defer port.Close()
	near := must(net.Dial("tcp", port.Addr().String()))
	far := must(port.Accept())
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	_ = far.SetDeadline(time.Now().Add(time.Minute))
	trust := must(auth.NamedClientTLS(authority.CAFile, "127.0.0.1"))
	trust.ClientSessionCache = tls.NewLRUClientSessionCache(1) // so that there is a ticket
	if seed%2 == 1 {
		trust.ClientSessionCache = nil
	}
	if trust.CipherSuites = cipher; cipher != nil {
		trust.MaxVersion = tls.VersionTLS12
	}
	clientEnd, tap := &end{near, near, near}, NewTap(far)
	config := must(auth.ServerTLS(authority.CertFile, authority.KeyFile, nil))
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return tap.Watch(config, hello), nil }
	client, server, greeted := tls.Client(clientEnd, trust), tls.Server(&end{far, tap, noted{far, tap}}, config), make(chan int)
	go func() {
		n, _ := client.Write(first)
		_ = near.(*net.TCPConn).CloseWrite()
		greeted <- n
	}()
	must(0, server.Handshake())
	<-greeted
	s, k := tap.Stream(server.ConnectionState()), &kernel{random: rand.New(rand.NewPCG(seed, 0))}
	must(k.in.ReadFrom(far))
	must(0, far.Close())
	must(k.out.ReadFrom(near))
	s.Wire, clientEnd.Reader, clientEnd.Writer = k, &k.out, &k.in
	return client, s, k
}

func randomBytes(random *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(random.Uint32())
	}
	return b
}

// survives reports whether a step ended without a kill.
func survives(step func()) (survived bool) {
	defer func() {
		if why := recover(); why != nil && why != any(errKilled) {
			panic(why)
		}
	}()
	step()
	return true
}

func TestAStreamLosesAndRepeatsNothingWhereverItsProcessIsKilled(t *testing.T) {
	for seed := range uint64(20 * len(ciphers)) {
		random := rand.New(rand.NewPCG(seed, 1))
		requests, replies := randomBytes(random, 300<<10), randomBytes(random, 300<<10)
		client, s, k := connect(t, ciphers[seed/20], seed, requests[:100])
		for rest := requests[100:]; len(rest) > 0; {
			rest = rest[must(client.Write(rest[:min(len(rest), 1<<random.IntN(17))])):]
		}
		shared, got, kills := make([]byte, MemoryBytes), make([]byte, len(requests)), 0
		s.MoveTo(shared, k.read, k.written)
		k.killOdds = 5
		for read, written := s.Counts(); int(read) < len(got) || int(written) < len(replies); read, written = s.Counts() {
			if survives(func() {
				_, _, err := s.Read(got[read:min(len(got), int(read)+1<<random.IntN(17))])
				must(0, err)
				must(s.Write(replies[written:min(len(replies), int(written)+1<<random.IntN(18))]))
			}) {
				continue
			}
			s, shared, kills = must(Resume(shared, k.read, k.written)), make([]byte, MemoryBytes), kills+1
			s.Wire = k
			s.MoveTo(shared, k.read, k.written)
		}
		if heard, err := io.ReadAll(client); !bytes.Equal(heard, replies) || !bytes.Equal(got, requests) || kills == 0 {
			t.Fatalf("seed %d: after %d kills the client has %d bytes and %v, and the server's are right: %v", seed, kills, len(heard), err, bytes.Equal(got, requests))
		}
	}
}

// readAll returns what a stream gives until it ends or has no more.
func readAll(s *Stream) (got []byte, err error) {
	for p, more := make([]byte, 100), true; more && err == nil; {
		var n int
		n, more, err = s.Read(p)
		got = append(got, p[:n]...)
	}
	return got, err
}

func TestAStreamEndsAtAnyRecordThatIsNotTheNext(t *testing.T) {
	for name, spoil := range map[string]func(record []byte) []byte{
		"flipped":  func(r []byte) []byte { r[7] ^= 1; return r },
		"retyped":  func(r []byte) []byte { r[0] = alert; return r },
		"repeated": func(r []byte) []byte { return slices.Concat(r, r) },
		"short":    func([]byte) []byte { return []byte{data, 3, 3, 0, 0} },
		"long":     func([]byte) []byte { return []byte{data, 3, 3, 255, 255} },
	} {
		for _, cipher := range ciphers {
			client, s, k := connect(t, cipher, 0, []byte("a"))
			must(readAll(s))
			must(client.Write([]byte("b")))
			k.in.Write(spoil(slices.Clone(k.in.Next(k.in.Len()))))
			must(client.Write([]byte("c")))
			if got, err := readAll(s); !errors.Is(err, errRecord) || len(got) > 1 || len(got) == 1 && name != "repeated" {
				t.Errorf("with the cipher %x and a record that is %s, got %q and %v", cipher, name, got, err)
			}
		}
	}
}

// crypto/tls never asks first, so the test asks in its name, and it then has to follow the answer.
func TestAStreamUpdatesItsKeysWhenAsked(t *testing.T) {
	client, s, k := connect(t, nil, 0, []byte("a"))
	must(readAll(s))
	theirs, before := suites[s.suite].keyOf(new(s.in)), s.out.secret
	k.in.Write(theirs.seal(make([]byte, 0, 100), handshake, updateAndAsk))
	theirs.update()
	k.in.Write(theirs.seal(make([]byte, 0, 100), data, []byte("b")))
	got := must(readAll(s))
	for n := 0; n == 0; {
		n = must(s.Write([]byte("c")))
	}
	if heard, _ := io.ReadAll(client); string(got) != "b" || string(heard) != "c" || s.out.secret == before {
		t.Errorf("the server got %q, and the client %q", got, heard)
	}
}

func TestAStreamEndsAtItsClientsGoodbye(t *testing.T) {
	for _, cipher := range ciphers {
		client, s, _ := connect(t, cipher, 0, []byte("a"))
		must(0, client.CloseWrite())
		if got, err := readAll(s); string(got) != "a" || !errors.Is(err, io.EOF) {
			t.Errorf("with the cipher %x, got %q and %v", cipher, got, err)
		}
	}
}
