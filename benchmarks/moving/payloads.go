package moving

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
)

type value struct {
	name    string
	command string
	items   int
	item    func(i int) [][]byte
}

func field(i int) [][]byte  { return [][]byte{[]byte("field:" + strconv.Itoa(i)), noise(24)} }
func scored(i int) [][]byte { return [][]byte{redisio.Number(int64(i)), noise(16)} }

var values = []value{
	{"A string of 256 bytes", "SET", 1, func(int) [][]byte { return [][]byte{noise(256)} }},
	{"A hash of 8 fields", "HSET", 8, field},
	{"A string of 8 MiB", "SET", 1, func(int) [][]byte { return [][]byte{noise(8 << 20)} }},
	{"A hash of 100,000 fields", "HSET", 100_000, field},
	{"A sorted set of 100,000", "ZADD", 100_000, scored},
	{"A list of 100,000", "RPUSH", 100_000, func(int) [][]byte { return [][]byte{noise(24)} }},
}

// timePayloads uses one connection and one key. Each server restores its own payloads.
func timePayloads(ctx context.Context, r *rig.Rig) error {
	fmt.Printf("\nMicroseconds a command, in pipelines of 256 for the small values. Valkey is one server that saves nothing.\n\n")
	rig.Header("System", "Value", "DUMP", "RESTORE")
	for _, s := range r.Batons() {
		if err := r.Run(ctx, s, func(cluster rig.Cluster) error {
			c, err := redisio.Dial(ctx, cluster.Addrs()[0], client.Login{}, redisio.DefaultPatience)
			if err != nil {
				return err
			}
			_, err = c.Call("EXISTS", "k")
			if active, moved := client.MovedTo(err); moved {
				c.Close()
				if c, err = redisio.Dial(ctx, active, client.Login{}, redisio.DefaultPatience); err != nil {
					return err
				}
			}
			defer c.Close()
			return timeValues(s.Name, c)
		}); err != nil {
			return err
		}
	}
	return withValkey(ctx, r, r.ServerCPUs(), func(s *source) error { return timeValues("Valkey", s.Conn) })
}

func timeValues(system string, c *redisio.Conn) error {
	k := []byte("k")
	for _, v := range values {
		args := [][]byte{k}
		for i := range v.items {
			args = append(args, v.item(i)...)
		}
		c.Add("DEL", k)
		c.Add(v.command, args...)
		payload, err := c.Call("DUMP", "k")
		if err != nil {
			return err
		}
		depth := 1
		if len(redisio.Bytes(payload)) < 1<<10 {
			depth = 256
		}
		row := []string{system, v.name}
		for _, command := range [][][]byte{{[]byte("DUMP"), k}, {[]byte("RESTORE"), k, []byte("0"), redisio.Bytes(payload), []byte("REPLACE")}} {
			var times []float64
			for began := time.Now(); time.Since(began) < time.Second; {
				sent := time.Now()
				for range depth {
					c.Add(string(command[0]), command[1:]...)
				}
				if _, err := c.Finish(); err != nil {
					return fmt.Errorf("%s, %s: %w", system, v.name, err)
				}
				times = append(times, time.Since(sent).Seconds()*1e6/float64(depth))
			}
			row = append(row, fmt.Sprintf("%.1f", rig.Median(times)))
		}
		rig.Row(row...)
	}
	return nil
}
