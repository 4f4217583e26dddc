package heavy

import (
	"context"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"
)

// An input is heavy work on some of one node's partitions.
type input struct {
	name                    string
	partitions, connections int
	// prepare fills the partition whose keys start with tag.
	prepare func(ctx context.Context, c redis.Cmdable, tag string) error
	// request is a connection's n-th. An error is counted, and the connection goes on.
	request func(tag string, n int) []any
	once    bool // each connection sends one request
	history bool // other partitions are written fast enough to turn the history over
}

const (
	countFreeSeats = `local free = 0
		local seats = redis.call('HVALS', KEYS[1])
		for i = 1, #seats do if seats[i] == 'free' then free = free + 1 end end
		return free`
	joinQueue = `redis.call('ZADD', KEYS[1], ARGV[1], ARGV[1]) return redis.call('ZRANK', KEYS[1], ARGV[1])`
	spin      = `local x = 0 for i = 1, tonumber(ARGV[1]) do x = x + i % 7 end return x`
)

var inputs = []input{
	{
		name: "seat map script in 100 MB", partitions: 1, connections: 20, history: true,
		prepare: all(seats, fill(1000, func(tag string, i int) []any {
			return []any{"SET", tag + strconv.Itoa(i), strings.Repeat("x", 100_000)}
		})),
		request: func(tag string, _ int) []any { return []any{"EVAL_RO", countFreeSeats, 1, tag + "seats"} },
	},
	{
		name: "short scripts", partitions: 1, connections: 200, prepare: all(),
		request: func(tag string, n int) []any { return []any{"EVAL", joinQueue, 1, tag + "queue", n % 100_000} },
	},
	{
		name: "HGETALL of 20,000", partitions: 200, connections: 1000, prepare: seats,
		request: func(tag string, _ int) []any { return []any{"HGETALL", tag + "seats"} },
	},
	{
		name: "long scripts", partitions: 240, connections: 240, prepare: all(),
		request: func(tag string, _ int) []any { return []any{"EVAL", spin, 1, tag, 600_000} },
	},
	{
		name: "runaway scripts", partitions: 8, connections: 16, prepare: all(),
		request: func(tag string, _ int) []any { return []any{"EVAL", spin, 1, tag, 1 << 40} },
	},
	{
		name: "ZUNIONSTORE of 5M", partitions: 1, connections: 1, once: true, prepare: ranking(5_000_000),
		request: func(tag string, _ int) []any { return []any{"ZUNIONSTORE", tag + "union", 1, tag + "ranking"} },
	},
	{
		name: "ZUNIONSTORE of 1M", partitions: 1, connections: 1, once: true, prepare: ranking(1_000_000),
		request: func(tag string, _ int) []any { return []any{"ZUNIONSTORE", tag + "union", 1, tag + "ranking"} },
	},
	{
		name: "ZREMRANGEBYSCORE of 2M in 4M", partitions: 1, connections: 1, once: true, prepare: ranking(4_000_000),
		request: func(tag string, _ int) []any { return []any{"ZREMRANGEBYSCORE", tag + "ranking", 1, 2_000_000} },
	},
	{
		name: "SSCAN with a long pattern", partitions: 1, connections: 4,
		prepare: fill(100, func(tag string, i int) []any { return []any{"SADD", tag + "set", longName(i)} }),
		request: func(tag string, _ int) []any { return []any{"SSCAN", tag + "set", 0, "MATCH", longPattern} },
	},
	{
		name: "KEYS with a long pattern", partitions: 1, connections: 4,
		prepare: fill(1000, func(tag string, i int) []any { return []any{"SET", tag + longName(i), ""} }),
		request: func(string, int) []any { return []any{"KEYS", longPattern} },
	},
}

var longPattern = "*" + strings.Repeat("a", 998) + "b"

func longName(i int) string { return strings.Repeat("a", 60_000) + strconv.Itoa(i) }

type preparation = func(ctx context.Context, c redis.Cmdable, tag string) error

func all(parts ...preparation) preparation {
	return func(ctx context.Context, c redis.Cmdable, tag string) error {
		for _, part := range parts {
			if err := part(ctx, c, tag); err != nil {
				return err
			}
		}
		return nil
	}
}

func fill(requests int, request func(tag string, i int) []any) preparation {
	return func(ctx context.Context, c redis.Cmdable, tag string) error {
		pipe := c.Pipeline()
		for i := range requests {
			if pipe.Do(ctx, request(tag, i)...); pipe.Len() == 20 || i == requests-1 {
				if _, err := pipe.Exec(ctx); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

const perRequest = 1000

var seats = fill(20_000/perRequest, func(tag string, i int) []any {
	args := []any{"HSET", tag + "seats"}
	for k := range perRequest {
		args = append(args, i*perRequest+k, "free")
	}
	return args
})

func ranking(members int) preparation {
	return fill(members/perRequest, func(tag string, i int) []any {
		args := []any{"ZADD", tag + "ranking"}
		for k := i * perRequest; k < (i+1)*perRequest; k++ {
			args = append(args, k, "shopper:"+strconv.Itoa(1e9+k))
		}
		return args
	})
}
