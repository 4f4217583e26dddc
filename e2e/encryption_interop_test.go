//go:build linux && interop

package e2e_test

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sys/unix"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/auth/authtest"
	"example.com/baton/internal/testing/testcluster"
)

// lanHost is the address of the test's own network that is not loopback.
const lanHost, lanPassword = "192.0.2.1", "hush-default"

var lanLogins = []string{"BATON_PASSWORD=" + lanPassword, "BATON_SECRET=hush-cluster-secret"}

func onOwnLAN(t *testing.T) bool {
	if !inOwnNetwork(t) {
		return false
	}
	shellIn(t, ".", "ip addr add "+lanHost+" dev lo")
	return true
}

func moveToLAN(n *testcluster.Node) {
	for _, addr := range []*string{&n.Addr, &n.PeerAddr, &n.HTTPAddr} {
		*addr = strings.Replace(*addr, "127.0.0.1", lanHost, 1)
	}
}

func lanOptions() testcluster.Options {
	return testcluster.Options{
		Nodes: 3, Partitions: 8, Env: lanLogins, Prepare: moveToLAN, Login: client.Options{Password: lanPassword},
	}
}

func lanGateway(t *testing.T, c *testcluster.Cluster, flags ...string) *testcluster.Gateway {
	g := succeeds(c.NewGateway(flags...))(t)
	moveToLAN(g.Node)
	return g
}

// sharedCertificate returns the flags for servers to show one that names no address, and for clients to trust it.
func sharedCertificate(t *testing.T) (a *authtest.Authority, show, trust []string) {
	a = authtest.New(t)
	a.Issue("baton", func(c *x509.Certificate) { c.IPAddresses, c.DNSNames = nil, []string{"baton"} })
	return a, []string{"--tls-cert", a.CertFile, "--tls-key", a.KeyFile}, []string{"--tls-ca", a.CAFile, "--tls-server-name", "baton"}
}

// capture records the packets that go to lanHost. The function reports whether any so far held a text.
func capture(t *testing.T) (carried func(text string) bool) {
	ip := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
	fd := succeeds(unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, int(ip)))(t)
	noError(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20))
	packets := os.NewFile(uintptr(fd), "packets")
	t.Cleanup(func() { _ = packets.Close() })
	var mu sync.Mutex
	var all []byte
	go func() {
		packet := make([]byte, 1<<17)
		for n, err := packets.Read(packet); err == nil; n, err = packets.Read(packet) {
			if destination := net.IP(packet[16:20]); destination.IsLoopback() {
				continue
			}
			mu.Lock()
			all = append(all, packet[:n]...)
			mu.Unlock()
		}
	}()
	has := func(text string) bool {
		mu.Lock()
		defer mu.Unlock()
		return bytes.Contains(all, []byte(text))
	}
	return func(text string) bool {
		self, end := succeeds(net.ListenPacket("udp", lanHost+":0"))(t), rand.Text()
		defer self.Close()
		succeeds(self.WriteTo([]byte(end), self.LocalAddr()))(t)
		soon(t, "the capture to catch up", func() bool { return has(end) })
		return has(text)
	}
}

// shopThrough writes a value to every partition, publishes it, and reads it back.
func shopThrough(t *testing.T, options redis.Options, value string) {
	t.Helper()
	options.Password, options.MaxRetries = lanPassword, -1
	app := redis.NewClient(&options)
	defer app.Close()
	for i := range 64 {
		key := fmt.Sprint("cart:", i)
		noError(t, app.Set(t.Context(), key, value, 0).Err())
		if got := succeeds(app.Get(t.Context(), key).Result())(t); got != value {
			t.Fatalf("%s is %q", key, got)
		}
	}
	noError(t, app.Publish(t.Context(), "news", value).Err())
}

