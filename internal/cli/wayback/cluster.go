package wayback

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/baton/changes"
	public "example.com/baton/client"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/cluster/admin"
)

// nodePatience is above the time in which a node must answer, unless it has a large key to dump.
const nodePatience = 6 * time.Second

// copied is a key as the cluster had it at some sequence, no lower than from and no higher than to.
type copied struct {
	redisio.Held
	from, to uint64
}

// clusterReader reads keys from their partitions' actives.
type clusterReader struct {
	login  public.Login
	nodes  *client.Tracker
	status *admin.Status
	clock  redisio.Clock
	conns  map[string]*redisio.Conn // nil if the status may be out of date
}

func newClusterReader(ctx context.Context, cfg *changes.Config) (*clusterReader, error) {
	options := client.Options{Addrs: cfg.Addrs, User: cfg.User, Password: cfg.Password, TLS: cfg.TLS, CurrentTLS: cfg.CurrentTLS, CurrentPassword: cfg.CurrentPassword}
	seeds, err := client.New(options).OneCluster(ctx, client.IdentityPatience)
	if err != nil {
		return nil, err
	}
	r := &clusterReader{login: options.Login()}
	if err := r.refresh(ctx, seeds.StatusOfAllDatabases); err != nil {
		return nil, err
	}
	r.nodes = seeds.Track(ctx, r.status)
	// A copy is rare, so find out now whether it would be allowed.
	c, err := r.active(ctx, 0)
	if err == nil {
		c.Select(append(slices.Clone(cfg.Databases), 0)[0])
		_, err = c.Call("DUMP", append(slices.Clone(cfg.Prefixes), redisio.SealKey)[0])
	}
	if r.hangUp(); public.Code(err) == "NOPERM" {
		return nil, fmt.Errorf("the way back must also read keys: %w", err)
	}
	return r, r.readClock(ctx)
}

func (r *clusterReader) refresh(ctx context.Context, ask func(context.Context) (*admin.Status, error)) error {
	status, err := ask(ctx)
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

// hangUpIfOld lets the nodes tell that an old password is out of use.
func (r *clusterReader) hangUpIfOld() {
	if r.login.CurrentPassword == nil {
		return
	}
	if password := r.login.CurrentPassword(); password != r.login.Password {
		r.login.Password = password
		r.hangUp()
	}
}

func (r *clusterReader) slotsOf(partition int) (database, first, end int) {
	count := len(r.status.Partitions)
	if partition >= count {
		return partition - count + 1, 0, public.Slots
	}
	return 0, partition * public.Slots / count, (partition + 1) * public.Slots / count
}

func (r *clusterReader) partitionsOf(databases []int) (partitions []int) {
	for p := range len(r.status.Partitions) + public.Databases - 1 {
		if database, _, _ := r.slotsOf(p); slices.Contains(databases, database) {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

func (r *clusterReader) active(ctx context.Context, partition int) (_ *redisio.Conn, err error) {
	if r.conns == nil {
		if err := r.refresh(ctx, r.nodes.Status); err != nil {
			return nil, err
		}
	}
	active := r.status.Partition(partition).Active
	node := slices.IndexFunc(r.status.Nodes, func(n admin.Node) bool { return n.Name == active })
	if node < 0 {
		return nil, fmt.Errorf("partition %d has no active", partition)
	}
	addr := r.status.Nodes[node].Addr
	if r.conns[addr] == nil {
		r.conns[addr], err = r.dial(ctx, addr)
	}
	return r.conns[addr], err
}

func (r *clusterReader) dial(ctx context.Context, addr string) (*redisio.Conn, error) {
	c, err := redisio.Dial(ctx, addr, r.login, nodePatience)
	if err != nil {
		return nil, err
	}
	reply, err := c.Call("CLUSTER", "IDENTITY")
	if err == nil && string(redisio.Bytes(redisio.Field(reply, "cluster"))) != r.status.Cluster {
		err = fmt.Errorf("%s is no longer a node of the cluster", addr)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// answers reports whether a node serves a new connection.
func (r *clusterReader) answers(ctx context.Context, addr string) bool {
	c, err := r.dial(ctx, addr)
	c.Close()
	return err == nil
}

// head returns a partition's newest branch, and the sequence of its last saved change.
func head(c *redisio.Conn, partition int) (branch changes.ID, saved uint64, _ error) {
	reply, err := c.Call("CHANGES.LOG", strconv.Itoa(partition))
	if log := redisio.Items(redisio.Field(reply, "log")); len(log) > 0 {
		err = branch.UnmarshalText(redisio.Bytes(redisio.Item(log[len(log)-1], 0)))
	}
	return branch, uint64(redisio.Int(redisio.Field(reply, "saved"))), err
}

// standsOf returns the sequences above 0 that a name has stored, and whether every node has told. Those of earlier releases do not.
func (r *clusterReader) standsOf(ctx context.Context, name string, partitions []int) (stands map[int]uint64, all bool, _ error) {
	stands, all = map[int]uint64{}, true
	for _, p := range partitions {
		var seq any
		c, err := r.active(ctx, p)
		if err == nil {
			seq, err = c.Call("CHANGES.POSITION", strconv.Itoa(p), name)
		}
		switch {
		case strings.Contains(public.Message(err), "unknown command"):
			all = false
		case err != nil:
			r.hangUp()
			return nil, false, fmt.Errorf("partition %d: %w", p, err)
		case redisio.Int(seq) > 0:
			stands[p] = uint64(redisio.Int(seq))
		}
	}
	return stands, all, nil
}

// copyKeys gives tasks copies of some keys.
func (r *clusterReader) copyKeys(ctx context.Context, wanted map[*task][][]byte) error {
	for t, keys := range wanted {
		if err := r.copyFor(ctx, t, keys); err != nil {
			r.hangUp()
			return fmt.Errorf("copy keys of partition %d from the cluster: %w", t.partition, err)
		}
	}
	return nil
}

// copyFor brackets its reads with the saved point. A read's reply waits until what it saw is saved.
func (r *clusterReader) copyFor(ctx context.Context, t *task, keys [][]byte) error {
	c, err := r.active(ctx, t.partition)
	if err != nil {
		return err
	}
	_, from, err := head(c, t.partition)
	if err != nil {
		return err
	}
	// A DUMP takes as long as its key needs, and holds the partition. Giving it up would only have it run again.
	c.AtWork = func() bool { return r.answers(ctx, c.Addr) }
	defer func() { c.AtWork = nil }()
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
	var to uint64
	t.copiedOn, to, err = head(c, t.partition)
	if t.copies == nil {
		t.copies = map[string]copied{}
	}
	for key, h := range held {
		t.copies[key] = copied{h, from, to}
	}
	return err
}
