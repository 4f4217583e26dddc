package e2e_test

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/testcluster"
)

func TestATransactionThatIsSavedAtALimitKeepsItsMessages(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 2, Flags: []string{"--hold-history", "--history-budget", "8MiB"}})
	absent := d.follow(changes.Config{Name: "absent", UntilNow: true}).until(nil)
	d.must(absent.Commit(d.ctx))
	absent.Close()
	d.wantRefusal(d.trySet("k", 100, 20_000, 20_000), "history")

	for _, addr := range []string{succeeds(d.StartGateway(d.ctx))(t).Addr, d.Nodes()[0].Addr} {
		app := redis.NewClient(&redis.Options{Addr: addr})
		t.Cleanup(func() { _ = app.Close() })
		subscriber := app.Subscribe(d.ctx, "seats")
		succeeds(subscriber.Receive(d.ctx))(t)
		d.wantRefusal(app.Publish(d.ctx, "seats", "alone").Err(), "history")
		succeeds(app.TxPipelined(d.ctx, func(p redis.Pipeliner) error {
			p.Del(d.ctx, "hold")
			p.Publish(d.ctx, "seats", "transaction")
			return nil
		}))(t)
		d.must(app.Eval(d.ctx, "redis.call('DEL', KEYS[1]) return redis.call('PUBLISH', 'seats', 'script')", []string{"hold"}).Err())
		for _, want := range []string{"transaction", "script"} {
			if got := succeeds(subscriber.ReceiveMessage(d.ctx))(t).Payload; got != want {
				t.Fatalf("heard %q, and want %q", got, want)
			}
		}
	}
}
