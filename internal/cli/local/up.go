package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/serve"
	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/cluster/admin"
)

// supervisor is one run of `baton up`.
type supervisor struct {
	*Settings
	client    *client.Client
	progress  func(line string)
	processes []*Process  // by node; nil for one that somebody else started
	gateway   *Process    // nil until it is started
	shipper   *Process    // nil without a standby
	standby   *supervisor // likewise
	reloads   <-chan struct{}
}

// Up starts the cluster, prints a line to out once it is healthy, and stops the
// nodes that it started when ctx ends. It passes SIGHUP on, and restarts no node that dies.
func Up(ctx context.Context, s *Settings, memory *settings.Memory, out io.Writer, progress func(line string)) error {
	if err := s.complete(memory); err != nil {
		return err
	}
	c, err := s.client()
	if err != nil {
		return err
	}
	u := &supervisor{Settings: s, client: c, progress: progress, processes: make([]*Process, s.Init.Nodes)}
	defer u.stop()
	ctx, u.reloads = hangups(ctx)
	if err := u.run(ctx, memory, out); ctx.Err() == nil {
		return err
	}
	return nil
}

func (u *supervisor) run(ctx context.Context, memory *settings.Memory, out io.Writer) error {
	if u.created() && !u.hasData() {
		fmt.Fprintf(out, "the first region is empty, and is loaded from the one at %s once that has been promoted\n", u.secondRegion().addrRange())
	}
	if err := u.startNodes(ctx); err != nil {
		return err
	}
	// Only now, so that a port that turned out to be taken can still be changed.
	if err := memory.Save(); err != nil {
		return err
	}
	if err := u.create(ctx); err != nil {
		return err
	}
	if u.Standby {
		if err := u.startStandby(ctx); err != nil {
			return fmt.Errorf("the standby: %w", err)
		}
	}
	if err := u.waitHealthy(ctx); err != nil {
		return err
	}
	standby := ""
	if u.Standby {
		if err := u.awaitStandby(ctx); err != nil {
			return fmt.Errorf("the standby: %w", err)
		}
		standby = ", standby at " + u.standby.addrRange()
	}
	scheme := "http"
	if u.node.TLSCert != "" {
		scheme = "https"
	}
	noGateway, gateway := u.startGateway(ctx), ""
	if noGateway == nil {
		gateway = ", gateway at " + u.gatewayAddr()
	}
	fmt.Fprintf(out, "ready: clients at %s%s, status page at %s://%s, data in %s\n",
		u.addrRange(), gateway+standby, scheme, settings.JoinAddr(loopback, u.Port+serve.HTTPOffset), u.Dir)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	watch := func(name string, p *Process, restart string) {
		watchers.Go(func() {
			select {
			case <-p.Exited():
				if ctx.Err() == nil {
					fmt.Fprintf(out, "%s; restart it with: baton %s\n", ended(name, p), restart)
				}
			case <-ctx.Done():
			}
		})
	}
	for i, p := range u.started {
		watch(name(i), p, "serve --dir "+u.nodeDir(i))
	}
	if noGateway == nil {
		watch("the gateway", u.gateway, strings.Join(u.gatewayArgs(), " "))
	} else {
		fmt.Fprintf(out, "there is no gateway at %s: %v\n", u.gatewayAddr(), noGateway)
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-u.reloads:
			for region := u; region != nil; region = region.standby {
				for _, p := range region.started {
					p.Signal(syscall.SIGHUP)
				}
			}
			if u.gateway != nil {
				u.gateway.Signal(syscall.SIGHUP)
			}
		}
	}
}

// started yields the nodes that this run started.
func (u *supervisor) started(yield func(int, *Process) bool) {
	for i, p := range u.processes {
		if p != nil && !yield(i, p) {
			return
		}
	}
}

func ended(name string, p *Process) string {
	if err := p.Wait(); err != nil {
		return fmt.Sprintf("%s has ended (%v)", name, err)
	}
	return name + " has stopped"
}

func (u *supervisor) startNodes(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	for i := range u.processes {
		if u.runsAlready(ctx, i) {
			continue
		}
		cmd := exec.Command(self, u.args(i)...)
		cmd.Env = CleanEnv(settings.Secrets...)
		if u.processes[i], err = Start(cmd, u.nodeDir(i)); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(u.processes, func(p *Process) bool { return p != nil }) {
		return fmt.Errorf("the cluster in %s is already running", u.Dir)
	}
	return u.eachStarted(ctx, func(ctx context.Context, _ int, p *Process) error { return p.WaitListening(ctx) })
}

// runsAlready reports whether node i was started by hand, or outlived an earlier run.
func (u *supervisor) runsAlready(ctx context.Context, i int) bool {
	if pid := serve.ReadPid(u.nodeDir(i)); pid == 0 || syscall.Kill(pid, 0) != nil {
		return false
	}
	node, err := u.client.At(u.addr(i)).Node(ctx)
	return err == nil && node.Name == name(i)
}

func (u *supervisor) eachStarted(ctx context.Context, f func(context.Context, int, *Process) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, p := range u.started {
		group.Go(func() error {
			if err := f(ctx, i, p); err != nil {
				return fmt.Errorf("%s: %w", name(i), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (u *supervisor) create(ctx context.Context) error {
	if u.created() {
		return nil
	}
	if err := u.eachStarted(ctx, func(ctx context.Context, i int, p *Process) error {
		return p.WaitAnswering(ctx, u.client.At(u.addr(i)))
	}); err != nil {
		return err
	}
	if _, err := u.client.Create(ctx, u.Init); err != nil {
		return err
	}
	return settings.WriteFile(filepath.Join(u.Dir.String(), createdFile), nil)
}

// waitHealthy carries on without a node that fails to load its folder, since the
// others may hold enough copies. It gives up only when none is left.
func (u *supervisor) waitHealthy(ctx context.Context) error {
	var running, gone []string
	err := u.client.Watch(ctx, func(status *admin.Status, err error) bool {
		running, gone = nil, nil
		for i, p := range u.started {
			if p.Running() {
				running = append(running, name(i))
			} else {
				gone = append(gone, ended(name(i), p))
			}
		}
		awaited := func(n admin.Node) bool { return !n.Up && slices.Contains(running, n.Name) }
		if len(running) == 0 || status != nil && status.Complete && !slices.ContainsFunc(status.Nodes, awaited) {
			return true
		}
		u.progress(strings.Join(append([]string{"waiting: " + client.Describe(status, err)}, gone...), "; "))
		return false
	})
	if err == nil && len(running) == 0 {
		return errors.New(strings.Join(gone, "; "))
	}
	return err
}

func (u *supervisor) stop() {
	if u.gateway != nil {
		_ = u.gateway.Terminate() // first, while the nodes can still answer what it has begun
	}
	if u.shipper != nil {
		_ = u.shipper.Terminate()
	}
	var stopping sync.WaitGroup
	if u.standby != nil {
		stopping.Go(u.standby.stop)
	}
	for _, p := range u.started {
		stopping.Go(func() { _ = p.Terminate() }) // a node's log says how it ended
	}
	stopping.Wait()
}
