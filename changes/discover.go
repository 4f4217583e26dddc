package changes

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"example.com/baton/client"
)

// A cluster is what a seed says of its cluster.
type cluster struct {
	history    ID
	partitions int
	whole      client.News
}

// discover asks all the seeds at once and believes the first that answers. Only two at a time send their maps.
func discover(ctx context.Context, cfg *Config) (cluster, error) {
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		cluster
		err error
	}
	results := make(chan result, len(cfg.Addrs))
	fetching := make(chan struct{}, 2)
	for _, addr := range cfg.Addrs {
		go func() {
			found, err := describe(asking, cfg, addr, fetching)
			// A node that has just started may not have the map yet.
			for began := time.Now(); busy(err) && time.Since(began) < silenceLimit; {
				time.Sleep(tick)
				found, err = describe(asking, cfg, addr, fetching)
			}
			results <- result{found, err}
		}()
	}
	var errs []error
	for range cfg.Addrs {
		res := <-results
		if res.err == nil {
			return res.cluster, nil
		}
		errs = append(errs, res.err)
	}
	if ctx.Err() != nil {
		return cluster{}, ctx.Err()
	}
	return cluster{}, fmt.Errorf("connect to the cluster: %w", errors.Join(errs...))
}

func describe(ctx context.Context, cfg *Config, addr string, fetching chan struct{}) (cluster, error) {
	c, err := cfg.dial(ctx, addr)
	if err != nil {
		return cluster{}, err
	}
	defer c.Close()
	ask := func(args ...string) (any, error) {
		ctx, cancel := context.WithTimeout(ctx, silenceLimit)
		defer cancel()
		reply, err := c.Call(ctx, args...)
		return reply, silent(addr, err)
	}
	reply, err := ask("CHANGES.INFO")
	if err != nil {
		return cluster{}, err
	}
	f := fieldsOf(reply)
	history, partitions := f.id("history"), f.Natural("partitions")
	if f.Check(partitions <= client.Slots && bits.OnesCount64(partitions) == 1, "partitions"); f.Err() != nil {
		return cluster{}, f.Err()
	}
	fetching <- struct{}{}
	defer func() { <-fetching }()
	q := client.Question{At: time.Now()}
	if reply, err = ask(q.Command()...); err != nil {
		return cluster{}, err
	}
	whole, err := client.ParseNews(q, reply, addr, int(partitions))
	return cluster{history, int(partitions), whole}, err
}

func (c *Config) dial(ctx context.Context, addr string) (*client.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	conn, err := client.Dial(ctx, addr, client.Login{User: c.User, Password: c.Password, TLS: c.TLS})
	return conn, silent(addr, err)
}

// silent keeps a node's silence from passing for the end of the caller's context.
func silent(addr string, err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%s: %w", addr, errSilent)
	}
	return err
}
