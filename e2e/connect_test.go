package e2e_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/auth/authtest"
	"example.com/baton/internal/testing/testcluster"
)

func TestCommandWithoutTLSIsToldToUseIt(t *testing.T) {
	authority := authtest.New(t)
	login := client.Options{TLS: succeeds(auth.ClientTLS(authority.CAFile))(t)}
	o := operate(t, testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: tlsFlagsOf(authority), Login: login}))
	for _, args := range [][]string{{"status"}, {"follow"}, {"forget", "n"}, {"backup", t.TempDir()}} {
		o.refuses("takes only TLS connections: pass --tls", args...)
	}
	o.cli("status", "--tls-ca", authority.CAFile)
}

func TestRecreatedClusterIsToldApart(t *testing.T) {
	fraud := []string{buildExample(t, "fraud"), "--dump", "--db", filepath.Join(t.TempDir(), "fraud.db")}
	for run := range 2 {
		d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
		d.set("seat:", 1, 1, 16)
		d.says(`"history":"`+d.status().History+`"`, "follow", "--json", "--name", "n", "--until", "now")
		out, err := exec.CommandContext(d.ctx, fraud[0], append(fraud[1:], "--addr", d.Addrs()[0])...).CombinedOutput()
		if want := []string{`"key":"seat:`, "it is from history"}[run]; (err != nil) != (run == 1) || !strings.Contains(string(out), want) {
			t.Errorf("run %d of the scorer: %v: %s", run, err, out)
		}
	}
}
