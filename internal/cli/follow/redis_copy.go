package follow

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/baton/changes"
	public "example.com/baton/client"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/control/admin"
)

// nodePatience is above the time in which a node must answer.
const nodePatience = 6 * time.Second

// copied is a key as the cluster had it at some sequence, no lower than from and no higher than to.
type copied struct {
	redisio.Held
	from, to uint64
}

// clusterReader reads keys from their partitions' actives.
type clusterReader struct {
	login  public.Login
	nodes  *client.Client
	status *admin.Status
	conns  map[string]*redisio.Conn // nil if the status may be out of date
}

func newClusterReader(ctx context.Context, cfg *changes.Config) (*clusterReader, error) {
	r := &clusterReader{
		login: public.Login{User: cfg.User, Password: cfg.Password, TLS: cfg.TLS},
		nodes: client.New(client.Options{Addrs: cfg.Addrs, User: cfg.User, Password: cfg.Password, TLS: cfg.TLS}),
	}
	if err := r.refresh(ctx); err != nil {
		return nil, err
	}
	r.nodes = r.nodes.Widened(r.status)
	// A copy is rare, so find out now whether it would be allowed.
	c, err := r.active(ctx, 0)
	if err == nil {
		c.Select(append(slices.Clone(cfg.Databases), 0)[0])
		_, err = c.Call("DUMP", append(slices.Clone(cfg.Prefixes), redisio.HistoryKey)[0])
	}
	if r.hangUp(); public.Code(err) == "NOPERM" {
		return nil, fmt.Errorf("this sink must also read keys: %w", err)
	}
	return r, nil
}

func (r *clusterReader) refresh(ctx context.Context) error {
	status, err := r.nodes.Status(ctx)
	if err == nil && len(status.Partitions) == 0 {
		err = fmt.Errorf("the cluster is not ready: %s", client.Describe(status, nil))
	}
	if err == nil {
		r.status, r.conns = status, map[string]*redisio.Conn{}
	}
	return err
}

func (r *clusterReader) hangUp() {
	for _, c := range r.conns {
		c.Close()
	}
	r.conns = nil
}

// databases lists all of them, or those in use.
func (r *clusterReader) databases(all bool) (numbers []int) {
	for n := range public.Databases {
		if all || n == 0 || slices.ContainsFunc(r.status.Databases, func(d admin.Database) bool { return d.Number == n }) {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

func (r *clusterReader) slotsOf(e *changes.Event) (first, end int) {
	if e.Database != 0 {
		return 0, public.Slots
	}
	each := public.Slots / len(r.status.Partitions)
	return e.Partition * each, (e.Partition + 1) * each
}

func (r *clusterReader) active(ctx context.Context, partition int) (_ *redisio.Conn, err error) {
	if r.conns == nil {
		if err := r.refresh(ctx); err != nil {
			return nil, err
		}
	}
	all := r.status.AllPartitions()
	at := slices.IndexFunc(all, func(p admin.Partition) bool { return p.ID == partition })
	node := slices.IndexFunc(r.status.Nodes, func(n admin.Node) bool { return at >= 0 && n.Name == all[at].Active })
	if node < 0 {
		return nil, fmt.Errorf("partition %d has no active", partition)
	}
	addr := r.status.Nodes[node].Addr
	if r.conns[addr] == nil {
		r.conns[addr], err = redisio.Dial(ctx, addr, r.login, nodePatience)
	}
	return r.conns[addr], err
}

// copyKeys gives tasks copies of some keys.
func (r *clusterReader) copyKeys(ctx context.Context, wanted map[*task][][]byte) error {
	for t, keys := range wanted {
		if err := r.copyFor(ctx, t, keys); err != nil {
			r.hangUp()
			return fmt.Errorf("copy keys of partition %d from the cluster: %w", t.event.Partition, err)
		}
	}
	return nil
}

// copyFor brackets its reads with the saved point. A read's reply waits until what it saw is saved.
func (r *clusterReader) copyFor(ctx context.Context, t *task, keys [][]byte) error {
	c, err := r.active(ctx, t.event.Partition)
	if err != nil {
		return err
	}
	saved := func() (uint64, error) {
		reply, err := c.Call("CHANGES.LOG", strconv.Itoa(t.event.Partition))
		at := slices.IndexFunc(redisio.Items(reply), func(name any) bool { return string(redisio.Bytes(name)) == "saved" })
		return uint64(redisio.Int(redisio.Item(reply, at+1))), err
	}
	from, err := saved()
	if err != nil {
		return err
	}
	held := map[string]redisio.Held{}
	c.Select(t.database)
	var asked []string
	for _, key := range keys {
		if _, twice := held[string(key)]; !twice {
			held[string(key)], asked = redisio.Held{}, append(asked, string(key))
			redisio.Fetch{}.Ask(c, key)
		}
	}
	for _, key := range asked {
		if held[key], err = (redisio.Fetch{}).Take(c); err != nil {
			return err
		}
	}
	to, err := saved()
	if t.copies == nil {
		t.copies = map[string]copied{}
	}
	for key, h := range held {
		t.copies[key] = copied{h, from, to}
	}
	return err
}
