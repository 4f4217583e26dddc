package rig

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/cli/local"
)

const (
	copies   = 3
	loopback = "127.0.0.1"
)

// Mode is a way to run Valkey.
type Mode struct {
	name    string
	flags   []string
	waitAOF bool
}

// The modes. None takes snapshots or rewrites its log.
var (
	// Durable syncs each write on three copies, as Baton does.
	Durable = Mode{"Valkey, synced on 3 copies", []string{"--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0"}, true}
	// Volatile acknowledges a write from one node's memory.
	Volatile = Mode{"Valkey, no durability", nil, false}
	// Impatient is Volatile, and quick to fail over.
	Impatient = Mode{"Valkey, no durability, 500 ms node timeout", []string{"--cluster-node-timeout", "500"}, false}
)

// Valkeys returns Valkey Cluster in a mode, once for each number of shards.
func (r *Rig) Valkeys(mode Mode, shards ...int) (systems []System) {
	if r.valkey == "none" {
		return nil
	}
	for _, n := range shards {
		systems = append(systems, System{
			Name: mode.name, Variant: fmt.Sprintf("%d shards", n), WaitAOF: mode.waitAOF,
			start: func(ctx context.Context, dir string) (Cluster, error) {
				v := &valkey{}
				if err := v.start(ctx, r, mode, n, dir); err != nil {
					return nil, errors.Join(err, v.Close())
				}
				return v, nil
			},
		})
	}
	return systems
}

type valkey struct{ nodes []*valkeyNode }

type valkeyNode struct {
	*redis.Client
	dir     string
	args    []string
	process *local.Process
}

// start makes node i a copy of shard i mod shards.
func (v *valkey) start(ctx context.Context, r *Rig, mode Mode, shards int, dir string) error {
	for i := range shards * copies {
		port := strconv.Itoa(r.port + i)
		n := &valkeyNode{dir: filepath.Join(dir, port), Client: redis.NewClient(&redis.Options{Addr: net.JoinHostPort(loopback, port)})}
		n.args = slices.Concat([]string{
			"--cpu-list", r.serverCPUs, r.valkey, "--bind", loopback, "--port", port, "--dir", n.dir, "--cluster-enabled", "yes",
			"--save", "", "--maxclients", "15000", "--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0",
		}, mode.flags)
		v.nodes = append(v.nodes, n)
		if err := errors.Join(os.Mkdir(n.dir, 0o700), n.Restart(ctx)); err != nil {
			return err
		}
		if i < shards {
			first, last := i*load.Slots/shards, (i+1)*load.Slots/shards-1
			if err := errors.Join(n.Do(ctx, "CLUSTER", "SET-CONFIG-EPOCH", i+1).Err(), n.ClusterAddSlotsRange(ctx, first, last).Err()); err != nil {
				return err
			}
		}
	}
	for i, n := range v.nodes {
		for other := range i {
			if err := n.ClusterMeet(ctx, loopback, strconv.Itoa(r.port+other)).Err(); err != nil {
				return err
			}
		}
	}
	for i, n := range v.nodes[shards:] {
		id, err := v.nodes[i%shards].ClusterMyID(ctx).Result()
		if err == nil {
			err = eventually(ctx, func() error { return n.ClusterReplicate(ctx, id).Err() })
		}
		if err != nil {
			return err
		}
	}
	return v.WaitSettled(ctx)
}

func eventually(ctx context.Context, try func() error) error {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if err := try(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (v *valkey) Addrs() (addrs []string) {
	for _, n := range v.nodes {
		addrs = append(addrs, n.Options().Addr)
	}
	return addrs
}

func (v *valkey) Processes() (nodes []Node) {
	for _, n := range v.nodes {
		nodes = append(nodes, n)
	}
	return nodes
}

func (v *valkey) Actives(ctx context.Context) (nodes []Node, controller Node, err error) {
	for _, n := range v.nodes {
		info, err := n.Info(ctx, "replication").Result()
		if err != nil {
			return nil, nil, err
		}
		if strings.Contains(info, "role:master") {
			nodes = append(nodes, n)
		}
	}
	return nodes, nil, nil
}

func (v *valkey) WaitSettled(ctx context.Context) error {
	return eventually(ctx, func() error {
		for _, n := range v.nodes {
			info := n.Info(ctx, "replication", "persistence").Val()
			view := n.ClusterNodes(ctx).Val()
			linked := strings.Contains(info, "master_link_status:up") || strings.Count(info, "state=online") == copies-1
			rewriting := strings.Contains(info, "aof_rewrite_in_progress:1") || strings.Contains(info, "aof_rewrite_scheduled:1")
			agreed := strings.Count(view, "slave") == len(v.nodes)/copies*(copies-1) && !strings.Contains(view, "fail")
			if !linked || rewriting || !agreed || !strings.Contains(n.ClusterInfo(ctx).Val(), "cluster_state:ok") {
				return fmt.Errorf("%s has not settled:\n%s", n.Options().Addr, view)
			}
		}
		return nil
	})
}

func (v *valkey) Close() (err error) {
	for _, n := range v.nodes {
		n.Kill()
		err = errors.Join(err, n.Close())
	}
	return err
}

func (n *valkeyNode) Pid() int { return n.process.Pid() }
func (n *valkeyNode) Freeze()  { n.process.Signal(syscall.SIGSTOP) }
func (n *valkeyNode) Thaw()    { n.process.Signal(syscall.SIGCONT) }

func (n *valkeyNode) Kill() {
	if n.process != nil {
		n.process.Signal(syscall.SIGKILL)
		<-n.process.Exited()
	}
}

// Restart waits for the node's own log to say that it listens, lest a stranger on its port be used.
func (n *valkeyNode) Restart(ctx context.Context) (err error) {
	n.Kill()
	if err := os.RemoveAll(local.LogPath(n.dir)); err != nil {
		return err
	}
	if n.process, err = local.Start(exec.Command("taskset", n.args...), n.dir); err != nil {
		return err
	}
	for ; n.process.Running() && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if strings.Contains(string(local.LogTail(n.dir, 200)), "Ready to accept connections") {
			return nil
		}
	}
	return fmt.Errorf("no Valkey at %s:\n%s", n.Options().Addr, local.LogTail(n.dir, 5))
}
