package changes

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"time"
)

const (
	scoutPatience = 2 * tick               // then the next node is asked as well
	scoutPenalty  = 250 * time.Millisecond // how long a node that failed is passed over
)

// A scout reads one node's map. It has its own connection, since a link may be stuck behind a
// parked command, and keeps it only while there is trouble.
type scout struct {
	addr     string
	conn     *conn // owned by the goroutine that asks, while busy
	busy     bool
	sentAt   time.Time
	failedAt time.Time
}

// scouts has a scout for every node ever heard of, and takes them in turn, so that neither a
// frozen node nor one with an old map can hold the router up.
type scouts struct {
	all     []*scout
	known   map[string]bool
	last    int       // the index of the scout sent last
	sentAt  time.Time // when that was
	applied time.Time // when the router's map was asked for
}

func (ss *scouts) add(addrs []string) {
	if ss.known == nil {
		ss.known = map[string]bool{}
	}
	for i, addr := range addrs {
		if (i == 0 || addr != addrs[i-1]) && !ss.known[addr] {
			ss.known[addr] = true
			ss.all = append(ss.all, &scout{addr: addr})
		}
	}
}

// next returns the scout to send now, if any.
func (ss *scouts) next(now time.Time, pause time.Duration) *scout {
	if ss.all[ss.last].busy {
		pause = max(pause, scoutPatience)
	}
	if now.Sub(ss.sentAt) < pause-tick/2 { // ticks jitter
		return nil
	}
	for i := range ss.all {
		at := (ss.last + 1 + i) % len(ss.all)
		if s := ss.all[at]; !s.busy && now.Sub(s.failedAt) > scoutPenalty {
			ss.last, ss.sentAt, s.sentAt, s.busy = at, now, now, true
			return s
		}
	}
	return nil
}

// rest closes the scouts' connections once they have gone unused for a while.
func (ss *scouts) rest(now time.Time) {
	for _, s := range ss.all {
		if !s.busy && s.conn != nil && now.Sub(s.sentAt) >= silenceLimit {
			go s.conn.close() // TLS may block on its goodbye
			s.conn = nil
		}
	}
}

// scout reads the map from the next node, unless the last read was less than pause ago.
func (r *router) scout(now time.Time, pause time.Duration) {
	s := r.scouts.next(now, pause)
	if s == nil {
		return
	}
	partitions, known := len(r.actives), r.version
	r.workers.Go(func() {
		m, err := s.ask(r.ctx, &r.cfg, partitions, known)
		r.mu.Lock()
		defer r.mu.Unlock()
		s.busy = false
		switch {
		case err != nil:
			s.failedAt = time.Now()
		case m.actives != nil && now.After(r.scouts.applied):
			r.scouts.applied, r.actives, r.version = now, m.actives, m.version
			r.scouts.add(m.actives)
			r.reroute(time.Now())
		}
	})
}

func (s *scout) ask(ctx context.Context, cfg *Config, partitions int, known string) (m activeMap, err error) {
	if s.conn == nil {
		if s.conn, err = dial(ctx, cfg, s.addr); err != nil {
			return m, err
		}
	}
	if m, err = readMap(s.conn, partitions, known); err != nil {
		s.conn.close()
		s.conn = nil
	}
	return m, err
}

// An activeMap names each partition's active.
type activeMap struct {
	version string // the actives are of this version, or of a later one
	actives []string
}

// readMap leaves the actives out if the node's version is the known one.
func readMap(c *conn, partitions int, known string) (m activeMap, err error) {
	reply, err := c.call("CLUSTER", "INFO")
	if err != nil {
		return m, err
	}
	info, _ := reply.(string)
	_, info, _ = strings.Cut(info, "cluster_current_epoch:")
	if m.version, _, _ = strings.Cut(info, "\r\n"); m.version == "" {
		return m, malformed("%s gave no epoch", c.in.addr)
	}
	if m.version == known {
		return m, nil
	}
	if reply, err = c.call("CLUSTER", "SLOTS"); err == nil {
		m.actives, err = parseSlots(reply, c.in.addr, partitions)
	}
	return m, err
}

// A cluster is what a seed says of its cluster.
type cluster struct {
	history ID
	activeMap
}

// discover asks all the seeds at once and believes the first that answers.
func discover(ctx context.Context, cfg *Config) (cluster, error) {
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		cluster
		err error
	}
	results := make(chan result, len(cfg.Addrs))
	for _, addr := range cfg.Addrs {
		go func() {
			found, err := describe(asking, cfg, addr)
			// A node that has just started may not have the map yet.
			for began := time.Now(); busy(err) && time.Since(began) < silenceLimit; {
				time.Sleep(tick)
				found, err = describe(asking, cfg, addr)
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

func describe(ctx context.Context, cfg *Config, addr string) (cluster, error) {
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
	m, err := readMap(c, int(partitions), "")
	return cluster{history, m}, err
}
