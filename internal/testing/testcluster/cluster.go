// Package testcluster runs a real cluster, one process a node, for tests and
// benchmarks to use and to break. Tests call New; plain programs call Start and Close.
package testcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/local"
	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
)

// patience bounds each wait whose context has no deadline.
const patience = 2 * time.Minute

// Options describe a cluster. The zero value is four nodes with 1,024 partitions.
type Options struct {
	Nodes, Partitions, Copies, MinCopies int
	// Level is the format level at which it begins. Zero is the latest.
	Level format.Level
	// NoInit starts the nodes and creates no cluster.
	NoInit bool
	// NoStart does not even start them.
	NoStart bool
	// Wired puts a proxy in every link between nodes, so that links can be cut. Node i is then named node-00<i>.
	Wired bool
	// RoundTrip is what those proxies add to one.
	RoundTrip time.Duration
	// WatchTrims measures each node whenever it gives up history, for Trims. The nodes then log all, as JSON.
	WatchTrims bool

	// Binary is the program to run. Without it ./cmd/baton is built, with Race and Tags.
	Binary string
	Race   bool
	Tags   string

	// Dir holds the nodes' folders. Without it a temporary one is made, and removed by Close.
	Dir string
	// Flags are added to every `baton serve`, and Env to its environment and the CLI's.
	Flags, Env []string
	// Prepare is called before a node first starts, when its addresses are known.
	// It may set the node's Flags and CPUs.
	Prepare func(*Node)
	// Login has the credentials for the cluster's own requests. Its Addrs are ignored.
	Login client.Options
}

// Cluster is a set of nodes. It is safe for concurrent use.
type Cluster struct {
	options      Options
	tempDir      string
	network      *network
	damaged      atomic.Bool
	stopWatching func()

	mu              sync.Mutex
	nodes, gateways []*Node
}

