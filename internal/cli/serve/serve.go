package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/cli/web"
	"example.com/baton/internal/control/agent"
	"example.com/baton/internal/front/audit"
	"example.com/baton/internal/node"
	"example.com/baton/internal/platform/system"
)

// stopTimeout is well above the time that handing roles over takes. Exiting without is safe.
const stopTimeout = 15 * time.Second

// Run runs a node until ctx ends or the node fails. The process should then exit. SIGHUP reloads its settings.
func Run(ctx context.Context, s *Settings, memory *settings.Memory, version string, logTo io.Writer) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP) // for good, or one could kill a node that is stopping
	log := s.queueLog(logTo)
	defer log.Flush()
	return run(ctx, s, memory, version, log, startNode, hangups)
}

func run(ctx context.Context, s *Settings, memory *settings.Memory, version string, logTo io.Writer, start startFunc, hangups <-chan os.Signal) error {
	p, err := s.plan(version, logTo)
	if err != nil {
		return err
	}
	if err := p.plaintext.exposure(); err != nil {
		return fmt.Errorf("the node may not serve clients unencrypted: %w", err)
	}
	s.Name = p.config.Name // a new address must not rename the node
	if err := memory.Fix("name"); err != nil {
		return err
	}

	dir := s.Dir.String()
	h, err := system.Open(dir, p.peerTLS)
	if err != nil {
		return err
	}
	// h is never closed: a failed node's threads may write until the process ends, so the lock must last as long.
	m, err := measure(h.Disk())
	if err != nil {
		return err
	}
	r := &reloader{settings: s, started: p, memory: memory, host: h, machine: m, log: p.config.Log}
	r.current.Store(p.credentials)
	p.config.Users, p.config.Secrets = r.users, r.secrets
	p.config.Audit = audit.New(r.users, p.config.Log, s.logger(sheddableOf(logTo), p.logLevel).With("node", p.config.Name))
	defer p.config.Audit.Flush()
	if err := node.CheckFolder(h, p.config); err != nil {
		return err
	}
	if err := guardFolder(dir, p.Users); err != nil {
		return err
	}
	s.size(&p.config, m)
	fitDescriptors(&p.config)
	p.config.TLS, p.config.Throttle = p.clientTLS != nil, system.Throttle()
	if err := system.LeaveMemoryToHeir(); err != nil {
		p.config.Log.Warn("if this node is killed, its peers may notice only its silence", "error", err)
	}
	s.tuneRuntime(&p.config, m)
	go tendHeap(ctx, newHugePages())

	port, err := system.Bind(p.clients.listen.String())
	if err != nil {
		return fmt.Errorf("client port: %w", err)
	}
	clients := system.Port{TLS: r.clientTLS(), Plaintext: s.AllowPlaintext}.On(port)
	defer clients.Close()
	peers, err := system.Listen(p.peers.listen.String(), r.peerTLS())
	if err != nil {
		return fmt.Errorf("peer port: %w", err)
	}
	defer peers.Close()
	site, err := p.serveHTTP(r.clientTLS())
	if err != nil {
		return fmt.Errorf("HTTP port: %w", err)
	}
	defer site.Close()

	// Only the folder's owner writes to it, and only settings that got this far.
	keepTrying, err := remember(memory, p.config.Log)
	if err != nil {
		return err
	}
	go keepTrying(ctx)
	if err := writePid(dir); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		p.config.Log.Warn("cannot write the pid file", "error", err)
	} else if err != nil {
		return err
	}
	defer os.Remove(pidPath(dir))

	c := p.config
	c.Log.Info("starting", "version", version, "dir", dir, "clients", c.Addr, "peers", c.PeerAddr, "http", c.HTTPAddr,
		"tls", p.clientTLS != nil, "workers", c.Workers, "memory_limit", c.MemoryLimit, "history_budget", c.HistoryBudget)
	for _, name := range memory.Forgotten {
		c.Log.Warn("other logins were given, so the folder has forgotten these", "setting", name)
	}
	reloads := func(n runningNode) { r.run(ctx, hangups, n) }
	if err := p.supervise(ctx, site, reloads, func() (runningNode, error) { return start(h, c, clients, peers) }); err != nil {
		c.Log.Error("exiting", "error", err)
		return err
	}
	c.Log.Info("stopped")
	return nil
}

func (p *plan) serveHTTP(secured *tls.Config) (*web.Server, error) {
	l, err := net.ListenTCP("tcp", p.http.listen)
	if err != nil {
		return nil, err
	}
	name, _ := p.http.advertise.Split()
	site := web.New(web.Config{Users: p.config.Users, Hosts: []string{name}, Version: p.config.Version, Log: p.config.Log, Audit: p.config.Audit})
	go site.Serve(l, secured) //nolint:errcheck // it retries failed accepts, and ends when closed
	return site, nil
}

// supervise sees the node through its life. A signal need not wait for a long
// load, because a node survives being cut short at any point.
func (p *plan) supervise(ctx context.Context, site *web.Server, reloads func(runningNode), start func() (runningNode, error)) error {
	var n runningNode
	started := make(chan error, 1)
	go func() {
		var err error
		if n, err = start(); err == nil {
			err = site.Attach(n)
		}
		started <- err
	}()
	select {
	case err := <-started:
		if err != nil {
			return err
		}
	case <-ctx.Done():
		return nil
	}

	go reloads(n)
	select {
	case err := <-n.Failed():
		if errors.Is(err, agent.ErrRemoved) { // no failure, so a supervisor should not restart it
			p.config.Log.Warn("stopping", "cause", err)
			n.Stop()
			return nil
		}
		return err
	case <-ctx.Done():
	}
	p.config.Log.Info("stopping", "cause", context.Cause(ctx))
	stopped := make(chan struct{})
	go func() {
		n.Stop()
		close(stopped)
	}()
	select {
	case <-stopped:
		return nil
	case <-time.After(stopTimeout):
		return errors.New("the node did not stop in time")
	}
}
