package e2e_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/testcluster"
)

// keepCrossing has clients count in keys of several partitions together. Each count must be given once, and in all of them.
func keepCrossing(t *testing.T, g *testcluster.Gateway) *crew {
	ctx, crew := t.Context(), newCrew(t)
	for i := range 8 {
		watcher, scripted := steadfast(t, redis.Options{Addr: g.Addr}), steadfast(t, redis.Options{Addr: g.Addr, Protocol: 2})
		cart, ticket := fmt.Sprint("cart", i), fmt.Sprint("ticket", i)
		crew.repeat("transaction", func(n int64) (err error) {
			for err = redis.TxFailedErr; errors.Is(err, redis.TxFailedErr); {
				err = watcher.Watch(ctx, func(tx *redis.Tx) error {
					pipe := tx.TxPipeline()
					first, second := pipe.Incr(ctx, cart), pipe.Incr(ctx, ticket)
					_, err := pipe.Exec(ctx)
					return errors.Join(err, counted(first, n), counted(second, n))
				}, cart, ticket)
			}
			return err
		})
		const script = "return redis.call('INCR', KEYS[1]) + redis.call('HINCRBY', KEYS[2], KEYS[1], 1) == 2 * ARGV[1]"
		crew.repeat("script", func(n int64) error {
			return scripted.Eval(ctx, script, []string{fmt.Sprint("shopper", i), "event"}, n).Err()
		})
	}
	return crew
}

func TestTransactionsAcrossPartitionsRunOnceThroughHandoversAndAFailover(t *testing.T) {
	c, g := replaceable(t)
	crew := keepCrossing(t, g)
	for i := range 3 {
		if crew.awaitProgress(); i == 1 {
			c.Node(0).Kill()
		}
		replace(t, g)()
	}
	crew.awaitProgress()
	crew.end()
}

func TestATransactionOverTooManyPartitionsIsRefused(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 128})
	ctx, app := t.Context(), steadfast(t, redis.Options{Addr: succeeds(c.StartGateway(t.Context()))(t).Addr})
	var pairs []any
	pipe := app.TxPipeline()
	for i := range 1000 {
		pairs = append(pairs, fmt.Sprint("key", i), 1)
		pipe.Incr(ctx, fmt.Sprint("key", i))
	}
	if err := app.MSetNX(ctx, pairs...).Err(); !strings.Contains(fmt.Sprint(err), "at most 64 partitions") {
		t.Errorf("MSETNX gave %v", err)
	}
	if _, err := pipe.Exec(ctx); err == nil {
		t.Error("the transaction ran")
	}
	noError(t, counted(app.DBSize(ctx), 0))
	noError(t, app.MSetNX(ctx, pairs[:2*64]...).Err())
	noError(t, counted(app.DBSize(ctx), 64))
}

func TestAConsumerCanTellWhichChangesBelongTogether(t *testing.T) {
	c, g := replaceable(t)
	ctx, app := t.Context(), steadfast(t, redis.Options{Addr: g.Addr})
	const sales, seats = 40, "seats" // which is in another partition than any of the carts
	var carts []string
	for i := 0; len(carts) < sales; i++ {
		if cart := fmt.Sprint("cart", i); partitionOfKey(cart) != partitionOfKey(seats) {
			carts = append(carts, cart)
		}
	}
	noError(t, app.SetBit(ctx, seats, 8000, 1).Err()) // so that a sale is an overwrite, which the node must rewrite
	for i, cart := range carts {
		pipe := app.TxPipeline()
		pipe.Set(ctx, cart, i, 0)
		pipe.SetBit(ctx, seats, int64(i), 1)
		succeeds(pipe.Exec(ctx))(t)
		noError(t, app.Eval(ctx, "return redis.call('SET', KEYS[1], redis.call('STRLEN', KEYS[2]))", []string{cart, seats}).Err())
	}

	follow := func(cfg changes.Config) map[changes.ID][]string {
		cfg.Addrs, cfg.From, cfg.UntilNow = c.Addrs(), changes.Start, true
		consumer, keys := succeeds(changes.Follow(ctx, cfg))(t), map[changes.ID][]string{}
		defer consumer.Close()
		for events, err := consumer.Poll(ctx); len(events) > 0 || err == nil; events, err = consumer.Poll(ctx) {
			for _, e := range events {
				if x := e.Transaction; x != nil {
					if len(x.Partitions) != 2 || !slices.Contains(x.Partitions, e.Partition) || len(e.Changes) > 1 {
						t.Fatalf("%+v is a part of %+v", e, x)
					}
					keys[x.ID] = append(keys[x.ID], "")
					for _, change := range e.Changes {
						keys[x.ID][len(keys[x.ID])-1] = string(change.Key[:4])
					}
				}
			}
		}
		return keys
	}
	for want, cfg := range map[string]changes.Config{
		"cart seat": {Transactions: true},
		"seat cart": {Transactions: true, Accept: []changes.Op{changes.OpOverwrite}},
		" cart":     {Transactions: true, Prefixes: []string{"cart"}},
	} {
		all := follow(cfg)
		for id, keys := range all {
			if !slices.Equal(slices.Sorted(slices.Values(keys)), slices.Sorted(strings.SplitSeq(want, " "))) {
				t.Errorf("transaction %v changed %q, want %q", id, keys, want)
			}
		}
		if len(all) != sales {
			t.Errorf("%+v got %d transactions", cfg, len(all))
		}
	}
	if all := follow(changes.Config{}); len(all) > 0 {
		t.Errorf("a consumer that did not ask got %v", all)
	}

	types, cursor := map[string]int{}, any("0")
	count := func(text string) {
		var line struct {
			Type, Transaction string
			Partitions        []int
		}
		if noError(t, json.Unmarshal([]byte(text), &line)); line.Transaction != "" && len(line.Partitions) == 2 {
			types[line.Type]++
		}
	}
	for text := range strings.Lines(succeeds(c.RunCLI(ctx, "follow", "--until", "now", "--json", "--prefix", "cart", "--transactions"))(t)) {
		count(text)
	}
	if types["part"] != sales || types["change"] != sales {
		t.Errorf("baton follow named a transaction in these lines: %v", types)
	}

	clear(types)
	soon(t, "a line for each part", func() bool {
		reply := succeeds(app.Do(ctx, "CHANGES.CONSUME", "audit", cursor, "FROM", "START", "PREFIX", "cart", "TRANSACTIONS", "BLOCK", 20).Slice())(t)
		cursor = reply[0]
		for _, text := range reply[1].([]any) {
			count(text.(string))
		}
		return types["part"] == sales && types["change"] == sales
	})
}

func partitionOfKey(key string) int { return check.PartitionOf(key, 8) }
