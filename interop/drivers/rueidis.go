package drivers

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/redis/rueidis"
)

type rueidisClient struct{ client rueidis.Client }

// newRueidis ignores o.Cluster, since rueidis asks the server which it is.
func newRueidis(o Options) (Client, error) {
	addrs := o.Addrs
	if !o.Recommended {
		resp2 := o.Protocol == 2 // which it refuses to speak with its cache on
		client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: addrs, AlwaysRESP2: resp2, DisableCache: resp2, Username: o.User, Password: o.Password})
		return rueidisClient{client}, err
	}
	client, err := RecommendedRueidis(addrs, false)
	return rueidisClient{client}, err
}

// RecommendedRueidis connects with the manual's settings, for commands or for subscriptions.
func RecommendedRueidis(addrs []string, subscribes bool) (rueidis.Client, error) {
	options := rueidis.ClientOption{
		InitAddress:      addrs,
		DisableCache:     true,
		Dialer:           net.Dialer{Timeout: time.Second},
		ConnWriteTimeout: 2 * time.Second,
		ClusterOption:    rueidis.ClusterOption{ShardsRefreshInterval: 500 * time.Millisecond},
	}
	if subscribes {
		options.ConnWriteTimeout, options.DisableRetry = 30*time.Second, true
	}
	client, err := rueidis.NewClient(options)
	return client, err
}

var rueidisScript = rueidis.NewLuaScript(script)

func (c rueidisClient) Do(ctx context.Context, r Request) (values []string, err error) {
	defer func() { // It panics on keys in different slots, if it takes the server for a cluster.
		if problem := recover(); problem != nil {
			err = fmt.Errorf("rueidis panicked: %v", problem)
		}
	}()
	if r.Kind == Watch {
		return c.watch(ctx, r, r.Keys[0])
	}
	for _, result := range c.send(ctx, r) {
		reply, err := result.ToAny()
		if err != nil && !rueidis.IsRedisNil(err) {
			return nil, err
		}
		values = append(values, flatten(reply)...)
	}
	return values, nil
}

func (c rueidisClient) command(r Request, keys ...string) rueidis.Completed {
	command := c.client.B().Arbitrary(r.Name).Keys(keys...).Args(r.Args...)
	if r.Name == "BLPOP" {
		return command.Blocking()
	}
	return command.Build()
}

func (c rueidisClient) send(ctx context.Context, r Request) []rueidis.RedisResult {
	switch r.Kind {
	case Command:
		return []rueidis.RedisResult{c.client.Do(ctx, c.command(r, r.Keys...))}
	case Script:
		return []rueidis.RedisResult{rueidisScript.Exec(ctx, c.client, r.Keys, append([]string{r.Name}, r.Args...))}
	}
	var commands rueidis.Commands
	for _, key := range r.Keys {
		commands = append(commands, c.command(r, key))
	}
	if r.Kind == Transaction {
		return []rueidis.RedisResult{transact(ctx, c.client, commands...)}
	}
	return c.client.DoMulti(ctx, commands...)
}

// transact returns the result of EXEC.
func transact(ctx context.Context, c rueidis.CommandClient, commands ...rueidis.Completed) rueidis.RedisResult {
	all := append(append(rueidis.Commands{c.B().Multi().Build()}, commands...), c.B().Exec().Build())
	return c.DoMulti(ctx, all...)[len(all)-1]
}

func (c rueidisClient) watch(ctx context.Context, r Request, key string) ([]string, error) {
	conn, release := c.client.Dedicate()
	defer release()
	if err := conn.Do(ctx, conn.B().Watch().Key(key).Build()).Error(); err != nil {
		return nil, err
	}
	count, err := conn.Do(ctx, conn.B().Get().Key(key).Build()).AsInt64()
	if err == nil && r.Name != "" {
		err = conn.Do(ctx, c.command(r, key)).Error()
	}
	if err != nil {
		return nil, err
	}
	next := strconv.FormatInt(count+1, 10)
	err = transact(ctx, conn, conn.B().Set().Key(key).Value(next).Build()).Error()
	if rueidis.IsRedisNil(err) {
		return nil, nil
	}
	return []string{next}, err
}

func (c rueidisClient) Close() { c.client.Close() }
