package e2e_test

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/testing/testcluster"
)

func TestANodeWaitsForADescriptor(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: []string{"--history-budget", "16MiB"}})
	d.set("k", 1, 1, 16) // so that the client has its connection
	n := d.Node(0)
	var usual unix.Rlimit
	noError(t, unix.Prlimit(n.Pid(), unix.RLIMIT_NOFILE, nil, &usual))
	noError(t, unix.Prlimit(n.Pid(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil))
	d.set("k", 500, 500, 20_000)
	for ; !strings.Contains(succeeds(n.Log())(t), "too many"); time.Sleep(50 * time.Millisecond) {
		d.must(d.ctx.Err())
	}
	noError(t, unix.Prlimit(n.Pid(), unix.RLIMIT_NOFILE, &usual, nil))
	d.wantTheRestToWork()
}
