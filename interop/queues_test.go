//go:build interop

package interop

import (
	"slices"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
	"example.com/baton/internal/testing/valkey"
)

// streamQueues are the job queues that need Redis streams.
var streamQueues = []program{{"BullMQ", "node", "js", "bullmq.js"}, {"RQ", "python3", "python", "queued.py"}}

func TestStreamQueuesWorkOnValkey(t *testing.T) {
	runSingleServer(t, streamQueues, valkey.New(t).Addr, func(func(string)) {})
}

func TestStreamQueuesWorkAtTheirDatabasesNode(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Partitions: 16})
	plain, _ := startGateway(t, c)
	wire.Dial(t, plain.Addrs[0], 2).Pipeline([]string{"SELECT", "1"}, []string{"GET", "k"}) // which lays it out
	for _, queue := range streamQueues {
		t.Run(queue.name, func(t *testing.T) {
			runSingleServer(t, []program{queue}, nextVictim(t, c, 1, map[int]bool{}).Addr, func(func(string)) {})
		})
	}
}

func TestStreamQueuesRunEachJobOnceThroughKillsAndFreezes(t *testing.T) {
	for _, f := range faults {
		if !slices.Contains([]string{"kill", "freeze"}, f.name) {
			continue
		}
		t.Run(f.name, func(t *testing.T) {
			c := testcluster.New(t, testcluster.Options{Partitions: 16})
			plain, _ := startGateway(t, c)
			runSingleServer(t, streamQueues, plain.Addrs[0], func(carryOn func(string)) {
				for struck := map[int]bool{}; len(struck) < len(streamQueues) && !t.Failed(); {
					victim := nextVictim(t, c, len(streamQueues), struck)
					f.strike(t, c, victim, func() { carryOn("while " + victim.Name + " was out") })
				}
				must(t, c.WaitSettled(t.Context()))
				carryOn("once the cluster had settled")
			})
		})
	}
}
