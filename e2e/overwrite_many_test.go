package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/testcluster"
)

func TestADefaultConsumerGetsPastOneWriteToEachOfManyBitmaps(t *testing.T) {
	const bitmaps = 30_000
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	app := redis.NewClient(&redis.Options{Addr: d.Nodes()[0].Addr, ReadTimeout: -1, WriteTimeout: -1})
	defer app.Close()
	each := func(command func(key string, p redis.Pipeliner)) {
		succeeds(app.TxPipelined(d.ctx, func(p redis.Pipeliner) error {
			for i := range bitmaps {
				command(fmt.Sprint("{seats}", i), p)
			}
			return nil
		}))(t)
	}
	each(func(key string, p redis.Pipeliner) { p.Set(d.ctx, key, strings.Repeat("a", 600), 0) })
	each(func(key string, p redis.Pipeliner) { p.SetBit(d.ctx, key, 6, 1) })
	each(func(key string, p redis.Pipeliner) {
		p.SetBit(d.ctx, key, 14, 1)
		d.saved[key] = "cc" + strings.Repeat("a", 598)
	})
	d.must(app.Del(d.ctx, "{seats}7").Err()) // so this one cannot be worked out from the present
	delete(d.saved, "{seats}7")
	d.follow(changes.Config{UntilNow: true}).until(nil).wantAllSaved()
}
