package fleet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/spf13/cobra"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench/load"
	"example.com/baton/internal/cli/client"
)

// A probe is one kind of request, sent one at a time.
type probe struct {
	name   string
	send   func(context.Context) error
	times  load.Histogram
	errors int
}

// Lone returns the benchmark that times single requests, to a cluster and to the relays on its machines, over the same seconds.
func Lone() *cobra.Command {
	cmd := &cobra.Command{Use: "lone", Short: "Time lone reads and writes on a running cluster, beside bare relays", Args: cobra.NoArgs}
	nodes := cmd.Flags().StringSlice("addr", []string{"127.0.0.1:7000"}, "some nodes; BATON_PASSWORD holds the password")
	gateway := cmd.Flags().String("gateway", "", "a gateway to time as well")
	relays := cmd.Flags().StringSlice("relays", nil, "the relays, one on each node's machine")
	duration := cmd.Flags().Duration("duration", 20*time.Second, "how long to measure")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		direct := stockClient(*nodes, true)
		defer direct.Close()
		probes := commandProbes(direct, "")
		if *gateway != "" {
			through := stockClient([]string{*gateway}, false)
			defer through.Close()
			probes = append(probes, commandProbes(through, " through a gateway")...)
		}
		if len(*relays) > 0 {
			probes = append(probes, relayProbe("A bare round trip", *relays, echo), relayProbe("A bare relay's write", *relays, lead))
		}
		var running sync.WaitGroup
		for _, p := range probes {
			running.Go(func() { p.run(cmd.Context(), *duration) })
		}
		running.Wait()
		rig.Header("Request", "Count", "Errors", "p50, ms", "p99", "Worst")
		for _, p := range probes {
			l := p.times.Latency()
			rig.Row(p.name, fmt.Sprint(l.Count), fmt.Sprint(p.errors), fmt.Sprintf("%.1f", l.P50), fmt.Sprintf("%.1f", l.P99), fmt.Sprintf("%.0f", l.Max))
		}
		return nil
	}
	return cmd
}

// stockClient returns go-redis on its default options.
func stockClient(addrs []string, cluster bool) redis.UniversalClient {
	password := os.Getenv("BATON_PASSWORD")
	if cluster {
		return redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs, Password: password})
	}
	return redis.NewClient(&redis.Options{Addr: addrs[0], Password: password})
}

func commandProbes(c redis.UniversalClient, way string) []*probe {
	key := func() string { return fmt.Sprint("lone:", rand.N(100_000)) }
	value := strings.Repeat("v", 256)
	return []*probe{
		{name: "`SET`" + way, send: func(ctx context.Context) error { return c.Set(ctx, key(), value, time.Hour).Err() }},
		{name: "`MGET` of one key" + way, send: func(ctx context.Context) error { return c.MGet(ctx, key()).Err() }},
	}
}

// relayProbe's connections last as long as the process.
func relayProbe(name string, relays []string, kind byte) *probe {
	conns, message := map[string]net.Conn{}, make([]byte, messageBytes)
	return &probe{name: name, send: func(context.Context) (err error) {
		const timeout = 5 * time.Second
		addr := relays[rand.N(len(relays))]
		if conns[addr] == nil {
			if conns[addr], err = net.DialTimeout("tcp", addr, timeout); err != nil {
				return err
			}
		}
		conn := conns[addr]
		message[0] = kind
		if err = conn.SetDeadline(time.Now().Add(timeout)); err == nil {
			_, err = conn.Write(message)
		}
		if err == nil {
			_, err = conn.Read(message[:1])
		}
		if err != nil {
			_ = conn.Close()
			delete(conns, addr)
		}
		return err
	}}
}

// run measures after a warm-up, in which the connections are made.
func (p *probe) run(ctx context.Context, duration time.Duration) {
	const warmup, meanPause = 5 * time.Second, 5 * time.Millisecond
	p.times = load.NewHistogram()
	from := time.Now().Add(warmup)
	for began := time.Now(); began.Before(from.Add(duration)); began = time.Now() {
		err := p.send(ctx)
		switch {
		case began.Before(from):
		case err != nil:
			p.errors++
		default:
			p.times.Record(int64(time.Since(began)))
		}
		if client.Pause(ctx, rand.N(2*meanPause)) != nil {
			return
		}
	}
}
