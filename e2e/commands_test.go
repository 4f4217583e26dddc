package e2e_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

// An expiry carries the key's value, so together these are more than one record may hold.
func TestCommandsOnManyLargeKeysThatFallDueTogether(t *testing.T) {
	ctx, app := t.Context(), appOf(t, testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1}))
	keys, value := make([]string, 900), strings.Repeat("v", 60_000)
	for i := range keys {
		keys[i] = fmt.Sprint("{show}", i)
	}
	for name, count := range map[string]func() (int64, error){
		"a command": func() (int64, error) { return app.Exists(ctx, keys...).Result() },
		"a script that writes": func() (int64, error) {
			return app.Eval(ctx, "local n = redis.call('exists', unpack(KEYS)) redis.call('incr', '{show}runs') return n", keys).Int64()
		},
		"a transaction": func() (int64, error) {
			p := app.TxPipeline()
			n := p.Exists(ctx, keys...)
			p.Incr(ctx, "{show}runs")
			_, err := p.Exec(ctx)
			return n.Val(), err
		},
	} {
		succeeds(app.Pipelined(ctx, func(p redis.Pipeliner) error {
			for _, key := range keys {
				p.Set(ctx, key, value, 0)
			}
			return p.Set(ctx, "{show}runs", 0, 0).Err()
		}))(t)
		noError(t, app.Eval(ctx, "for _, key in ipairs(KEYS) do redis.call('pexpire', key, 100) end return 1", keys).Err())
		runs := 0
		for left, began := int64(len(keys)), time.Now(); left > 0; runs++ {
			var err error
			if left, err = count(); err != nil || left != 0 && left != int64(len(keys)) || time.Since(began) > time.Minute {
				t.Fatalf("%s found %d keys: %v", name, left, err)
			}
		}
		if applied := succeeds(app.Get(ctx, "{show}runs").Int())(t); name != "a command" && applied != runs {
			t.Errorf("%s was sent %d times, and applied %d times", name, runs, applied)
		}
	}
}
