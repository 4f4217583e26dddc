package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

const longScript = "for i = 1, 1e6 do end return 1" // too long for a worker, so its transaction is undone and run again

func oneNode(t *testing.T, flags ...string) *testcluster.Node {
	return testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 4, Flags: flags}).Node(0)
}

func TestTheBodyOfAnHTTPRequestDoesNotRun(t *testing.T) {
	addr := oneNode(t).Addr
	for _, method := range []string{http.MethodPost, http.MethodPut} {
		request := succeeds(http.NewRequestWithContext(t.Context(), method, "http://"+addr, strings.NewReader("SET k v\r\n")))(t)
		if response, err := http.DefaultTransport.RoundTrip(request); err == nil {
			response.Body.Close()
			t.Errorf("%s got %s", method, response.Status)
		}
	}
	page := dialRaw(t, addr, nil)
	page.expect(t, "POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET k v", "-ERR Protocol error")
	page.expect(t, "", "closed")
	wire.Dial(t, addr, 2).Want("_", "GET", "k")
}

func TestNothingReachesTheKeysAfterAFailedSelect(t *testing.T) {
	const refused = "-ERR the last SELECT failed…"
	c := wire.Dial(t, oneNode(t).Addr, 2)
	c.Want("+OK", "SET", "seat", "sold")
	for _, failing := range [][]string{{"SELECT", "16"}, {"SELECT", "cache"}, {"SELECT", "1", "2"}} {
		c.Want("-ERR…", failing...)
		for _, args := range [][]string{{"FLUSHDB"}, {"DEL", "seat"}, {"GET", "seat"}, {"WATCH", "seat"}, {"EVAL", "return 1", "1", "seat"}} {
			c.Want(refused, args...)
		}
		c.Want("+PONG", "PING")
		c.Want("+OK", "SELECT", "0")
	}

	c.Want("+OK", "MULTI")
	c.Want("-ERR a transaction or script stays in one database…", "SELECT", "1")
	c.Want(refused, "DEL", "seat")
	c.Want("-EXECABORT…", "EXEC")
	c.Want(refused, "DEL", "seat")
	c.Want("+RESET", "RESET")

	c.Want(refused, "EVAL", "redis.pcall('SELECT', 1) return redis.call('DEL', KEYS[1])", "1", "seat")
	c.Want(`$"sold"`, "GET", "seat")
}

func TestRightsAreCheckedAgainAtExec(t *testing.T) {
	users := filepath.Join(t.TempDir(), "users")
	noError(t, os.WriteFile(users, []byte("app data hush-app\nindexer streams hush-indexer\n"), 0o600))
	options := testcluster.Options{Nodes: 1, Partitions: 4, Flags: []string{"--users-file", users}, Env: []string{"BATON_PASSWORD=hush", "BATON_SECRET=hush-cluster-secret"}}
	options.Login.Password = "hush"
	addr := testcluster.New(t, options).Node(0).Addr
	const weaken = "AUTH indexer hush-indexer\r\nINCR n\r\n"
	for _, c := range []struct{ queued, want string }{
		{"INCR n\r\n" + weaken, "*3\r\n:1\r\n+OK\r\n-NOPERM User indexer"},
		// The second attempt at a long transaction starts from the rights that the first did.
		{"INCR n\r\nAUTH hush\r\nEVAL '" + longScript + "' 0\r\n" + weaken, "*5\r\n:2\r\n+OK\r\n:1\r\n+OK\r\n-NOPERM User indexer"},
	} {
		conn := dialRaw(t, addr, nil)
		conn.expect(t, "AUTH app hush-app\r\nMULTI\r\n"+c.queued+"EXEC\r\nQUIT", "+OK")
		if replies := string(succeeds(io.ReadAll(conn.replies))(t)); !strings.Contains(replies, c.want) {
			t.Errorf("%q gave %q", c.queued, replies)
		}
	}
}

func TestMoreClientsThanDescriptorsAreRefusedAndHarmNothing(t *testing.T) {
	limited := filepath.Join(t.TempDir(), "baton")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n 1024\nexec %q \"$@\"\n", succeeds(testcluster.Build(false, ""))(t))
	noError(t, os.WriteFile(limited, []byte(script), 0o700))
	node := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 4, Binary: limited, Flags: []string{"--journal-size", "128MiB", "--workers", "2"}}).Node(0)
	writer := wire.Dial(t, node.Addr, 2)
	answers := map[string]int{}
	for range 1100 {
		c := dialRaw(t, node.Addr, nil)
		if answer := c.ask("PING"); answer == "+PONG" {
			answers[answer]++
		} else if answers["refused"]++; answer == "no answer" {
			t.Fatal("a client was neither served nor refused")
		}
	}
	for _, addr := range []string{node.HTTPAddr, node.PeerAddr} {
		for range 300 {
			dialRaw(t, addr, nil)
		}
	}
	if answers["+PONG"] < 700 || answers["refused"] == 0 {
		t.Errorf("the clients got %v", answers)
	}
	for i := range 200 { // more than the journal holds, so the node must open files
		writer.Want("+OK", "SET", strconv.Itoa(i%8), strings.Repeat("x", 1<<20))
	}
}

func TestARedirectWritesAnIPv6AddressAsRedisDoes(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 2, Copies: 2, Partitions: 4, Prepare: func(n *testcluster.Node) {
		for _, addr := range []*string{&n.Addr, &n.PeerAddr, &n.HTTPAddr} {
			*addr = strings.Replace(*addr, "127.0.0.1", "[::1]", 1)
		}
	}})
	redirects := 0
	for _, n := range c.Nodes() {
		if reply := wire.Dial(t, n.Addr, 2).Call("INCR", "n"); reply.Kind == '-' {
			// valkey-cli -c takes what comes before the last colon for the host.
			if redirects++; !regexp.MustCompile(`^MOVED \d+ ::1:\d+$`).MatchString(reply.Text) {
				t.Errorf("the redirect is %s", reply)
			}
		}
	}
	if n := succeeds(appOf(t, c).Incr(t.Context(), "n").Result())(t); n != 2 || redirects != 1 {
		t.Errorf("go-redis counted %d, after %d redirects", n, redirects)
	}
}

func TestShardsNameTheTLSPort(t *testing.T) {
	c := newSecuredCluster(t)
	shards := succeeds(c.as(t, "data", "hush-data").ClusterShards(t.Context()).Result())(t)
	for _, shard := range shards {
		if n := shard.Nodes[0]; n.TLSPort == 0 || n.TLSPort != n.Port {
			t.Errorf("the shard's node is %+v", n)
		}
	}
	if len(shards) != 3 {
		t.Errorf("%d shards", len(shards))
	}
}