// New starts a cluster that lasts as long as the test. The test fails if a node
// exits unasked, and a failed test shows the end of each node's log.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	c, err := Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(c.Logs(40))
		}
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// Start starts a cluster and returns once it is settled.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	options.Nodes = cmp.Or(options.Nodes, 4)
	init, err := client.CompleteInit(admin.Init{
		Nodes: options.Nodes, Partitions: cmp.Or(options.Partitions, client.DefaultPartitions),
		Copies: options.Copies, MinCopies: options.MinCopies, Level: options.Level,
	})
	if err != nil {
		return nil, err
	}
	if options.Binary == "" {
		if options.Binary, err = Build(options.Race, options.Tags); err != nil {
			return nil, err
		}
	}
	c := &Cluster{options: options, network: newNetwork()}
	c.network.delay = options.RoundTrip / 2
	if options.Dir == "" {
		if c.tempDir, err = os.MkdirTemp("", "baton-cluster-"); err != nil {
			return nil, err
		}
		c.options.Dir = c.tempDir
	}
	if options.WatchTrims {
		c.options.Flags = slices.Concat(options.Flags, []string{"--log-format", "json", "--log-level", "debug"})
		c.stopWatching = c.watchTrims()
	}
	if err := c.start(ctx, init); err != nil {
		return nil, errors.Join(fmt.Errorf("start a cluster: %w\n%s", err, c.Logs(20)), c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, init admin.Init) error {
	for range init.Nodes {
		if _, err := c.newNode(); err != nil {
			return err
		}
	}
	if c.options.NoStart {
		return nil
	}
	var group errgroup.Group
	for _, n := range c.Nodes() {
		group.Go(func() error { return n.Restart(ctx) })
	}
	if err := group.Wait(); err != nil || c.options.NoInit {
		return err
	}
	if _, err := c.Client().Create(ctx, init); err != nil {
		return err
	}
	return c.WaitSettled(ctx)
}

// AddNode starts another node, which joins by itself. It returns once the node answers.
func (c *Cluster) AddNode(ctx context.Context, flags ...string) (*Node, error) {
	n, err := c.newNode()
	if err != nil {
		return nil, err
	}
	n.Flags = append(n.Flags, flags...)
	return n, n.Restart(ctx)
}

// UseBinary changes the program that nodes and commands run from their next start. Nothing else may use the cluster meanwhile.
func (c *Cluster) UseBinary(path string) { c.options.Binary = path }

// Nodes returns every node that was ever started. Node i is named n<i>.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Node returns node i.
func (c *Cluster) Node(i int) *Node { return c.Nodes()[i] }

// Named returns the node with a name that Status gave, or nil.
func (c *Cluster) Named(name string) *Node {
	for _, n := range c.Nodes() {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// Addrs returns the nodes' client addresses.
func (c *Cluster) Addrs() (addrs []string) {
	for _, n := range c.Nodes() {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// Client returns a client for operators' requests.
func (c *Cluster) Client() *client.Client {
	options := c.options.Login
	options.Addrs = c.Addrs()
	return client.New(options)
}

// Status returns the cluster's state.
func (c *Cluster) Status(ctx context.Context) (*admin.Status, error) { return c.Client().Status(ctx) }

// WaitHealthy waits until every partition serves with all its copies, and the
// cluster has noticed which nodes are running.
func (c *Cluster) WaitHealthy(ctx context.Context) error {
	return c.Wait(ctx, func(s *admin.Status) bool { return s.Healthy && c.Agrees(s) })
}

// WaitSettled is WaitHealthy, and also waits until every role is where the plan wants it.
func (c *Cluster) WaitSettled(ctx context.Context) error {
	return c.Wait(ctx, func(s *admin.Status) bool { return s.Settled && c.Agrees(s) })
}

// Agrees reports whether a status knows which nodes are running. It keeps a wait from passing on the
// health of the moment before a fault or a join.
func (c *Cluster) Agrees(s *admin.Status) bool {
	for _, n := range c.Nodes() {
		i := slices.IndexFunc(s.Nodes, func(listed admin.Node) bool { return listed.Name == n.Name })
		if up := i >= 0 && s.Nodes[i].Up; up != n.Up() {
			return false
		}
	}
	return true
}

// Wait polls the status until done accepts it.
func (c *Cluster) Wait(ctx context.Context, done func(*admin.Status) bool) error {
	ctx, cancel := bounded(ctx)
	defer cancel()
	last := "no status yet"
	var crash error
	err := c.Client().Watch(ctx, func(s *admin.Status, err error) bool {
		last, crash = client.Describe(s, err), c.crashes()
		return crash != nil || s != nil && done(s)
	})
	if err != nil {
		return fmt.Errorf("%w: %s", err, last)
	}
	return crash
}

func bounded(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, patience)
}

// Command returns `baton args…` aimed at this cluster through BATON_ADDR, not yet started.
func (c *Cluster) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.options.Binary, args...)
	cmd.Env = append(c.env(), settings.EnvName("addr")+"="+strings.Join(c.Addrs(), ","))
	cmd.SysProcAttr = EndWithParent()
	return cmd
}

// RunCLI runs Command and returns its standard output. An error includes its standard error.
func (c *Cluster) RunCLI(ctx context.Context, args ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := c.Command(ctx, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("baton %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return string(out), err
}

func (c *Cluster) env() []string {
	return slices.Concat(local.CleanEnv(), []string{"GORACE=halt_on_error=1"}, c.options.Env)
}

// Logs returns the last lines of each node's log.
func (c *Cluster) Logs(lines int) string {
	var all strings.Builder
	for _, n := range c.processes() {
		fmt.Fprintf(&all, "--- %s\n%s\n", n.Name, local.LogTail(n.Dir, lines))
	}
	return all.String()
}

func (c *Cluster) crashes() (err error) {
	for _, n := range c.processes() {
		err = errors.Join(err, n.crashes())
	}
	return err
}

// Close kills the nodes and cleans up. It reports any node that exited unasked.
func (c *Cluster) Close() error {
	if c.stopWatching != nil {
		c.stopWatching()
	}
	for _, n := range c.processes() {
		n.Kill()
		if n.releasePorts(); n.proxy != nil {
			n.proxy.releaseBack()
		}
	}
	c.network.closeAll()
	return errors.Join(c.crashes(), os.RemoveAll(c.tempDir))
}
