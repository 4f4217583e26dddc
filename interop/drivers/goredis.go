package drivers

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

type goRedis struct{ client redis.UniversalClient }

func newGoRedis(o Options) Client {
	logging.Disable()
	addrs := o.Addrs
	if !o.Cluster {
		return goRedis{redis.NewClient(&redis.Options{Addr: addrs[0], Protocol: o.Protocol, Username: o.User, Password: o.Password})}
	}
	if !o.Recommended {
		return goRedis{redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs, Protocol: o.Protocol, Username: o.User, Password: o.Password})}
	}
	client := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs:                      addrs,
		DialTimeout:                time.Second,
		ReadTimeout:                1800 * time.Millisecond,
		PoolTimeout:                500 * time.Millisecond,
		ClusterStateReloadInterval: 500 * time.Millisecond,
	})
	return goRedis{client}
}

var goRedisScript = redis.NewScript(script)

// words returns the request's command on some keys.
func words(r Request, keys ...string) (all []any) {
	for _, word := range slices.Concat([]string{r.Name}, keys, r.Args) {
		all = append(all, word)
	}
	return all
}

func (c goRedis) Do(ctx context.Context, r Request) ([]string, error) {
	reply, err := c.send(ctx, r)
	if errors.Is(err, redis.TxFailedErr) {
		return nil, nil
	}
	if errors.Is(err, redis.Nil) {
		err = nil
	}
	return flatten(reply), err
}

func (c goRedis) send(ctx context.Context, r Request) (any, error) {
	switch r.Kind {
	case Command:
		if r.Name == "BLPOP" { // only its own method lifts the read timeout
			popped, err := c.client.BLPop(ctx, 0, r.Keys...).Result()
			if err != nil {
				return nil, err
			}
			return []any{popped[0], popped[1]}, nil
		}
		return c.client.Do(ctx, words(r, r.Keys...)...).Result()
	case Script:
		return goRedisScript.Run(ctx, c.client, r.Keys, words(r)...).Result()
	case Watch:
		return c.watch(ctx, r, r.Keys[0])
	}
	batch := c.client.Pipeline()
	if r.Kind == Transaction {
		batch = c.client.TxPipeline()
	}
	for _, key := range r.Keys {
		batch.Do(ctx, words(r, key)...)
	}
	commands, err := batch.Exec(ctx)
	var replies []any
	for _, command := range commands {
		replies = append(replies, command.(*redis.Cmd).Val())
	}
	return replies, err
}

func (c goRedis) watch(ctx context.Context, r Request, key string) (count int, err error) {
	err = c.client.Watch(ctx, func(tx *redis.Tx) error {
		if count, err = tx.Get(ctx, key).Int(); err != nil {
			return err
		}
		if r.Name != "" {
			if err := tx.Process(ctx, redis.NewCmd(ctx, words(r, key)...)); err != nil {
				return err
			}
		}
		_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Set(ctx, key, count+1, 0).Err() })
		return err
	}, key)
	return count + 1, err
}

func (c goRedis) Close() { _ = c.client.Close() }
