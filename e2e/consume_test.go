package e2e_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/auth/authtest"
	"example.com/baton/internal/testing/testcluster"
)

func TestConsumersThroughGatewaysGetEveryChangeInOrderWhileAllFail(t *testing.T) {
	d := newDepot(t, testcluster.Options{
		Nodes: 4, Partitions: 16, Env: []string{"BATON_PASSWORD=" + examplePassword}, Login: client.Options{Password: examplePassword},
	})
	d.ctx = t.Context()
	gateways := []*testcluster.Gateway{succeeds(d.StartGateway(d.ctx))(t), succeeds(d.StartGateway(d.ctx))(t)}
	var stored transcript
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(d.ctx)
	defer running.Wait()
	defer stop()
	// Each client now and then dies with a batch that it has not stored.
	for i := range 3 {
		running.Go(func() {
			for ctx.Err() == nil {
				app := redis.NewClient(&redis.Options{Addr: gateways[i%2].Addr, Password: examplePassword, Protocol: 2 + i%2})
				for cursor := any("0"); ctx.Err() == nil; {
					reply, err := app.Do(ctx, "CHANGES.CONSUME", "n", cursor, "COUNT", 50).Slice()
					if redis.HasErrorPrefix(err, "ERR") {
						t.Error(err)
					}
					if err != nil {
						time.Sleep(50 * time.Millisecond)
						continue
					}
					if rand.IntN(200) == 0 {
						break
					}
					for _, line := range reply[1].([]any) {
						stored.add([]byte(line.(string) + "\n"))
					}
					cursor = reply[0]
				}
				_ = app.Close()
			}
		})
	}
	killing, spare := context.WithCancel(ctx)
	spared := make(chan struct{})
	running.Go(func() {
		defer close(spared)
		for client.Pause(killing, time.Second+rand.N(2*time.Second)) == nil {
			if err := gateways[rand.IntN(2)].Restart(d.ctx); err != nil {
				t.Error(err)
			}
		}
	})
	want := d.writeThroughFaults(*sinkFaults)
	spare()
	<-spared
	d.wantDelivery("the clients", stored.read, want)
	for _, text := range []string{`"type":"rejoin"`, `"reason":"epoch-changed"`, `"token":`} {
		if !strings.Contains(string(stored.read()), text) {
			t.Errorf("no line had %s", text)
		}
	}
	d.awaitLag("n", 0)

	refuses := func(addr, password, want string, args ...any) {
		app := redis.NewClient(&redis.Options{Addr: addr, Password: password})
		defer app.Close()
		if err := app.Do(ctx, append([]any{"CHANGES.CONSUME", "n", "0"}, args...)...).Err(); !redis.HasErrorPrefix(err, want) {
			t.Errorf("want %s, got %v", want, err)
		}
	}
	refuses(gateways[0].Addr, "", "NOAUTH")
	refuses(gateways[0].Addr, examplePassword, "MISMATCH", "PREFIX", "other")
	refuses(d.Addrs()[0], examplePassword, "a node does not serve")
}

func TestAGatewaysConsumerUsesTLSAndAcceptsLaterOps(t *testing.T) {
	authority := authtest.New(t)
	login := client.Options{TLS: succeeds(auth.ClientTLS(authority.CAFile))(t)}
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: tlsFlagsOf(authority), Login: login})
	app := redis.NewClient(&redis.Options{Addr: succeeds(c.StartGateway(t.Context(), "--tls-ca", authority.CAFile))(t).Addr})
	defer app.Close()
	noError(t, app.Set(t.Context(), "k", strings.Repeat("v", 100_000), 0).Err())
	noError(t, app.SetRange(t.Context(), "k", 5, "w").Err())
	reply := succeeds(app.Do(t.Context(), "CHANGES.CONSUME", "n", "0", "ACCEPT", "overwrite", "BLOCK", 2000).Slice())(t)
	lines := fmt.Sprint(reply[1])
	for began := time.Now(); !strings.Contains(lines, `"seq":2`) && time.Since(began) < time.Minute; lines += fmt.Sprint(reply[1]) {
		reply = succeeds(app.Do(t.Context(), "CHANGES.CONSUME", "n", reply[0]).Slice())(t)
	}
	if !strings.Contains(lines, `"op":"overwrite"`) {
		t.Errorf("got %.300s", strings.ReplaceAll(lines, "vvvv", ""))
	}
}
