//go:build interop

package examples

import (
	"os/exec"
	"testing"
	"time"
)

func TestFollowJS(t *testing.T) {
	for _, args := range [][]string{{"ci"}, {"run", "check"}} {
		npm := exec.Command("npm", args...)
		npm.Dir = "follow-js"
		if out, err := npm.CombinedOutput(); err != nil {
			t.Fatalf("npm %v: %v: %s", args, err, out)
		}
	}
	s, argv := newShop(t), []string{"node", "follow-js/follow.js"}
	s.killRepeatedly(argv, 1)

	// The dump must ride out a node that freezes and loses its partitions.
	s.Move(0, 1)
	s.Freeze(1, true)
	time.AfterFunc(time.Second, func() {
		for p := range partitions {
			s.Move(p, 2)
		}
	})
	s.compare(s.command(argv, "--dump"), "")
}
