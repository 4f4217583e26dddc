package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func TestAConnectionCannotTakeItsStreamsToAnotherUser(t *testing.T) {
	c := newLimitedCluster(t, "indexer read,streams indexer", "carts data,streams carts prefix=cart:")
	for _, begin := range []string{"CHANGES.OPEN|0|NOW", "LISTEN.TO|PATTERN|*|1", "ONCE.WATCH|1|0|7|" + keyOfFirstPartition(4)} {
		conn := wire.Dial(t, c.Node(0).Addr, 3, "AUTH", "indexer", "indexer")
		conn.Call(strings.Split(begin, "|")...)
		c.says(conn, "cannot change its user", "AUTH|carts|carts")
		c.says(conn, "cannot change its user", "HELLO|3|AUTH|carts|carts")
		c.says(conn, "cannot change its user", "MULTI", "AUTH|carts|carts", "EXEC")
		c.says(conn, "+OK", "AUTH|indexer|indexer")
		c.says(conn, "+OK", "RESET", "AUTH|carts|carts")
	}
}

func keyOfFirstPartition(partitions int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("k", i); resp.Slot([]byte(key))*partitions < 16384 {
			return key
		}
	}
}

func TestANodeWithOnlyARemovedSecretLosesItsLinks(t *testing.T) {
	const oldSecret, newSecret = "hush-the-old-secret", "hush-the-new-secret"
	f := settingsFolder{t, t.TempDir()}
	c := testcluster.New(t, testcluster.Options{
		Nodes: 3, Partitions: 4, Flags: []string{"--users-file", f.write("users", "ops all hush-ops"), "--secret-file", f.write("secret", oldSecret)},
		Login: client.Options{User: "ops", Password: "hush-ops"},
	})
	for _, secrets := range [][]string{{oldSecret, newSecret}, {newSecret}} {
		f.write("secret", secrets...)
		reload(t, "msg=reloaded", c.Node(0), c.Node(1))
	}
	conn := wire.Dial(t, c.Node(0).Addr, 2, "AUTH", "ops", "hush-ops")
	soon(t, "the others to take it for failed", func() bool { return strings.Contains(conn.Call("CLUSTER", "NODES").Text, "fail") })
}
