//go:build interop

package e2e_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

var appendOnly = []string{"--appendonly", "yes", "--appendfsync", "always"}

func TestTheLockCostsAnAppendOnlyFileNothing(t *testing.T) {
	m := newMove(t)
	s := m.source(slices.Concat(appendOnly, []string{"--user", "default", "off", ">" + redisPassword, "~*", "&*", "+@all"})...)
	owner := m.asOwner(s.Addr)
	m.do(owner, "ACL SETUSER default on")
	m.must(s.client.Eval(m.ctx, "redis.call('HSET', 'cart', 'seat', 1) return redis.call('EXPIRE', 'cart', 9999)", nil).Err())
	m.do(owner, "ACL SETUSER default off")
	m.says("is sealed", "import", "--seal", "--until", "now", s.url)
	if s.client.Set(m.ctx, "late", 1, 0).Err() == nil {
		t.Error("a connection from before the lock can write")
	}
	m.do(m.baton(0), "SET order 1")
	m.cli(untilNow(wayBack("back", s.url))...)
	m.must(s.Restart(m.ctx))
	m.wantSame("after a restart", m.contents(m.asOwner(s.Addr)), m.contents(m.baton(0)))
}

func TestALockThatWouldCostAnAppendOnlyFileItsTransactionsIsRefused(t *testing.T) {
	m := newMove(t)
	s := m.source()
	replica := m.replicaOf(s, appendOnly...)
	m.do(s.client, "SET cart 1")
	m.lock(s.client, replica.client)
	seal, back := []string{"import", "--seal", "--until", "now", s.url}, untilNow(wayBack("back", s.url))
	if *redisProgram != "valkey-server" { // which replays its file whatever the rights
		m.cli(seal...)
		m.cli(back...)
		return
	}
	why := replica.Addr + " would drop the transactions"
	m.refuses(why, seal...)
	m.do(replica.client, "ACL SETUSER default off +@all")
	m.cli(seal...)
	m.lock(replica.client)
	m.refuses(why, back...)
	m.do(replica.client, "ACL SETUSER default +@all")
	m.cli(back...)
}

func TestTheLockCoversWritesOutsideTheirCategory(t *testing.T) {
	if *redisProgram == "valkey-server" {
		t.Skip("Valkey has no such command")
	}
	m := newMove(t)
	s := m.source()
	m.do(s.client, "ACL SETUSER default -@write")
	m.refuses("the rules -vadd -vrem -vsetattr", "import", "--seal", "--until", "now", s.url)

	// An earlier release sealed that lock.
	back, owner := m.cutOver(s), m.asOwner(s.Addr)
	m.do(owner, "ACL SETUSER default +@all -@write")
	edits := `"edits":"` + owner.InfoMap(m.ctx, "commandstats").Item("Commandstats", "cmdstat_acl|setuser")
	seal := regexp.MustCompile(`"(stream|roles)":"[^"]*",`).ReplaceAllString(owner.HGet(m.ctx, "baton:follow:seal", "seal").Val(), "")
	m.must(owner.HSet(m.ctx, "baton:follow:seal", "seal", regexp.MustCompile(`"edits":"[^;]*`).ReplaceAllString(seal, edits)).Err())
	m.cli(back...)
	m.do(s.client, "VADD seats VALUES 2 1 2 ada")
	m.refuses("only baton import --verify can show", back...)
}

// freeBacklog has a primary with no replicas forget the stream that it had before its own.
func (m *move) freeBacklog(c *redis.Client) {
	m.do(c, "CONFIG SET repl-backlog-ttl 1")
	soon(m.t, "the backlog's end", func() bool { return strings.Contains(c.Info(m.ctx).Val(), "repl_backlog_active:0") })
}

func (m *move) awaitSwap(old, next *redis.Client) {
	soon(m.t, "the failover", func() bool {
		info := old.Info(m.ctx).Val()
		return strings.Contains(next.Info(m.ctx).Val(), "state=online") && strings.Contains(info, "master_link_status:up") && strings.Contains(info, "no-failover")
	})
}

func TestAFreedBacklogIsNoFailover(t *testing.T) {
	m := newMove(t)
	first := m.source()
	s := m.replicaOf(first)
	first.Kill()
	m.do(s.client, "REPLICAOF NO ONE", "SET cached 1")
	back := m.cutOver(s)
	m.freeBacklog(s.client)
	m.do(m.baton(0), "FLUSHDB", "SET order 1")
	m.cli(back...)
	m.wantSame("after the flush", m.contents(s.client), m.contents(m.baton(0)))
}

func TestAFreedBacklogHidesNoFailover(t *testing.T) {
	m := newMove(t)
	s := m.source()
	back := m.cutOver(s)
	spare := m.replicaOf(s)
	for _, pair := range [][2]*redis.Client{{s.client, spare.client}, {spare.client, s.client}} {
		m.do(pair[0], "FAILOVER")
		m.awaitSwap(pair[0], pair[1])
	}
	spare.Kill()
	m.freeBacklog(s.client)
	m.refuses("only baton import --verify can show", back...)
}

// The first primary gets no command: the second takes over from it, and then dies.
func TestAFreedBacklogHidesNoElection(t *testing.T) {
	m := newMove(t)
	for _, rights := range []string{"+@all", "-cluster|info"} {
		cluster, _ := m.startRedisCluster(2, locked()...)
		first, second := cluster.Clients[0], cluster.Clients[3]
		m.do(first, "ACL SETUSER baton "+rights)
		back := []string{"follow", "--from", "snapshot", "--until", "now", "--redis", "redis://baton@" + cluster.Servers[0].Addr}
		m.cli(back...)
		m.do(second, "CLUSTER FAILOVER")
		m.awaitSwap(first, second)
		id := first.ClusterMyID(m.ctx).Val()
		for _, voter := range cluster.Clients[1:3] {
			soon(t, "the news", func() bool { return regexp.MustCompile(id + ` \S+ slave`).MatchString(voter.ClusterNodes(m.ctx).Val()) })
		}
		m.do(m.asOwner(cluster.Servers[3].Addr), "SET "+keyOn(0, 3)+" theirs", "WAIT 1 0")
		cluster.Servers[3].Kill()
		soon(t, "the election", func() bool { return strings.Contains(first.Info(m.ctx).Val(), "role:master") })
		m.freeBacklog(first)
		for _, c := range cluster.Clients[:3] {
			soon(t, "the cluster", func() bool { return strings.Contains(c.ClusterInfo(m.ctx).Val(), "cluster_state:ok") })
		}
		m.refuses("only baton import --verify can show", back...)
	}
}
