//go:build linux && interop

package e2e_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"example.com/baton/internal/testing/testcluster"
)

// inOwnNetwork reports whether the test has a network to itself. If not, it runs the test again with one.
func inOwnNetwork(t *testing.T) bool {
	if os.Getenv("OWN_NETWORK") != "" {
		shellIn(t, ".", "ip link set lo up")
		return true
	}
	succeeds(testcluster.Build(false, ""))(t) // which may need the network
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	again.Env, again.SysProcAttr = append(os.Environ(), "OWN_NETWORK=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
	return false
}

// TCP waits longer after each resend, so a connection that is kept through a long cut stays silent long after it.
func TestNoConnectionToACutOffNodeIsKeptWaitingToResend(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := testcluster.New(t, testcluster.Options{Nodes: 4, Partitions: 8})
	op := operate(t, c)
	idle := c.Except(c.Named(op.status().Controller))[0]
	op.cli("drain", idle.Name) // so that only Raft speaks to it
	_, port, err := net.SplitHostPort(idle.PeerAddr)
	noError(t, err)
	resending := func() bool {
		return strings.Contains(shellIn(t, ".", "ss -Hti state established dport = "+port), "backoff")
	}

	shellIn(t, ".", fmt.Sprintf("nft 'table ip t { chain cut { type filter hook input priority 0; tcp dport %s drop; }; }'", port))
	soon(t, "the cut to be felt", resending)
	soon(t, "the connections to be given up", func() bool { return !resending() })
	shellIn(t, ".", "nft delete table ip t")
	noError(t, c.WaitHealthy(t.Context()))
}
