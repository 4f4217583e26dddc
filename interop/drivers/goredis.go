package drivers

import (
	"context"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

type goRedis struct{ *redis.ClusterClient }

func newGoRedis(addrs []string, recommended bool) Client {
	logging.Disable()
	if !recommended {
		return goRedis{redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs})}
	}
	client := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs:                      addrs,
		DialTimeout:                time.Second,
		ReadTimeout:                1500 * time.Millisecond,
		PoolTimeout:                500 * time.Millisecond,
		ClusterStateReloadInterval: 500 * time.Millisecond,
	})
	return goRedis{client}
}

var goRedisScript = redis.NewScript(script)

func (c goRedis) Write(ctx context.Context, w Write) error {
	switch w.Kind {
	case "transaction":
		_, err := c.TxPipelined(ctx, func(p redis.Pipeliner) error {
			p.SAdd(ctx, w.Keys[0], w.Member)
			p.SAdd(ctx, w.Keys[1], w.Member)
			return nil
		})
		return err
	case "script":
		return goRedisScript.Run(ctx, c.ClusterClient, w.Keys[:], w.Member).Err()
	}
	return c.SAdd(ctx, w.Keys[0], w.Member).Err()
}

func (c goRedis) Close() { _ = c.ClusterClient.Close() }
