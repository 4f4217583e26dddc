package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/admin"
	"example.com/baton/internal/auth"
	"example.com/baton/internal/client"
	"example.com/baton/internal/serve"
	"example.com/baton/internal/settings"
)

const loopback = "127.0.0.1"

// createdFile marks a folder whose cluster exists. Nodes that have all lost their
// disks must not be given a new, empty cluster as if nothing had happened.
const createdFile = "created"

// Settings is everything that an operator can say to `baton up`.
type Settings struct {
	Dir, Config settings.Path
	Port, Zones int
	Init        admin.Init
	node        serve.Common
	nodeFlags   *pflag.FlagSet // those that declare node
}

// Declare adds the settings to flags, except for those of Init's layout.
func (s *Settings) Declare(flags *pflag.FlagSet) {
	s.Dir = "baton-data"
	flags.Var(&s.Dir, "dir", "folder that holds the nodes' folders")
	flags.IntVar(&s.Init.Nodes, "nodes", 4, "number of nodes")
	flags.IntVar(&s.Port, "port", 7000, "the first node's client port")
	flags.IntVar(&s.Zones, "zones", 0, "deal the nodes into this many zones")
	flags.Var(&s.Config, "config", "YAML, TOML or JSON file of settings")
	s.nodeFlags = pflag.NewFlagSet("node", pflag.ContinueOnError)
	s.nodeFlags.SortFlags = false
	s.node.Declare(s.nodeFlags)
	flags.AddFlagSet(s.nodeFlags)
}

func (s *Settings) complete(memory *settings.Memory) (err error) {
	if s.Init, err = client.CompleteInit(s.Init); err != nil {
		return cmp.Or(memory.Fix("nodes"), err)
	}
	if err := memory.Fix("nodes", "partitions", "copies", "min-copies", "port", "zones"); err != nil {
		return err
	}
	if highest := math.MaxUint16 - serve.HTTPOffset - s.Init.Nodes + 1; s.Port < 1 || s.Port > highest {
		return fmt.Errorf("--port must be from 1 to %d, not %d", highest, s.Port)
	}
	if s.Zones < 0 || s.Zones > s.Init.Nodes {
		return fmt.Errorf("--zones must be from 0 to the number of nodes, %d, not %d", s.Init.Nodes, s.Zones)
	}
	return s.node.Check()
}

func (s *Settings) addr(i int) string { return settings.JoinAddr(loopback, s.Port+i).String() }

func (s *Settings) addrRange() string {
	if s.Init.Nodes == 1 {
		return s.addr(0)
	}
	return s.addr(0) + "-" + strconv.Itoa(s.Port+s.Init.Nodes-1)
}

func name(i int) string { return "n" + strconv.Itoa(i) }

func (s *Settings) nodeDir(i int) string { return filepath.Join(s.Dir.String(), name(i)) }

// args names the other nodes in --join, so that a node whose folder was wiped comes back.
func (s *Settings) args(i int) []string {
	args := []string{
		"serve", "--dir=" + s.nodeDir(i), "--name=" + name(i), "--listen=" + s.addr(i),
		"--join=" + s.addrRange(), "--nodes-per-machine=" + strconv.Itoa(s.Init.Nodes),
	}
	if s.Zones > 0 {
		args = append(args, "--zone=z"+strconv.Itoa(i%s.Zones))
	}
	// Defaults are passed too, to replace what a node remembers of an earlier run.
	s.nodeFlags.VisitAll(func(f *pflag.Flag) {
		secret, isFile := strings.CutSuffix(f.Name, "-file")
		inEnv := isFile && slices.Contains(settings.Secrets, secret) && os.Getenv(settings.EnvName(secret)) != ""
		if f.Value.String() != "" || !inEnv {
			args = append(args, "--"+f.Name+"="+f.Value.String())
		}
	})
	return args
}

func (s *Settings) client() (*client.Client, error) {
	password, err := settings.Secret("password", s.node.PasswordFile)
	if err != nil {
		return nil, err
	}
	if password == "" && s.node.UsersFile != "" {
		return nil, errors.New("with --users-file, baton up needs a password of its own to log in with: set BATON_PASSWORD or --password-file")
	}
	options := client.Options{Password: password}
	for i := range s.Init.Nodes {
		options.Addrs = append(options.Addrs, s.addr(i))
	}
	if s.node.TLSCA != "" {
		options.TLS, err = auth.ClientTLS(s.node.TLSCA.String())
	}
	return client.New(options), err
}

// CleanEnv returns this process's environment without Baton's settings, but for those named.
func CleanEnv(keep ...string) []string {
	env := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, settings.EnvPrefix) })
	for _, name := range keep {
		if value := os.Getenv(settings.EnvName(name)); value != "" {
			env = append(env, settings.EnvName(name)+"="+value)
		}
	}
	return env
}

// supervisor is one run of `baton up`.
type supervisor struct {
	*Settings
	client    *client.Client
	progress  func(line string)
	processes []*Process // by node; nil for one that somebody else started
}

// Up starts the cluster, prints a line to out once it is healthy, and stops the
// nodes that it started when ctx ends. It restarts no node that dies.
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
	if err := u.run(ctx, memory, out); ctx.Err() == nil {
		return err
	}
	return nil
}

func (u *supervisor) run(ctx context.Context, memory *settings.Memory, out io.Writer) error {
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
	if err := u.waitHealthy(ctx); err != nil {
		return err
	}
	scheme := "http"
	if u.node.TLSCert != "" {
		scheme = "https"
	}
	fmt.Fprintf(out, "ready: clients at %s, status page at %s://%s, data in %s\n",
		u.addrRange(), scheme, settings.JoinAddr(loopback, u.Port+serve.HTTPOffset), u.Dir)
	var watchers sync.WaitGroup
	for i, p := range u.started {
		watchers.Go(func() {
			select {
			case <-p.Exited():
				if ctx.Err() == nil {
					fmt.Fprintf(out, "%s; restart it with: baton serve --dir %s\n", ended(i, p), u.nodeDir(i))
				}
			case <-ctx.Done():
			}
		})
	}
	watchers.Wait()
	<-ctx.Done()
	return nil
}

// started yields the nodes that this run started.
func (u *supervisor) started(yield func(int, *Process) bool) {
	for i, p := range u.processes {
		if p != nil && !yield(i, p) {
			return
		}
	}
}

func ended(i int, p *Process) string {
	if err := p.Wait(); err != nil {
		return fmt.Sprintf("%s has ended (%v)", name(i), err)
	}
	return name(i) + " has stopped"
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
	marker := filepath.Join(u.Dir.String(), createdFile)
	if _, err := os.Stat(marker); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := u.eachStarted(ctx, func(ctx context.Context, i int, p *Process) error {
		return p.WaitAnswering(ctx, u.client.At(u.addr(i)))
	}); err != nil {
		return err
	}
	if _, err := u.client.Create(ctx, u.Init); err != nil {
		return err
	}
	return settings.WriteFile(marker, nil)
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
				gone = append(gone, ended(i, p))
			}
		}
		awaited := func(n admin.Node) bool { return !n.Up && slices.Contains(running, n.Name) }
		if len(running) == 0 || status != nil && status.Healthy && !slices.ContainsFunc(status.Nodes, awaited) {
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
	var stopping sync.WaitGroup
	for _, p := range u.started {
		stopping.Go(func() { _ = p.Terminate() }) // a node's log says how it ended
	}
	stopping.Wait()
}
