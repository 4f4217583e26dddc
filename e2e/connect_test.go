package e2e_test

import (
	"path/filepath"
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
	positions := filepath.Join(t.TempDir(), "positions")
	for run := range 2 {
		d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
		d.set("seat:", 1, 1, 16)
		d.says(`"history":"`+d.status().History+`"`, "follow", "--json", "--name", "n", "--until", "now")
		if resume := []string{"follow", "--json", "--until", "now", "--position-file", positions}; run == 0 {
			d.says(`"key":"seat:`, resume...)
		} else {
			d.refuses("is from history", resume...)
		}
	}
}
