package serve

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/platform/system"
)

const (
	mostDefaultWorkers = 32
	mostDefaultHistory = 8 << 30
	// spareThreads lets the journal, peers and HTTP run while every worker blocks in its poller.
	spareThreads = 4

	leastWorkingBytes, mostWorkingBytes = 256 << 20, 2 * allowance.MaxBytes
	// outsideHeapBytes of the working memory are the program, and the free pages that the arena and the heap keep ready.
	outsideHeapBytes = 128 << 20
)

// machine is what a process may use.
type machine struct {
	cores        int
	memory, disk int64
}

// measureWithoutDisk heeds a container's limits.
func measureWithoutDisk() (m machine, err error) {
	ram, err := memlimit.FromSystem()
	if err != nil {
		return m, fmt.Errorf("find the machine's memory: %w", err)
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		ram = min(ram, limit)
	}
	return machine{cores: runtime.GOMAXPROCS(0), memory: int64(ram)}, nil // which heeds affinity and CPU quotas
}

func measure(disk host.Disk) (m machine, err error) {
	if m, err = measureWithoutDisk(); err == nil {
		_, m.disk, err = disk.Space()
	}
	return m, err
}

// size fills in the settings whose defaults depend on the machine. Of the memory that the program leaves, half is for
// buffers, and half for what each connection holds by itself.
func (s *GatewaySettings) size(m machine) {
	const programBytes, busyConnectionBytes, trailBytes, fewestConnections = 128 << 20, 16 << 10, 16 << 10, 1024
	const coresPerWorker, mostWorkers = 4, 8
	half, each := (m.memory-programBytes)/2, int64(busyConnectionBytes)
	if s.Supervise && s.HideCrashes {
		each += trailBytes
	}
	s.common.Workers = cmp.Or(s.common.Workers, min(max(m.cores/coresPerWorker, 1), mostWorkers))
	s.BufferLimit = cmp.Or(s.BufferLimit, settings.Size(min(max(half, minGatewayBuffers), gateway.DefaultBufferBytes)))
	s.MaxConnections = cmp.Or(s.MaxConnections, int(min(max(half/each, fewestConnections), node.DefaultMaxConnections)))
}

// size fills in the settings whose defaults depend on this node's share of the machine.
// Keys and values get half of the memory, and the room in their slabs an eighth, unless that leaves too little for work.
func (s *Settings) size(config *node.Config, m machine) {
	nodes := int64(s.NodesPerMachine)
	config.Workers = cmp.Or(s.Workers, max(1, min(m.cores/s.NodesPerMachine, mostDefaultWorkers)))
	config.MemoryLimit = cmp.Or(int64(s.MemoryLimit), max(minBudget, min(m.memory/2/nodes, (m.memory/nodes-leastWorkingBytes)/5*4)))
	config.AllowanceBytes = min(spareBytes(config, m.memory/nodes)/4, allowance.MaxBytes)
	config.HistoryBudget = cmp.Or(int64(s.HistoryBudget), max(minBudget, min(m.disk/10/nodes, mostDefaultHistory)))
}

func (s *Settings) tuneRuntime(config *node.Config, m machine) {
	go system.ReserveDescriptors(config.MaxConnections)
	runtime.GOMAXPROCS(config.Workers + max(spareThreads, scheduler.Places(config.Workers)+spareThreads/2))
	heapTarget.Store(min(spareBytes(config, m.memory/int64(s.NodesPerMachine)), mostWorkingBytes) - outsideHeapBytes)
}

// spareBytes is the memory that a node has beside its keys and values. From it comes the working memory: for buffers, logs, garbage and the program.
func spareBytes(config *node.Config, share int64) int64 {
	return max(share-config.MemoryLimit-config.MemoryLimit/4, leastWorkingBytes)
}

// fitDescriptors keeps connections from using up the descriptors that the node's files need.
func fitDescriptors(config *node.Config) {
	config.MaxHandshakes, config.ClientDescriptors = system.MaxStrangers(), system.ClientDescriptors(config.Workers)
	config.MaxConnections = fitClients(config.MaxConnections, config.Workers, config.Log)
}

func fitClients(wanted, workers int, log *slog.Logger) int {
	most := system.MaxClients(workers)
	if most < wanted {
		log.Warn("the limit on open files allows fewer clients than max-connections; raise it with ulimit -n or LimitNOFILE",
			"open_files", system.DescriptorLimit(), "clients", most, "max_connections", wanted)
	}
	return min(most, wanted)
}
