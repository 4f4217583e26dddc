package rig

import (
	"context"
	"fmt"
	"slices"

	"example.com/baton/internal/testing/valkey"
)

const copies = 3

// Mode is a way to run Valkey.
type Mode struct {
	name    string
	flags   []string
	waitAOF bool
}

// The modes. None takes snapshots or rewrites its log.
var (
	// Durable syncs each write on three copies, as Baton does.
	Durable = Mode{"synced on 3 copies", []string{"--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0"}, true}
	// Volatile acknowledges a write from one node's memory.
	Volatile = Mode{"no durability", nil, false}
	// Impatient is Volatile, and quick to fail over.
	Impatient = Mode{"no durability, 500 ms node timeout", []string{"--cluster-node-timeout", "500"}, false}
)

// Valkeys returns Valkey Cluster and Redis Cluster in a mode, once for each number of shards.
func (r *Rig) Valkeys(mode Mode, shards ...int) []System {
	return append(r.clusters("Valkey", r.valkey, mode, shards), r.clusters("Redis", r.redis, mode, shards)...)
}

func (r *Rig) clusters(name, program string, mode Mode, shards []int) (systems []System) {
	if program == "none" {
		return nil
	}
	flags := slices.Concat([]string{"--maxclients", "15000", "--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0"}, mode.flags)
	for _, n := range shards {
		systems = append(systems, System{
			Name: name + ", " + mode.name, Variant: fmt.Sprintf("%d shards", n), WaitAOF: mode.waitAOF,
			start: func(ctx context.Context, dir string) (Cluster, error) {
				c, err := valkey.StartCluster(ctx, n, copies, "", valkey.Options{Program: program, Dir: dir, CPUs: r.serverCPUs, Flags: flags})
				return valkeyCluster{c}, err
			},
		})
	}
	return systems
}

type valkeyCluster struct{ *valkey.Cluster }

func (v valkeyCluster) Processes() []Node { return asNodes(v.Servers) }

func (v valkeyCluster) Actives(ctx context.Context) (nodes []Node, controller Node, err error) {
	servers, err := v.Primaries(ctx)
	return asNodes(servers), nil, err
}
