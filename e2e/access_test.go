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

func TestAUserThatCannotWriteStoresNoReplies(t *testing.T) {
	c := newLimitedCluster(t, "viewer read viewer")
	conn, text := c.as("viewer", c.Node(0).Addr), strings.Repeat("x", 1<<20)
	id := conn.Call("ONCE.OPEN", "0", "0").Parts[2].Text
	for range 2 { // each is sent again, as after a failover
		for number := 1; number <= 32; number++ {
			answer := conn.Call("ONCE.WRITE", "1", "0", "2", id, fmt.Sprint(number), "1", "2", "ECHO", text)
			if answer.Parts[1].Text != "done" || !strings.Contains(answer.Parts[2].Text, text) {
				t.Fatalf("number %d gave %.100s", number, answer)
			}
		}
	}
	for _, n := range succeeds(c.Status(t.Context()))(t).Nodes {
		if n.MemoryBytes > 16<<20 {
			t.Errorf("%s holds %d bytes", n.Name, n.MemoryBytes)
		}
	}
}

func TestRemovingAPasswordClosesTheConnectionsThatUsedIt(t *testing.T) {
	c := newLimitedCluster(t, "shop data shop", "shop data new")
	var old, current []*wire.Conn
	for _, addr := range []string{c.Node(0).Addr, c.gateway.Addr} {
		old, current = append(old, c.as("shop", addr)), append(current, wire.Dial(t, addr, 2, "AUTH", "shop", "new"))
		switched := c.as("shop", addr)
		c.says(switched, "+OK", "AUTH|shop|new")
		current = append(current, switched)
	}
	c.files.write("users", "shop data new")
	reload(t, "reloaded", c.gateway.Node)
	soon(t, "the gateway to close its connection", func() bool { _, err := old[1].Do("PING"); return err != nil })
	reload(t, "reloaded", c.Nodes()...)
	soon(t, "the node to close its own", func() bool { _, err := old[0].Do("PING"); return err != nil })
	for _, conn := range current {
		c.says(conn, `"a"`, "GET|{t}mine:1")
	}
}
