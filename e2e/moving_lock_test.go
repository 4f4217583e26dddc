//go:build interop

package e2e_test

import (
	"slices"
	"testing"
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
