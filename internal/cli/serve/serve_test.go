package serve

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"

	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/auth/authtest"
	"example.com/baton/internal/node"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
)

const goodSecret = "0123456789abcdef"

func parse(t *testing.T, dir, args string) (*Settings, *settings.Memory) {
	t.Helper()
	s, flags := new(Settings), pflag.NewFlagSet("", pflag.ContinueOnError)
	s.Declare(flags)
	if err := flags.Parse(append(strings.Fields(args), "--dir", dir)); err != nil {
		t.Fatal(err)
	}
	memory, err := settings.Load(flags)
	if err != nil {
		t.Fatal(err)
	}
	return s, memory
}

// planOf binds no port, so it can be given any address.
func planOf(t *testing.T, args string) (*plan, error) {
	t.Helper()
	s, _ := parse(t, t.TempDir(), args)
	return s.plan("test", io.Discard)
}

func TestAddresses(t *testing.T) {
	t.Setenv("BATON_PASSWORD", "password")
	t.Setenv("BATON_SECRET", goodSecret)
	for args, want := range map[string]string{
		"":                                     "127.0.0.1:7000 127.0.0.1:8000 127.0.0.1:9000 []",
		"--listen [::1]:10 --join [::1]:10-11": "[::1]:10 [::1]:1010 [::1]:2010 [[::1]:1011]",
		"--listen :10 --advertise a:20":        "a:20 a:1020 a:2020 []",
		"--peer-listen 127.0.0.2:5 --peer-join b:6":                          "127.0.0.1:7000 127.0.0.2:5 127.0.0.1:9000 [b:6]",
		"--advertise a:20 --http-listen 0.0.0.0:80 --peer-advertise proxy:1": "a:20 proxy:1 a:80 []",
	} {
		p, err := planOf(t, args)
		if err != nil {
			t.Fatalf("%s: %v", args, err)
		}
		if c := p.config; fmt.Sprint(c.Addr, " ", c.PeerAddr, " ", c.HTTPAddr, " ", c.Join) != want || c.Name != c.Addr {
			t.Errorf("%s: got %+v and %v, want %s", args, c.Profile, c.Join, want)
		}
	}
}

