package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/testcluster"
)

// manyBitmaps returns a client, and a function that runs a command for each of so many keys in one transaction.
func manyBitmaps(d *depot, bitmaps int) (*redis.Client, func(func(key string, p redis.Pipeliner))) {
	app := redis.NewClient(&redis.Options{Addr: d.Nodes()[0].Addr, ReadTimeout: -1, WriteTimeout: -1})
	d.t.Cleanup(func() { _ = app.Close() })
	return app, func(command func(key string, p redis.Pipeliner)) {
		_, err := app.TxPipelined(d.ctx, func(p redis.Pipeliner) error {
			for i := range bitmaps {
				command(fmt.Sprint("{seats}", i), p)
			}
			return nil
		})
		d.must(err)
	}
}

func TestADefaultConsumerGetsPastOneWriteToEachOfManyBitmaps(t *testing.T) {
	const bitmaps = 30_000
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	app, each := manyBitmaps(d, bitmaps)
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

func TestADefaultConsumerCatchesUpWithBitmapsThatTheirTransactionsCreate(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	app := redis.NewClient(&redis.Options{Addr: d.Nodes()[0].Addr, ReadTimeout: -1, WriteTimeout: -1})
	defer app.Close()
	const transactions = 12_000
	const script = `for i = 1, 10 do
		redis.call('SET', KEYS[1] .. i, ('a'):rep(1000))
		redis.call('SETBIT', KEYS[1] .. i, 6, 1)
	end return 1`
	succeeds(app.Pipelined(d.ctx, func(p redis.Pipeliner) error {
		for n := range transactions {
			p.Eval(d.ctx, script, []string{fmt.Sprint("{seats}", n, ":")})
		}
		return nil
	}))(t)
	for i := range 10 * transactions {
		d.saved[fmt.Sprint("{seats}", i/10, ":", i%10+1)] = "c" + strings.Repeat("a", 999)
	}
	d.follow(changes.Config{UntilNow: true}).until(nil).wantAllSaved()
}

func TestADefaultConsumerGetsPastManyBitmapsThatHaveSinceBeenReplaced(t *testing.T) {
	const bitmaps = 10_000
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	_, each := manyBitmaps(d, bitmaps)
	each(func(key string, p redis.Pipeliner) { p.Set(d.ctx, key, strings.Repeat("a", 600), 0) })
	d.set("cart", 100, 2000, 10) // so that the puts are not among the most recent records
	each(func(key string, p redis.Pipeliner) { p.SetBit(d.ctx, key, 6, 1) })
	d.set("cart", 100, 2000, 10_000)
	each(func(key string, p redis.Pipeliner) {
		p.Set(d.ctx, key, "b", 0)
		d.saved[key] = "b"
	})
	m := d.follow(changes.Config{UntilNow: true}).until(nil)
	if m.wantAllSaved(); len(m.rollbacks) > 0 {
		t.Errorf("the rollbacks were %v", m.rollbacks)
	}
}

func TestADefaultConsumerCatchesUpWithSingleWritesToManyBitmaps(t *testing.T) {
	const bitmaps, rounds = 20_000, 10
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	app, _ := manyBitmaps(d, 0)
	for round := range 1 + rounds {
		succeeds(app.Pipelined(d.ctx, func(p redis.Pipeliner) error {
			for i := range bitmaps {
				key := fmt.Sprint("seats", i)
				if d.saved[key] = strings.Repeat("c", round) + strings.Repeat("a", 600-round); round == 0 {
					p.Set(d.ctx, key, d.saved[key], 0)
				} else {
					p.SetBit(d.ctx, key, int64(8*round-2), 1)
				}
			}
			return nil
		}))(t)
	}
	d.must(app.Del(d.ctx, "seats7").Err())
	delete(d.saved, "seats7")
	m := d.follow(changes.Config{UntilNow: true}).until(nil)
	if m.wantAllSaved(); len(m.rollbacks) > 0 {
		t.Errorf("the rollbacks were %v", m.rollbacks)
	}
}

func TestAConsumerThatAcceptsOnlyRenamesGetsAStringBeforeItIsRenamed(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	app, _ := manyBitmaps(d, 0)
	d.must(app.Set(d.ctx, "{t}log", strings.Repeat("a", 16<<20), 0).Err())
	succeeds(app.TxPipelined(d.ctx, func(p redis.Pipeliner) error {
		p.Set(d.ctx, "{t}other", strings.Repeat("b", 15<<20), 0) // so the renamed value no longer fits in the record
		p.SetRange(d.ctx, "{t}log", 0, "NEW")
		p.Rename(d.ctx, "{t}log", "{t}old")
		p.Set(d.ctx, "{t}log", strings.Repeat("c", 20_000), 0)
		p.Append(d.ctx, "{t}log", "d")
		return nil
	}))(t)
	lines := d.cli("follow", "--json", "--until", "now", "--accept", "rename")
	if before, _, renamed := strings.Cut(lines, `"rename"`); !renamed || !strings.Contains(before, `"NEWaaa`) {
		t.Errorf("no rename follows the string's new value: renamed is %v", renamed)
	}
}
