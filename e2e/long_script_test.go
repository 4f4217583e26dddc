package e2e_test

import (
	"strconv"
	"testing"

	"example.com/baton/internal/testing/testcluster/wire"
)

// This is what Bull runs when it is first told to keep only 1,000 finished jobs.
func TestAScriptTrimsAMillionJobsThroughAGateway(t *testing.T) {
	const (
		fill = `for i = ARGV[1], ARGV[1] + 49999 do redis.call('SET', '{bull:mail}:' .. i, 1) redis.call('ZADD', KEYS[1], i, i) end return 1`
		trim = `for _, id in ipairs(redis.call('ZREVRANGE', KEYS[1], 1000, -1)) do
				local key = '{bull:mail}:' .. id
				redis.call('DEL', key, key .. ':logs')
			end
			return redis.call('ZREMRANGEBYRANK', KEYS[1], 0, -1001)`
		completed = "{bull:mail}:completed"
	)
	c := wire.New(t)
	filler := wire.Dial(t, succeeds(c.StartGateway(t.Context(), "--timeout", "1m"))(t).Addr, 2)
	for from := 0; from < 1_000_000; from += 50_000 {
		filler.Want(":1", "EVAL", fill, "1", completed, strconv.Itoa(from))
	}
	c.Must(c.WaitSettled(t.Context()))
	epoch := c.Partition(completed).Epoch
	conn := wire.Dial(t, succeeds(c.StartGateway(t.Context()))(t).Addr, 2)
	conn.Want(":999000", "EVAL", trim, "1", completed)
	conn.Want(":1001", "DBSIZE")
	if now := c.Partition(completed).Epoch; now != epoch {
		t.Errorf("the partition went from epoch %d to %d", epoch, now)
	}
}