func TestRefusals(t *testing.T) {
	for _, c := range []struct{ password, secret, args, want string }{
		{"", "", "--listen 192.0.2.1:7000", "password (BATON_PASSWORD, --password-file or --users-file) and a cluster secret"},
		{"password", "", "--listen 192.0.2.1:7000", "needs a cluster secret"},
		{"", goodSecret, "--listen 192.0.2.1:7000", "needs a client password"},
		{"", "", "--peer-listen 192.0.2.1:8000", "can reach 192.0.2.1:8000"},
		{"", "", "--http-listen :9000", "can reach :9000"},
		{"password", goodSecret, "--listen 0.0.0.0:7000", "set --advertise"},
		{"password", goodSecret, "--peer-advertise [::]:8000", "set --peer-advertise"},
		{"password", "short", "", "at least 16 bytes"},
		{"", "", "--users-file " + os.DevNull, "lists no user"},
		{"", "", "--password-file " + os.DevNull, "must hold one line"},
		{"", "", "--listen 127.0.0.1:65000", "set --peer-listen"},
		{"", "", "--name a,b", "--name"},
		{"", "", "--tls-cert cert.pem", "--tls-key"},
		{"", "", "--memory-limit 4", "--memory-limit"},
		{"", "", "--journal-size 1MiB", "--journal-size"},
		{"", "", "--failure-timeout 1ms", "--failure-timeout"},
		{"", "", "--log-level loud", "--log-level"},
	} {
		t.Setenv("BATON_PASSWORD", c.password)
		t.Setenv("BATON_SECRET", c.secret)
		if _, err := planOf(t, c.args); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestDefaultsFitTheMachine(t *testing.T) {
	big := machine{cores: 64, memory: 64 << 30, disk: 100 << 30}
	for args, want := range map[string][3]int64{
		"":                        {32, 32 << 30, 8 << 30},
		"--nodes-per-machine 4":   {16, 8 << 30, 2560 << 20},
		"--nodes-per-machine 128": {1, (256 << 20) / 5 * 4, 80 << 20},
		"--nodes-per-machine 80":  {1, (32 << 30) / 80, 128 << 20},
		"--nodes-per-machine 4 --workers 3 --memory-limit 1GiB --history-budget 20GiB": {3, 1 << 30, 20 << 30},
	} {
		var c node.Config
		s, _ := parse(t, t.TempDir(), args)
		if s.size(&c, big); [3]int64{int64(c.Workers), c.MemoryLimit, c.HistoryBudget} != want {
			t.Errorf("%s: got %+v, want %v", args, c, want)
		}
	}
}

type scriptedNode struct {
	runningNode
	config   node.Config
	failed   chan error
	attached chan struct{}
	stopped  bool
	hangups  chan os.Signal
}

func (n *scriptedNode) Failed() <-chan error    { close(n.attached); return n.failed }
func (n *scriptedNode) Stop()                   { n.stopped = true }
func (n *scriptedNode) Reconfigure(node.Limits) {}
func (n *scriptedNode) Ready() error            { return nil }
func (n *scriptedNode) Collector() prometheus.Collector {
	return prometheus.NewGauge(prometheus.GaugeOpts{Name: "scripted"})
}

// serving runs a node until the function that it returns is called, with a fault or with nil for a signal.
func serving(t *testing.T, dir, args string, log io.Writer) (*scriptedNode, func(fault error) error) {
	s, memory := parse(t, dir, args)
	n := &scriptedNode{failed: make(chan error), attached: make(chan struct{}), hangups: make(chan os.Signal)}
	ctx, signal := context.WithCancel(t.Context())
	t.Cleanup(signal)
	done := make(chan error)
	var process host.Host
	go func() {
		done <- run(ctx, s, memory, "test", log, func(h host.Host, config node.Config, _, _ host.Listener) (runningNode, error) {
			process, n.config = h, config
			return n, nil
		}, n.hangups)
	}()
	select {
	case err := <-done:
		t.Fatal(err)
	case <-n.attached:
	}
	return n, func(fault error) error {
		defer process.(*system.Host).Close() // as its exit would
		if fault != nil {
			n.failed <- fault
		} else {
			signal()
		}
		return <-done
	}
}

// freePorts draws them from above those of package testcluster, and below those that kernels give to connections.
func freePorts(t *testing.T) (args string) {
	for _, flag := range []string{"--listen", "--peer-listen", "--http-listen"} {
		l, err := net.Listener(nil), errors.New("no port was tried")
		for port := 30_000 + rand.IntN(2000); err != nil && port < 32_768; port++ {
			l, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		}
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		args += fmt.Sprintf(" %s %s", flag, l.Addr())
	}
	return args
}

func TestANodesLife(t *testing.T) {
	dir, ca := t.TempDir(), authtest.New(t)
	var log bytes.Buffer
	t.Setenv("BATON_PASSWORD", "hunter2")
	t.Setenv("BATON_SECRET", goodSecret)
	first, end := serving(t, dir, fmt.Sprintf("%s --zone a --tls-cert %s --tls-key %s --tls-ca %s", freePorts(t), ca.CertFile, ca.KeyFile, ca.CAFile), &log)
	t.Setenv("BATON_PASSWORD", "")
	t.Setenv("BATON_SECRET", "")

	s, memory := parse(t, dir, "--zone intruder")
	if err := Run(t.Context(), s, memory, "test", io.Discard); !errors.Is(err, system.ErrInUse) || ReadPid(dir) != os.Getpid() {
		t.Errorf("a second node got %v, and left pid %d", err, ReadPid(dir))
	}
	trust, err := auth.ClientTLS(ca.CAFile)
	if err != nil {
		t.Fatal(err)
	}
	browser := http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
	if response, err := browser.Get("https://" + first.config.HTTPAddr + "/readyz"); err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
		t.Errorf("/readyz gave %v, %v", response, err)
	}
	if err := end(nil); err != nil || !first.stopped || ReadPid(dir) != 0 {
		t.Errorf("a signal gave %v, stopped %t, pid %d", err, first.stopped, ReadPid(dir))
	}

	again, end := serving(t, dir, "", &log)
	if c := again.config; c.Profile != first.config.Profile || !slices.Equal(c.Secrets(), []string{goodSecret}) ||
		c.Users().Authenticate("default", "") != 0 || c.Users().Authenticate("default", "hunter2") != auth.All {
		t.Errorf("a bare restart gave %+v", c)
	}
	fault := errors.New("sync failed")
	if err := end(fault); !errors.Is(err, fault) || again.stopped {
		t.Errorf("a fault gave %v, stopped %t", err, again.stopped)
	}

	moved, end := serving(t, dir, freePorts(t), &log)
	if err := end(nil); err != nil || moved.config.Name != first.config.Name {
		t.Errorf("a new address gave %v and the name %s", err, moved.config.Name)
	}
	if text := log.String(); !strings.Contains(text, "sync failed") || strings.Contains(text, "hunter2") || strings.Contains(text, goodSecret) {
		t.Errorf("the log lacks the fault or holds a secret:\n%s", text)
	}
}

func TestAGatewaysDefaultsFitItsMemory(t *testing.T) {
	for memory, want := range map[int64][2]int64{100 << 20: {64 << 20, 1024}, 256 << 20: {64 << 20, 4096}, 640 << 20: {256 << 20, 16000}, 64 << 30: {512 << 20, 16000}} {
		var s GatewaySettings
		if s.size(machine{cores: 1, memory: memory}); [2]int64{int64(s.BufferLimit), int64(s.MaxConnections)} != want {
			t.Errorf("in %d MiB it has %s for %d connections", memory>>20, s.BufferLimit, s.MaxConnections)
		}
	}
	set := GatewaySettings{BufferLimit: 1 << 30, MaxConnections: 7}
	if set.size(machine{cores: 1, memory: 256 << 20}); set.BufferLimit != 1<<30 || set.MaxConnections != 7 {
		t.Errorf("its settings became %s and %d", set.BufferLimit, set.MaxConnections)
	}
}
