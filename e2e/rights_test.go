package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// limitedCluster has all its actives on its first node, and a gateway. Each user's password is its name.
// The keys {t}mine:1 and {t}other:1 exist, and all that only the second could show has the word "other".
type limitedCluster struct {
	*testcluster.Cluster
	t       *testing.T
	gateway *testcluster.Gateway
	files   settingsFolder
}

func newLimitedCluster(t *testing.T, users ...string) *limitedCluster {
	c := &limitedCluster{t: t, files: settingsFolder{t, t.TempDir()}}
	usersFlag := "--users-file=" + c.files.write("users", users...)
	options := testcluster.Options{Nodes: 3, Partitions: 4, Flags: []string{usersFlag}, Env: []string{"BATON_PASSWORD=default"}}
	options.Login.Password = "default"
	c.Cluster = testcluster.New(t, options)
	c.gateway = succeeds(c.StartGateway(t.Context(), usersFlag))(t)
	operate(t, c.Cluster).moveAll(c.Node(0).Name)
	operate(t, c.Cluster).await("the moves have ended", c.allOnFirst)
	c.as("default", c.gateway.Addr).Want("+OK", "MSET", "{t}mine:1", "a", "{t}other:1", "other")
	for i := range 20 {
		c.as("default", c.gateway.Addr).Want("+OK", "SET", fmt.Sprint("other:", i), "other")
	}
	return c
}

func (c *limitedCluster) allOnFirst(s *admin.Status) bool {
	return !slices.ContainsFunc(s.Partitions, func(p admin.Partition) bool { return p.Active != c.Node(0).Name || !p.Serving })
}

func (c *limitedCluster) as(user, addr string) *wire.Conn {
	return wire.Dial(c.t, addr, 2, "AUTH", user, user)
}

// says sends requests, whose words are joined by "|", and checks that the last reply has a text and none has "other".
func (c *limitedCluster) says(conn *wire.Conn, want string, requests ...string) {
	c.t.Helper()
	var got string
	for _, request := range requests {
		if got = conn.Call(strings.Split(request, "|")...).String(); strings.Contains(got, "other") {
			c.t.Errorf("%s showed another's key: %.200s", request, got)
		}
	}
	if !strings.Contains(got, want) {
		c.t.Errorf("%q gave %.200s, want %s", requests, got, want)
	}
}

func (c *limitedCluster) follow(user string, flags ...string) string {
	return c.run(user, append([]string{"follow", "--until", "now", "--json"}, flags...)...)
}

func (c *limitedCluster) run(user string, args ...string) string {
	cmd := c.Command(c.t.Context(), append(args, "--user", user, "--password-file", c.files.write("password", user))...)
	cmd.Env = slices.DeleteFunc(cmd.Env, func(v string) bool { return strings.HasPrefix(v, "BATON_PASSWORD=") })
	out, err := cmd.CombinedOutput()
	if err != nil || strings.Contains(string(out), "other") {
		c.t.Errorf("%s gave %v: %s", args, err, out)
	}
	return string(out)
}

