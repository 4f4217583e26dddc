package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
)

func TestARestartedVoterIsReadyOnlyOnceItVotes(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 4})
	for _, n := range c.Nodes() {
		noError(t, n.Terminate())
		noError(t, n.Restart(t.Context()))
		soon(t, "readiness", func() bool {
			response, err := http.Get("http://" + n.HTTPAddr + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
		if !strings.Contains(succeeds(n.Log())(t), "voting again") {
			t.Fatalf("%s was ready before it voted", n.Name)
		}
	}
}

// The folder starts with no twin. Each file is then damaged in turn, so each must have been restored.
func TestADamagedIdentityIsRestoredFromItsTwin(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Dir: unpackFormat(t, 1), NoInit: true})
	n := c.Node(0)
	spoil := func(name string) {
		noError(t, os.WriteFile(filepath.Join(n.Dir, name), []byte("batonnod, spoiled"), 0o600))
	}
	for _, name := range []string{"identity", "identity-twin", "identity"} {
		n.Kill()
		spoil(name)
		noError(t, n.Restart(t.Context()))
		noError(t, c.WaitSettled(t.Context()))
		if got := commandsTo(t, c)("GET counter"); got != "42" {
			t.Fatalf("with %s damaged, the counter is %s", name, got)
		}
	}
	n.Kill()
	spoil("identity")
	spoil("identity-twin")
	serveUntil(t, "move the folder aside", nil, "--dir", n.Dir, "--join", "")
}
