//go:build interop

package e2e_test

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestImportFindsWhatGroupsTellNoReplica(t *testing.T) {
	m := newMove(t)
	s, app := m.source(), m.baton(0)
	untold := map[string][]string{
		"reread": {"XREADGROUP GROUP mail bo COUNT 1 STREAMS reread 1900"},
		"idle":   {"XREADGROUP GROUP audit cy STREAMS idle >", "XAUTOCLAIM idle audit dee 0 0"},
	}
	if *redisProgram != "valkey-server" {
		untold["ended"] = []string{"XDELEX ended DELREF IDS 1 1-1"}
	}
	for key := range untold {
		m.fillTimeline(s.client, key, true)
	}
	importing := m.importing(s)
	for _, commands := range untold {
		m.do(s.client, commands...)
	}
	m.refuses(fmt.Sprint("differ in ", len(untold), " keys"), "import", "--verify", s.url)
	m.must(importing.stop())
	describe := func(c *redis.Client, key string) string {
		var deliveries int64
		for _, p := range succeeds(c.XPendingExt(m.ctx, &redis.XPendingExtArgs{Stream: key, Group: "mail", Start: "-", End: "+", Count: 1 << 30}).Result())(t) {
			deliveries += p.RetryCount
		}
		return fmt.Sprintf("%d deliveries, and the groups %+v", deliveries, c.XInfoGroups(m.ctx, key).Val())
	}
	for key := range untold {
		if there, here := describe(s.client, key), describe(app, key); there != here {
			t.Errorf("%s has %s in Redis, and %s in Baton", key, there, here)
		}
	}
	m.says("the two agree", "import", "--verify", s.url)

	// So a producer cannot lose Redis 8's dropping of repeats in silence.
	if app.Do(m.ctx, "XADD", "idle", "IDMP", "shop", "1", "*", "f", "v").Err() == nil {
		t.Error("Baton takes an id for dropping repeats")
	}
}

func TestImportRepeatsNoEditOfAHyperLogLogsBytes(t *testing.T) {
	m := newMove(t)
	s := m.source("--hll-sparse-max-bytes", "0") // so a counter is dense there, and sparse in Baton
	importing := m.importing(s)
	for i, edit := range []string{"APPEND %s x", "SETRANGE %s 20 x", "SETBIT %s 200 1", "BITFIELD %s SET u8 200 1", "BITOP NOT %[1]sflipped %[1]s"} {
		key := fmt.Sprint("{", i, "}")
		m.do(s.client, "PFADD "+key+"new a b c", "RENAME "+key+"new "+key, fmt.Sprintf(edit, key))
	}
	m.do(s.client, "SET last 1")
	m.awaitKey(m.baton(0), "last")
	soon(t, "the copies", func() bool {
		_, err := m.RunCLI(m.ctx, "import", "--verify", s.url)
		return err == nil
	})
	m.must(importing.stop())
}
