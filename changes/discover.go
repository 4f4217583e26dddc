package changes

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"
)

// A cluster is what a seed says of its cluster.
type cluster struct {
	history ID
	news    // the whole map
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
	c, err := dial(ctx, cfg, addr)
	if err != nil {
		return cluster{}, err
	}
	defer c.close()
	reply, err := c.call("CHANGES.INFO")
	if err != nil {
		return cluster{}, err
	}
	f := fieldsOf(reply)
	history, partitions := f.id("history"), f.natural("partitions")
	if f.check(partitions <= slotCount && bits.OnesCount64(partitions) == 1, "partitions"); f.err != nil {
		return cluster{}, f.err
	}
	fetching <- struct{}{}
	defer func() { <-fetching }()
	if reply, err = c.call("CLUSTER", "ACTIVES", "0"); err != nil {
		return cluster{}, err
	}
	whole, err := parseNews(question{at: time.Now()}, reply, addr, int(partitions))
	return cluster{history, whole}, err
}
