package e2e_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

func TestSettingsAndUsersThatDifferBetweenNodesAreReported(t *testing.T) {
	const root, shop = "default all root-password\n", "shop data old-password prefix=a prefix=b\n"
	dir := t.TempDir()
	write := func(n *testcluster.Node, users string) (path string) {
		path = filepath.Join(dir, n.Name)
		noError(t, os.WriteFile(path, []byte(root+users), 0o600))
		return path
	}
	c := testcluster.New(t, testcluster.Options{
		Nodes: 3, Partitions: 4, Login: client.Options{Password: "root-password"},
		Prepare: func(n *testcluster.Node) { n.Flags = []string{"--users-file", write(n, shop)} },
	})
	op, odd := operate(t, c), c.Node(2)
	for _, step := range [][]string{ // the odd node's users, and then the problems
		{"", "user shop is missing on n2"},
		{shop + "audit read x\n", "user audit is missing on n0, n1"},
		{"shop data old-password prefix=a\n", "user shop has different rights or limits on (n0, n1) and (n2)"},
		{strings.Replace(shop, "old", "new", 1), "user shop has different passwords on (n0, n1) and (n2)"},
		{"shop data old-password prefix=b prefix=a\n"},
	} {
		write(odd, step[0])
		noError(t, syscall.Kill(odd.Pid(), syscall.SIGHUP))
		op.await("the problems are: "+strings.Join(step[1:], ""), func(s *admin.Status) bool {
			return slices.Equal(s.Problems, step[1:]) && s.Healthy == (len(step) == 1) && s.Settled && len(s.Warnings) == 0
		})
	}
	odd.Flags = append(odd.Flags, "--rebuild-after", "5m", "--memory-limit", "1GiB")
	op.bounce(odd.Index)
	op.await("the setting is reported", func(s *admin.Status) bool {
		return s.Healthy && slices.Equal(s.Warnings, []string{"rebuild-after differs between nodes: 10s on n0, n1; 5m0s on n2"})
	})
}
