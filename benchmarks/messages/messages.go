// Package messages times publishing and delivery, and what subscribers cost writes. It prints Markdown tables.
package messages

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/client"
	"example.com/baton/internal/cli/bench/load"
)

var (
	flags = pflag.NewFlagSet("messages", pflag.ContinueOnError)

	chosen      = flags.String("inputs", "", "regular expression for the names of inputs (default: all)")
	duration    = flags.Duration("duration", 2*time.Second, "how long each measurement lasts")
	gatewayCore = flags.Int("gateway-core", 20, "the first of the gateway's two cores")
)

// An input is a size of message and a number of subscribers. The publisher keeps so many messages undelivered when it goes flat out.
type input struct {
	name                       string
	bytes, subscribers, window int
}

var inputs = []input{
	{"64 B, 1 subscriber", 64, 1, 1024}, {"64 B, 200 subscribers", 64, 200, 1024},
	{"64 KiB, 1 subscriber", 64 << 10, 1, 32}, {"64 KiB, 200 subscribers", 64 << 10, 200, 32},
}

// Command returns the benchmark.
func Command() *cobra.Command {
	return rig.Benchmark{Name: "messages", Short: "Time PUBLISH and its delivery", Flags: flags, Nodes: 3, Valkey: true, Run: run}.Command()
}

func run(ctx context.Context, r *rig.Rig) error {
	err := timeDelivery(ctx, r)
	if err != nil || *rate == 0 {
		return err
	}
	fmt.Printf("\nThe nodes' processor time for each of %.0f SETs a second, in µs, while %d gateway workers have a subscriber.\n\n", *rate, *listeners)
	rig.Header("System", "Subscription", "Median", "Rounds")
	for _, s := range r.Batons() {
		if err := costToWrites(ctx, r, s); err != nil {
			return err
		}
	}
	return nil
}

func timeDelivery(ctx context.Context, r *rig.Rig) error {
	wanted, err := regexp.Compile(*chosen)
	if err != nil {
		return err
	}
	fmt.Printf("Servers on cores %s; one publisher and one channel; times in ms, from sending a lone message until its last subscriber has it.\n\n", r.ServerCPUs())
	rig.Header("System", "Input", "Median", "p99", "Messages/s, pipelined", "Deliveries/s")
	for _, s := range append(r.Batons(), r.Valkeys(rig.Volatile, 3)...) {
		err := r.Run(ctx, s, func(c rig.Cluster) error {
			doors := [][2]string{{s.Name, c.Addrs()[0]}}
			if baton, ok := c.(rig.Baton); ok {
				g, err := baton.StartGateway(ctx, rig.Cores{First: *gatewayCore, Count: 2})
				if err != nil {
					return err
				}
				doors = append(doors, [2]string{s.Name + " through a gateway", g.Addr})
			}
			for _, door := range doors {
				for _, in := range inputs {
					if !wanted.MatchString(in.name) {
						continue
					}
					if err := in.report(door[0], door[1]); err != nil {
						return fmt.Errorf("%s: %w", in.name, err)
					}
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (in input) report(system, addr string) error {
	lone, _, err := in.measure(addr, 1)
	if err != nil {
		return err
	}
	_, rate, err := in.measure(addr, in.window)
	if err == nil {
		rig.Row(system, in.name, fmt.Sprintf("%.2f", lone.P50), fmt.Sprintf("%.2f", lone.P99), fmt.Sprintf("%.0f", rate), fmt.Sprintf("%.0f", rate*float64(in.subscribers)))
	}
	return err
}

func dial(addr string) (net.Conn, error) {
	c, err := net.Dial("tcp", addr)
	if err == nil {
		err = c.SetDeadline(time.Now().Add(*duration + time.Minute))
	}
	return c, err
}

func subscribe(addr string, command ...string) (net.Conn, error) {
	c, err := dial(addr)
	if err != nil {
		return nil, err
	}
	r := client.NewReader(c, addr)
	if _, err = c.Write(client.AppendCommand(nil, command...)); err == nil {
		if _, confirmed := r.Value().([]any); confirmed {
			return c, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("%s failed", command[0]), err, r.Err(), c.Close())
}

// measure publishes in batches of a quarter of the window, and returns how long one takes to reach everybody.
func (in input) measure(addr string, window int) (_ load.Latency, perSecond float64, err error) {
	const channel = "news"
	batch, payload := max(1, window/4), strings.Repeat("x", in.bytes)
	messageBytes := len(client.AppendCommand(nil, "message", channel, payload))
	var requests []byte
	for range batch {
		requests = client.AppendCommand(requests, "PUBLISH", channel, payload)
	}
	publisher, err := dial(addr)
	if err != nil {
		return load.Latency{}, 0, err
	}
	defer publisher.Close()
	var subscribers []net.Conn
	for range in.subscribers {
		c, err := subscribe(addr, "SUBSCRIBE", channel)
		if err != nil {
			return load.Latency{}, 0, err
		}
		defer c.Close()
		subscribers = append(subscribers, c)
	}

	// Each reader is handed each batch, and says when it has had all of it.
	var readers errgroup.Group
	var turns []chan *sync.WaitGroup
	start := func(read func() error) {
		turn := make(chan *sync.WaitGroup, window/batch)
		turns = append(turns, turn)
		readers.Go(func() (err error) {
			for delivered := range turn {
				if err == nil {
					err = read()
				}
				delivered.Done()
			}
			return err
		})
	}
	for _, c := range subscribers {
		buffer := make([]byte, batch*messageBytes)
		start(func() error {
			_, err := io.ReadFull(c, buffer)
			return err
		})
	}
	replies := client.NewReader(publisher, addr)
	start(func() error {
		for range batch {
			if n := replies.Int(); n < int64(in.subscribers) && replies.Err() == nil {
				return fmt.Errorf("PUBLISH counted %d subscribers", n)
			}
		}
		return replies.Err()
	})

	times, began, sent := load.NewHistogram(), time.Now(), 0
	var flying []*sync.WaitGroup
	for ; err == nil && time.Since(began) < *duration; sent += batch {
		delivered, at := new(sync.WaitGroup), time.Now()
		delivered.Add(len(turns))
		_, err = publisher.Write(requests)
		for _, turn := range turns {
			turn <- delivered
		}
		if flying = append(flying, delivered); len(flying) == window/batch {
			flying[0].Wait()
			flying = flying[1:]
			times.Record(int64(time.Since(at)))
		}
	}
	for _, turn := range turns {
		close(turn)
	}
	if waitErr := readers.Wait(); err == nil {
		err = waitErr
	}
	return times.Latency(), float64(sent) / time.Since(began).Seconds(), err
}