func TestNoPasswordOrDataCrossesTheNetworkInTheClear(t *testing.T) {
	if !onOwnLAN(t) {
		return
	}
	ctx, carried, options := t.Context(), capture(t), lanOptions()
	authority, show, trust := sharedCertificate(t)
	options.Flags, options.Login.TLS = show, succeeds(auth.NamedClientTLS(authority.CAFile, "baton"))(t)
	c := testcluster.New(t, options)
	g := lanGateway(t, c, slices.Concat(show, trust)...)
	noError(t, g.Restart(ctx))
	shopThrough(t, redis.Options{Addr: g.Addr, TLSConfig: options.Login.TLS}, "ada's tickets")
	noError(t, c.Node(0).Wipe())
	noError(t, c.Node(0).Restart(ctx))
	noError(t, c.WaitSettled(ctx))
	out := succeeds(c.RunCLI(ctx, append([]string{"follow", "--from", "start", "--until", "now"}, trust...)...))(t)
	if !strings.Contains(out, "ada's tickets") {
		t.Errorf("the consumer got %q", out)
	}

	// Baton's own programs keep the password to themselves even if they are not told to use TLS.
	for _, args := range [][]string{{"status"}, {"follow", "--until", "now"}, {"bench", "onsale", "--duration", "1s"}} {
		_, err := c.RunCLI(ctx, args...)
		saying(t, err, "TLS")
	}
	untold := succeeds(c.StartGateway(ctx, "--timeout", "200ms"))(t)
	app := redis.NewClient(&redis.Options{Addr: untold.Addr, Password: lanPassword, MaxRetries: -1})
	defer app.Close()
	saying(t, app.Set(ctx, "cart:17", "", 0).Err(), "UNAVAILABLE")
	soon(t, "the gateway to say why", func() bool { return strings.Contains(c.Logs(10), "NOTLS") })

	for _, text := range []string{lanPassword, "ada's tickets", "cart:17"} {
		if carried(text) {
			t.Errorf("the network carried %q", text)
		}
	}
}

func TestNothingRunsOffLoopbackWithoutACertificateOrLeaveTo(t *testing.T) {
	if !onOwnLAN(t) {
		return
	}
	const refusal = "may not serve clients unencrypted"
	ctx, options := t.Context(), lanOptions()
	for _, flag := range []string{"--listen", "--http-listen"} {
		serveUntil(t, refusal, lanLogins, flag, lanHost+":7000")
	}

	options.Prepare = func(n *testcluster.Node) {
		moveToLAN(n)
		n.Flags = []string{"--allow-plaintext"}
	}
	c := testcluster.New(t, options)

	saying(t, lanGateway(t, c).Restart(ctx), refusal)
	serveUntil(t, refusal, lanLogins, "--listen", lanHost+":7000", "--join", c.Node(0).Addr)
	if s := succeeds(c.Status(ctx))(t); len(s.Nodes) != 3 {
		t.Errorf("the node has joined: %+v", s.Nodes)
	}
	n := c.Node(0)
	n.Flags = nil
	noError(t, n.Restart(ctx)) // its folder remembers
	noError(t, c.WaitHealthy(ctx))
	n.Kill()
	serveUntil(t, refusal, lanLogins, "--dir", n.Dir, "--listen", n.Addr, "--allow-plaintext=false")
}

func TestAClusterInTheClearTakesUpTLSWithoutAStop(t *testing.T) {
	if !onOwnLAN(t) {
		return
	}
	ctx, carried, options := t.Context(), capture(t), lanOptions()
	_, show, trust := sharedCertificate(t)
	options.Flags, options.Level = append(options.Flags, "--allow-plaintext"), format.Oldest
	c := testcluster.New(t, options)
	g := lanGateway(t, c)
	g.Flags = []string{"--allow-plaintext"}
	noError(t, g.Restart(ctx))
	for _, n := range c.Nodes() {
		n.Flags = show
		noError(t, n.Terminate())
		noError(t, n.Restart(ctx))
		noError(t, c.WaitSettled(ctx))
		shopThrough(t, redis.Options{Addr: g.Addr}, "sent in the clear")
	}
	if !carried("sent in the clear") {
		t.Fatal("the capture misses packets")
	}
	g.Flags = append(g.Flags, trust...)
	noError(t, g.Restart(ctx))
	shopThrough(t, redis.Options{Addr: g.Addr}, "over links with TLS")
	noError(t, c.Wait(ctx, func(s *admin.Status) bool { return len(s.Gateways) == 1 && len(s.Upgrade.Left) == 0 }))

	peerLinks := func() (links []string) {
		for _, n := range c.Nodes() {
			links = append(links, strings.Fields(shellIn(t, ".", "ss -Htn state established dst "+n.PeerAddr+" | awk '{print $3 $4}'"))...)
		}
		return links
	}
	before := peerLinks()
	succeeds(c.RunCLI(ctx, "upgrade", "--finish"))(t)
	noError(t, c.Wait(ctx, func(s *admin.Status) bool { return s.Level == format.Latest && s.Settled }))
	shopThrough(t, redis.Options{Addr: g.Addr}, "after the upgrade")
	kept := slices.DeleteFunc(peerLinks(), func(link string) bool { return !slices.Contains(before, link) })
	if want := 3 * 2 * 2; len(kept) < want { // for control and for replication, from each node to each other
		t.Errorf("%d links between nodes outlasted the raise, want %d", len(kept), want)
	}
}
