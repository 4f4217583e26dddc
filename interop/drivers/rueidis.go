package drivers

import (
	"context"
	"net"
	"time"

	"github.com/redis/rueidis"
)

type rueidisClient struct{ rueidis.Client }

func newRueidis(addrs []string, recommended bool) (Client, error) {
	if !recommended {
		client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: addrs})
		return rueidisClient{client}, err
	}
	client, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress:      addrs,
		DisableCache:     true,
		Dialer:           net.Dialer{Timeout: time.Second},
		ConnWriteTimeout: 2 * time.Second,
		ClusterOption:    rueidis.ClusterOption{ShardsRefreshInterval: 500 * time.Millisecond},
	})
	return rueidisClient{client}, err
}

var rueidisScript = rueidis.NewLuaScript(script)

func (c rueidisClient) Write(ctx context.Context, w Write) error {
	add := func(key string) rueidis.Completed { return c.B().Sadd().Key(key).Member(w.Member).Build() }
	switch w.Kind {
	case "transaction":
		return c.DoMulti(ctx, c.B().Multi().Build(), add(w.Keys[0]), add(w.Keys[1]), c.B().Exec().Build())[3].Error()
	case "script":
		return rueidisScript.Exec(ctx, c.Client, w.Keys[:], []string{w.Member}).Error()
	}
	return c.Do(ctx, add(w.Keys[0])).Error()
}
