package simulation

import (
	"strings"
	"testing"

	"example.com/baton/internal/front/resp"
)

// sendArrays is send for requests in the form that is parsed a group at a time.
func (k *caller) sendArrays(requests ...string) *caller {
	var w resp.Writer
	for _, r := range requests {
		w.Strings(strings.Split(r, "|")...)
	}
	return k.send(strings.TrimSuffix(string(w.Buf), "\r\n"))
}

func TestARequestOfAGroupRunsAfterAllThatCameBeforeIt(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		const long = "EVAL|for i=1,1e5 do end return ARGV[1]|1|a|kept"
		k := c.call(c.servers[0])
		k.sendArrays("SET|a|0", "SELECT|1", "MULTI", "SET|b|1", "SET|c|1", "DBSIZE", "EXEC", long, "BLPOP|q|0.01", "RESET", "GET|a", "NOSUCH", "DBSIZE")
		k.expect("+OK", "+OK", "+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*[+OK +OK :2]", `$"kept"`, "N", "+RESET", `$"0"`, "-ERR unknown", ":1")
	})
}

func TestAScriptThatCannotEndUnderTheLockTakesEffectOnce(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		k := c.call(c.servers[0])
		for _, rest := range []string{"", "for i=1,5e3 do end", "for i=1,1e5 do end", "redis.call('PING')"} {
			count := "EVAL|local n = redis.call('INCR', KEYS[1]) " + rest + " return n|1|n"
			k.sendArrays("DEL|n", count, count, count, "MULTI", count, "EXEC").expect(":", ":1", ":2", ":3", "+OK", "+QUEUED", "*[:4]")
		}
	})
}
