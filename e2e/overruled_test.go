package e2e_test

import (
	"bufio"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"example.com/baton/internal/testing/testcluster"
)

// A command waits for as long as a node is frozen, so the tests can overrule or interrupt it.
func TestACommandThatIsOverruledOrInterruptedSaysSo(t *testing.T) {
	for command, test := range map[string]struct{ later, says string }{
		"copies 4":  {"copies 3", "overruled"},
		"drain n1":  {"undrain n1", "overruled"},
		"remove n1": {"", "run baton remove again"},
	} {
		t.Run(command, func(t *testing.T) {
			c := testcluster.New(t, testcluster.Options{Nodes: 4, Partitions: 64})
			cmd := c.Command(t.Context(), strings.Fields(command)...)
			out := bufio.NewReader(succeeds(cmd.StdoutPipe())(t))
			cmd.Stderr = cmd.Stdout
			c.Node(3).Freeze()
			noError(t, cmd.Start())
			for line := ""; !strings.HasPrefix(line, "moving"); {
				line = succeeds(out.ReadString('\n'))(t)
			}
			noError(t, cmd.Process.Signal(syscall.SIGSTOP))
			if test.later == "" {
				noError(t, cmd.Process.Signal(os.Interrupt))
			} else {
				c.Node(3).Thaw()
				operate(t, c).cli(strings.Fields(test.later)...)
			}
			noError(t, cmd.Process.Signal(syscall.SIGCONT))
			said := make(chan []byte, 1)
			go func() {
				text, _ := io.ReadAll(out)
				said <- text
			}()
			soon(t, "the command to end", func() bool { return len(said) > 0 })
			if text, err := string(<-said), cmd.Wait(); err == nil || !strings.Contains(text, test.says) {
				t.Errorf("it ended with %v: %s", err, text)
			}
		})
	}
}
