package surge

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"time"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/testing/testcluster"
)

const (
	// faultDelay is how far into a surge a fault begins. It lasts to the surge's end.
	faultDelay = 500 * time.Millisecond
	// slower is by how many times a node or its link slows.
	slower = 5
	// requestBytes is about what a node is sent for a command of the browsing mix.
	requestBytes = 130
)

// A fault strikes a node that can serve so many commands a second, and returns when it is over.
type fault func(victim *testcluster.Node, rate float64, lasts time.Duration) error

var faults = []struct {
	name, title string
	fault       fault
}{
	{"kill", "with a node killed", kill},
	{"freeze", "with a node frozen", freeze},
	{"slow-node", "with a slow node", slowNode},
	{"slow-link", "with a slow link", slowLink},
}

// victimOf returns a node that is not the controller.
func victimOf(ctx context.Context, b rig.Baton) (*testcluster.Node, error) {
	status, err := b.Status(ctx)
	if err != nil {
		return nil, err
	}
	return b.Except(b.Named(status.Controller))[0], nil
}

func kill(victim *testcluster.Node, _ float64, _ time.Duration) error {
	victim.Kill()
	return nil
}

func freeze(victim *testcluster.Node, _ float64, lasts time.Duration) error {
	victim.Freeze()
	time.Sleep(lasts)
	victim.Thaw()
	return nil
}

// slowNode stops it too briefly for a failover.
func slowNode(victim *testcluster.Node, _ float64, lasts time.Duration) error {
	const running = 3 * time.Millisecond
	stop := victim.Stutter((slower-1)*running, running)
	time.Sleep(lasts)
	stop()
	return nil
}

// slowLink narrows the way to the node's client port. Its peers still reach it at full speed, so it keeps its roles.
func slowLink(victim *testcluster.Node, rate float64, lasts time.Duration) (err error) {
	_, port, _ := net.SplitHostPort(victim.Addr)
	if err := tc("qdisc add dev lo root handle 1: htb"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tc("qdisc del dev lo root")) }()
	const class = "dev lo parent 1: classid 1:1 htb quantum 60000 rate "
	if err := errors.Join(
		tc(fmt.Sprintf("class add %s%.0fbit", class, rate*requestBytes*8/slower)),
		tc("filter add dev lo parent 1: protocol ip u32 match ip dport "+port+" 0xffff flowid 1:1"),
	); err != nil {
		return err
	}
	time.Sleep(lasts)
	err = tc("class change " + class + "10gbit")
	time.Sleep(time.Second) // to delete the queue would lose what is in it
	return err
}

// hasOwnNetwork keeps slowLink away from a loopback that other programs use.
func hasOwnNetwork() bool {
	all, err := net.Interfaces()
	return err == nil && len(all) == 1
}

func tc(args string) error {
	if out, err := exec.Command("tc", strings.Fields(args)...).CombinedOutput(); err != nil {
		return fmt.Errorf("tc %s: %w\n%s", args, err, out)
	}
	return nil
}