func TestAUserReachesOnlyItsOwnKeys(t *testing.T) {
	c := newLimitedCluster(t, "shop data shop prefix={t}mine: prefix=cart:", "viewer read viewer")
	for _, addr := range []string{c.Node(0).Addr, c.gateway.Addr, c.gateway.ClusterAddr} {
		shop, viewer := c.as("shop", addr), c.as("viewer", addr)
		c.says(shop, "OK", "SET|cart:1|x")
		c.says(shop, `"a"`, "GET|{t}mine:1")
		for _, request := range []string{
			"GET|{t}other:1", "GET|cart", "MGET|{t}mine:1|{t}other:1", "MSET|{t}mine:2|x|{t}other:1|x", "DEL|cart:1|other:1", "COPY|{t}other:1|{t}mine:2",
			"RENAME|{t}mine:1|{t}other:1", "ZUNIONSTORE|{t}mine:2|1|{t}other:z", "WATCH|{t}other:1", "RANDOMKEY", "FLUSHALL", "FLUSHDB",
			"EVAL|return 1|1|{t}other:1", "BATON|BACKUP|0|START", "CLIENT|KILL|USER|viewer",
			"BLPOP|{t}mine:l|{t}other:l|1", "DUMP|{t}other:1", "MEMORY|USAGE|{t}other:1", "BITOP|OR|{t}mine:2|{t}other:1", "PUBLISH|news|x", "SLOWLOG|GET",
		} {
			c.says(shop, "NOPERM", request)
		}
		c.says(shop, "NOPERM", "EVAL|return redis.call('get', '{t}oth'..'er:1')|1|{t}mine:1")
		c.says(shop, "EXECABORT", "MULTI", "SET|{t}mine:3|x", "DEL|{t}other:1", "EXEC")
		c.says(shop, ":0", "EXISTS|{t}mine:2|{t}mine:3")
		c.says(shop, "cart:1", "KEYS|*")
		c.says(shop, "{t}mine:1", "SCAN|0|COUNT|1000")

		c.says(viewer, `"a"`, "WATCH|{t}mine:1", "MULTI", "GET|{t}mine:1", "EXEC")
		c.says(viewer, `"a"`, "EVAL|return redis.call('get', KEYS[1])|1|{t}mine:1")
		c.says(viewer, "NOPERM", "EVAL|return redis.call('del', KEYS[1])|1|{t}mine:1")
		c.says(viewer, "NOPERM", "SCRIPT|FLUSH")
		for _, spec := range command.All() {
			if spec.Write && spec.Scope != command.Script {
				refused := false
				for args := strings.Split(spec.Name, "|"); len(args) < 9 && !refused; args = append(args, "1") {
					refused = strings.Contains(viewer.Call(args...).String(), "NOPERM")
				}
				if !refused {
					t.Errorf("a user who may only read was not refused %s", spec.Name)
				}
			}
		}
	}

	// What only a node serves: steps that it forwards as a peer, a login in a transaction, and a gateway's requests.
	c.says(c.as("shop", c.Node(1).Addr), "", "KEYS|*", "SCAN|0|COUNT|1000")
	shop := c.as("shop", c.Node(0).Addr)
	c.says(shop, "NOPERM", "BATON|SWEEP|0|KEYS|*")
	c.says(c.as("default", c.Node(0).Addr), "NOPERM", "MULTI", "AUTH|shop|shop", "GET|{t}other:1", "EXEC")
	p := fmt.Sprint(wire.PartitionOf(operate(t, c.Cluster).status(), "{t}").ID)
	c.says(shop, "NOPERM", "ONCE.READ|1|"+p+"|2|2|GET|{t}other:1")
	c.says(shop, "NOPERM", "ONCE.WATCH|2|"+p+"|7|{t}other:1")
	c.says(shop, "NOPERM", "ONCE.WAIT|3|"+p+"|0|list|{t}other:l")
	c.as("default", c.gateway.Addr).Want(`$"other"`, "GET", "{t}other:1")
}

func TestAUserFollowsOnlyItsOwnKeys(t *testing.T) {
	c := newLimitedCluster(t, "feed streams feed prefix={t}mine:")
	succeeds(c.RunCLI(t.Context(), "backup", t.TempDir()))(t) // so that the snapshots hold keys
	for _, how := range [][]string{{"--from", "start"}, {"--from", "snapshot"}, {"--name", "feed:index"}} {
		if out := c.follow("feed", append(how, "--prefix", "{t}mine:1")...); !strings.Contains(out, "{t}mine:1") {
			t.Errorf("follow %s gave %s", how, out)
		}
	}
	feed := c.as("feed", c.Node(0).Addr)
	for _, request := range []string{
		"CHANGES.OPEN|0|START|PREFIX|{t}", "CHANGES.OPEN|0|START|PREFIX|", "CHANGES.BIND|0|feed|PREFIX|o", "CHANGES.OPEN|0|START|PREFIX|{t}mine:|OWNER|audit|1",
		"CHANGES.OPEN|0|SNAPSHOT", "CHANGES.OPEN|0|NOW|PREFIX|{t}mine:|PREFIX|o", "CHANGES.BIND|0|feed",
		"CHANGES.BIND|0|audit|PREFIX|{t}mine:", "CHANGES.CLAIM|0|feeder", "CHANGES.COMMIT|0|audit|1|0000000000000001|0", "CHANGES.FORGET|0|audit", "CHANGES.FORGETLOST|0", "CHANGES.POSITION|0|audit", "CHANGES.MEMBERS|audit|m|1000",
	} {
		c.says(feed, "NOPERM", request)
	}

	feed = c.as("feed", c.gateway.Addr)
	c.says(feed, "NOPERM", "CHANGES.CONSUME|audit|0|PREFIX|{t}mine:")
	c.says(feed, "NOPERM", "CHANGES.CONSUME|feed:all|0")
	cursor, lines := "0", ""
	soon(t, "the gateway to deliver", func() bool {
		reply := feed.Call("CHANGES.CONSUME", "feed", cursor, "BLOCK", "100", "PREFIX", "{t}mine:")
		cursor, lines = reply.Parts[0].Text, lines+reply.String()
		return strings.Contains(lines, "{t}mine:1")
	})
	if strings.Contains(lines, "other") {
		t.Errorf("the gateway delivered another's keys: %s", lines)
	}
}

