package e2e_test

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/changes"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

func TestATransactionThatIsSavedAtALimitKeepsItsMessages(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 2, Flags: []string{"--hold-history", "--history-budget", "8MiB"}})
	absent := d.follow(changes.Config{Name: "absent", UntilNow: true}).until(nil)
	d.must(absent.Commit(d.ctx))
	absent.Close()

	// A node's first subscriber puts off the budget for some seconds, and the refusals with it.
	var apps []*redis.Client
	var subscribers []*redis.PubSub
	for _, addr := range []string{succeeds(d.StartGateway(d.ctx))(t).Addr, d.Nodes()[0].Addr} {
		app := redis.NewClient(&redis.Options{Addr: addr})
		t.Cleanup(func() { _ = app.Close() })
		subscriber := app.Subscribe(d.ctx, "seats")
		succeeds(subscriber.Receive(d.ctx))(t)
		apps, subscribers = append(apps, app), append(subscribers, subscriber)
	}
	err := d.trySet("k", 100, 2000, 20_000)
	d.await("writes are refused", func(*admin.Status) bool {
		if err == nil {
			err = d.trySet("k", 1, 1, 20_000)
		}
		return err != nil
	})
	d.wantRefusal(err, "history")

	for _, app := range apps {
		d.wantRefusal(app.Publish(d.ctx, "seats", "alone").Err(), "history")
		succeeds(app.TxPipelined(d.ctx, func(p redis.Pipeliner) error {
			p.Del(d.ctx, "hold")
			p.Publish(d.ctx, "seats", "transaction")
			return nil
		}))(t)
		d.must(app.Eval(d.ctx, "redis.call('DEL', KEYS[1]) return redis.call('PUBLISH', 'seats', 'script')", []string{"hold"}).Err())
		for _, want := range []string{"transaction", "script"} {
			for _, subscriber := range subscribers {
				if got := succeeds(subscriber.ReceiveMessage(d.ctx))(t).Payload; got != want {
					t.Fatalf("heard %q, and want %q", got, want)
				}
			}
		}
	}
}
