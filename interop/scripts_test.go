//go:build interop

package interop

import (
	"os/exec"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster/wire"
)

// Each program is given a gateway's host and port. It runs a transaction whose script has been flushed, and prints its error.
var flushedScripts = map[string][]string{
	"phpredis": {"php", "-r", `
		$r = new Redis();
		$r->connect($argv[1], (int) $argv[2], 5, null, 0, 5);
		try {
			$r->multi()->incr('paid')->evalSha(sha1('return 1'), ['sold'], 1)->exec();
		} catch (RedisException $e) {
			echo $e->getMessage();
			$r->discard();
		}`},
	"ioredis": {"node", "-e", `
		const r = new (require('./js/node_modules/ioredis'))(Number(process.argv[2]), process.argv[1]);
		r.defineCommand('sell', {numberOfKeys: 1, lua: "return redis.call('INCR', KEYS[1])"});
		r.sell('other').then(() => r.script('FLUSH')).then(() => r.multi().incr('paid').sell('sold').exec())
			.catch(e => console.log(e.message)).then(() => r.ping()).then(() => r.quit());`},
	"redis-py": {"python3", "-c", `
import sys, redis
try:
    redis.Redis(sys.argv[1], int(sys.argv[2])).pipeline().incr('paid').evalsha('0' * 40, 1, 'sold').execute()
except redis.exceptions.NoScriptError as e:
    print(e)`},
}

func TestNoClientRunsAPartOfATransactionWhoseScriptIsUnknown(t *testing.T) {
	gateway, _ := startGateway(t, wire.New(t).Cluster)
	for name, program := range flushedScripts {
		t.Run(name, func(t *testing.T) {
			out, err := exec.CommandContext(patiently(t), program[0], append(program[1:], strings.Split(gateway.Addrs[0], ":")...)...).CombinedOutput()
			if err != nil || !strings.Contains(string(out), "No matching script, so the transaction") {
				t.Errorf("got %q, %v", out, err)
			}
			wire.Dial(t, gateway.Addrs[0], 2).Want(":0", "DEL", "paid", "sold")
		})
	}
}