func TestAUserReachesOnlyItsOwnDatabases(t *testing.T) {
	c := newLimitedCluster(t, "cache data,streams cache databases=2,3", "shop data shop prefix=cart: databases=1")
	c.says(c.as("default", c.gateway.Addr), "OK", "SELECT|1", "SET|other|other", "SELECT|2", "SET|mine|a")
	status := operate(t, c.Cluster).status()
	partitionOf := func(database int) admin.Partition { return status.Databases[database-1].Partition }
	for i, addr := range []string{c.Named(partitionOf(2).Active).Addr, c.gateway.Addr} {
		cache := c.as("cache", addr)
		for _, request := range []string{"GET|{t}other:1", "KEYS|*", "DBSIZE", "WATCH|k", "EVAL|return 1|1|k", "SELECT|1"} {
			c.says(cache, "NOPERM", request)
		}
		c.says(cache, `"a"`, "SELECT|2", "GET|mine")
		c.says(cache, "-ERR", "EVAL|redis.pcall('select', 1) return redis.call('get', 'oth'..'er')|0")
		cache.Want("-ERR a key cannot be copied…", "COPY", "mine", "mine", "DB", "1")
		c.says(cache, "NOPERM", "FLUSHALL")
		c.says(cache, "the last SELECT failed", "SELECT|1", "GET|mine")
		c.says(c.as("shop", []string{c.Named(partitionOf(1).Active).Addr, addr}[i]), "*[]", "SELECT|1", "KEYS|*")
		c.says(c.as("shop", addr), "NOPERM", "SELECT|1", "FLUSHDB")
	}
	p, cache := fmt.Sprint(partitionOf(1).ID), c.as("cache", c.Named(partitionOf(1).Active).Addr)
	for _, request := range []string{
		"ONCE.READ|1|" + p + "|2|2|GET|other", "ONCE.READ|1|" + p + "|2|2|KEYS|*", "ONCE.WATCH|2|" + p + "|7|other", "BATON|SWEEP|" + p + "|KEYS|*",
		"ONCE.WAIT|3|" + p + "|0|list|other",
		"CHANGES.OPEN|" + p + "|START", "CHANGES.OPEN|0|START", "CHANGES.CLAIM|" + p + "|cache",
	} {
		c.says(cache, "NOPERM", request)
		c.says(cache, "", "SELECT|2", request) // which must not open a way either
		cache = c.as("cache", c.Named(partitionOf(1).Active).Addr)
	}
	if out := c.follow("cache", "--name", "cache", "--database", "2"); !strings.Contains(out, "mine") {
		t.Errorf("following its own database gave %s", out)
	}
	c.run("cache", "forget", "cache", "--database", "2")
	if left := operate(t, c.Cluster).status().Consumers; len(left) > 0 {
		t.Errorf("forgetting its own consumer left %v", left)
	}
	c.says(c.as("cache", c.gateway.Addr), "OK", "SELECT|2", "FLUSHDB")
}

func TestAReloadChangesRightsAndLimits(t *testing.T) {
	c := newLimitedCluster(t, "shop read,streams shop prefix={t}mine:")
	conns := []*wire.Conn{c.as("shop", c.Node(0).Addr), c.as("shop", c.gateway.Addr)}
	change := func(user string) {
		c.files.write("users", user)
		reload(t, "reloaded", append(c.Nodes(), c.gateway.Node)...)
	}
	for _, conn := range conns {
		c.says(conn, `"a"`, "GET|{t}mine:1")
		c.says(conn, "NOPERM", "SET|cart:1|x")
	}

	// A gain reaches open connections, and so the links that the gateway has for that user.
	change("shop data,streams shop prefix={t}mine: prefix=cart:")
	for _, conn := range conns {
		soon(t, "a write to be allowed", func() bool { return conn.Call("SET", "cart:1", "x").String() == "+OK" })
	}
	c.says(conns[0], "history", "CHANGES.OPEN|0|NOW|PREFIX|{t}mine:")

	change("shop data,streams shop prefix=cart:")
	for _, conn := range conns {
		soon(t, "the connection to be closed", func() bool { _, err := conn.Do("PING"); return err != nil })
	}
	for _, addr := range []string{c.Node(0).Addr, c.gateway.Addr} {
		c.says(c.as("shop", addr), "NOPERM", "GET|{t}mine:1")
		c.says(c.as("shop", addr), `"x"`, "GET|cart:1")
	}
}
