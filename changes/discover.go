package changes

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"example.com/baton/client"
)

// undecidedTime is how often the seeds' answers are weighed again while some are silent.
const undecidedTime = 20 * time.Millisecond

// A cluster is what a seed says of its cluster.
type cluster struct {
	addr       string
	identity   client.Identity
	history    ID
	partitions int
	token      uint64
	whole      client.News
}

// discover asks all the seeds at once, and returns the cluster that the pin settles on. Only two at a time send their maps.
func discover(ctx context.Context, cfg *Config, pin *client.Pin) (cluster, error) {
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	seeds := append(pin.Addrs(), pin.Peers()...)
	type result struct {
		cluster
		err error
	}
	identities, results := make(chan cluster), make(chan result, len(seeds))
	fetching := make(chan struct{}, 2)
	for _, addr := range seeds {
		go func() {
			found, err := describe(asking, cfg, addr, identities, fetching)
			// A node that has just started may not have the map yet.
			for began := time.Now(); busy(err) && time.Since(began) < silenceLimit; {
				time.Sleep(tick)
				found, err = describe(asking, cfg, addr, identities, fetching)
			}
			found.addr = addr
			results <- result{found, err}
		}()
	}
	var errs []error
	var whole []cluster
	for len(errs) < len(seeds) {
		select {
		case <-ctx.Done():
			return cluster{}, ctx.Err()
		case <-time.After(undecidedTime):
		case c := <-identities:
			if err := pin.Admit(c.addr, c.identity, time.Now()); errors.As(err, new(client.MixedSeedsError)) {
				return cluster{}, fmt.Errorf("connect to the cluster: %w", err)
			}
		case res := <-results:
			if res.err == nil {
				whole = append(whole, res.cluster)
			} else {
				errs = append(errs, res.err)
				pin.Missed(res.addr)
			}
		}
		if len(whole) == 0 {
			continue
		}
		switch err := pin.Admit(whole[0].addr, whole[0].identity, time.Now()); {
		case err == nil:
			return whole[0], nil
		case !errors.Is(err, client.ErrUndecided):
			errs, whole = append(errs, err), whole[1:]
		}
	}
	if ctx.Err() != nil {
		return cluster{}, ctx.Err()
	}
	return cluster{}, fmt.Errorf("connect to the cluster: %w", errors.Join(errs...))
}

// describe sends the seed's identity as soon as it has that, and then waits for its turn to fetch the map.
func describe(ctx context.Context, cfg *Config, addr string, identities chan<- cluster, fetching chan struct{}) (found cluster, _ error) {
	c, err := cfg.dial(ctx, addr)
	if err != nil {
		return found, err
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
		return found, err
	}
	f := fieldsOf(reply)
	history, partitions := f.id("history"), f.Natural("partitions")
	if f.Check(partitions <= client.Slots && bits.OnesCount64(partitions) == 1, "partitions"); f.Err() != nil {
		return found, f.Err()
	}
	found = cluster{addr: addr, identity: client.IdentityOf(reply), history: history, partitions: int(partitions)}
	if f.Value("token") != nil {
		found.token = f.Natural("token")
	}
	select {
	case identities <- found:
	case <-ctx.Done():
		return found, ctx.Err()
	}
	fetching <- struct{}{}
	defer func() { <-fetching }()
	q := client.Question{At: time.Now()}
	if reply, err = ask(q.Command()...); err != nil {
		return found, err
	}
	found.whole, err = client.ParseNews(q, reply, addr, found.partitions)
	return found, err
}

// identify fails unless a new connection is to the consumer's cluster.
func (r *router) identify(ctx context.Context, c *client.Conn, addr string) error {
	reply, err := c.Call(ctx, "CHANGES.INFO")
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		return err
	}
	if history := fieldsOf(reply).id("history"); history != r.history {
		// An address may have passed to another cluster. That matters only if a request is waiting for it.
		for q := range r.requests {
			if r.routes.Active(q.partition) == addr {
				r.fail(&WrongHistoryError{q.partition, r.history, history})
			}
		}
	}
	before := r.pin.Identity()
	err = r.pin.Admit(addr, client.IdentityOf(reply), time.Now())
	if wrong, ok := errors.AsType[*client.WrongClusterError](err); ok {
		r.refuse(wrong)
	}
	if p, _ := fieldsOf(reply).Value("members").(int64); err == nil && 0 <= p && p < int64(r.routes.Partitions()) {
		r.membersAt = int(p)
		r.changed.Broadcast()
	}
	if now := r.pin.Identity(); now.Cluster != before.Cluster && before.Cluster != "" {
		if now.Pair != "" {
			r.cfg.Logger.Warn("going over to the standby, which has been promoted", "cluster", now.Cluster)
			r.feeds.keep(r.pin)
		} else {
			r.cfg.Logger.Warn("going over to a restore, which has replaced the cluster", "cluster", now.Cluster)
		}
		r.leaveCluster()
		return errRestored
	}
	return err
}

var errRestored = errors.New("a restore or a standby has replaced the cluster")

// refuse reports another cluster. If that is a restore, the own one gets the chance to show that it lives: feeds are quiet either way.
func (r *router) refuse(wrong *client.WrongClusterError) {
	now := time.Now()
	if r.refusedAt.IsZero() || now.Sub(r.refusedAt) > time.Minute {
		r.refusedAt = now
		r.cfg.Logger.Warn("not using an address", "cause", wrong)
	}
	if fs := &r.feeds; wrong.Restore() && now.Sub(fs.probedAt) > longestRefeed {
		fs.probedAt = now
		for _, f := range fs.answering() {
			r.dialFeed(f.addr, r.routes.Question(now, 0))
		}
	}
}

// leaveCluster closes every connection, since a node that only seemed dead might yet speak on one.
func (r *router) leaveCluster() {
	for _, l := range r.links {
		r.lose(l, errRestored)
	}
	for len(r.feeds.open) > 0 {
		r.feeds.drop(r.feeds.open[0])
	}
	if r.leftCluster != nil {
		r.leftCluster()
	}
}

func (c *Config) dial(ctx context.Context, addr string) (*client.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	conn, err := client.Dial(ctx, addr, client.Login{User: c.User, Password: c.Password, TLS: c.TLS, CurrentTLS: c.CurrentTLS, CurrentPassword: c.CurrentPassword})
	return conn, silent(addr, err)
}

// silent keeps a node's silence from passing for the end of the caller's context.
func silent(addr string, err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%s: %w", addr, errSilent)
	}
	return err
}
