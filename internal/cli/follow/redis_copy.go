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
	"example.com/baton/internal/front/resp"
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
	nodes  *client.Tracker
	status *admin.Status
	lead   time.Duration            // of the cluster's clock over this machine's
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
		if lead, err := c.ClockLead(); err == nil {
			r.lead = lead
		}
		c.Select(append(slices.Clone(cfg.Databases), 0)[0])
		_, err = c.Call("DUMP", append(slices.Clone(cfg.Prefixes), redisio.HistoryKey)[0])
	}
	if r.hangUp(); public.Code(err) == "NOPERM" {
		return nil, fmt.Errorf("this sink must also read keys: %w", err)
	}
	return r, nil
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

func (r *clusterReader) slotsOf(partition int) (database, first, end int) {
	count := len(r.status.Partitions)
	if partition >= count {
		return partition - count + 1, 0, public.Slots
	}
	return 0, partition * public.Slots / count, (partition + 1) * public.Slots / count
}

func (r *clusterReader) partitionOf(database int, key []byte) int {
	if database > 0 {
		return len(r.status.Partitions) + database - 1
	}
	return resp.Slot(key) * len(r.status.Partitions) / public.Slots
}

func (r *clusterReader) partitionsOf(database int) (partitions []int) {
	if database > 0 {
		return []int{r.partitionOf(database, nil)}
	}
	for p := range r.status.Partitions {
		partitions = append(partitions, p)
	}
	return partitions
}

// unused reports that a partition's database had not been laid out as of the status.
func (r *clusterReader) unused(partition int) bool { return r.status.Partition(partition).Epoch == 0 }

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
	if err == nil && string(redisio.Bytes(field(reply, "cluster"))) != r.status.Cluster {
		err = fmt.Errorf("%s is no longer a node of the cluster", addr)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// field returns a field of a reply that is a map.
func field(reply any, name string) any {
	for pair := range slices.Chunk(redisio.Items(reply), 2) {
		if string(redisio.Bytes(pair[0])) == name {
			return pair[len(pair)-1]
		}
	}
	return nil
}

// has reports whether a partition's history has a change.
func (r *clusterReader) has(ctx context.Context, partition int, branch changes.ID, seq uint64) (bool, error) {
	c, err := r.active(ctx, partition)
	var reply any
	if err == nil {
		reply, err = c.Call("CHANGES.LOG", strconv.Itoa(partition))
	}
	if err != nil {
		r.hangUp()
		return false, fmt.Errorf("read the log of partition %d: %w", partition, err)
	}
	return logHas(reply, branch, seq), nil
}

// logHas is has for a reply of CHANGES.LOG.
func logHas(reply any, branch changes.ID, seq uint64) bool {
	end := uint64(redisio.Int(field(reply, "saved")))
	for i, entry := range slices.Backward(redisio.Items(field(reply, "log"))) {
		// The ids rise along a log, whose oldest entries may be gone.
		if id := string(redisio.Bytes(redisio.Item(entry, 0))); id <= branch.String() {
			return id == branch.String() && seq <= end
		} else if end = uint64(redisio.Int(redisio.Item(entry, 1))); i == 0 {
			return seq <= end
		}
	}
	return false
}

// saved returns the sequence of a partition's last saved change.
func (r *clusterReader) saved(ctx context.Context, partition int) (uint64, error) {
	c, err := r.active(ctx, partition)
	if err != nil {
		return 0, err
	}
	reply, err := c.Call("CHANGES.LOG", strconv.Itoa(partition))
	return uint64(redisio.Int(field(reply, "saved"))), err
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
	from, err := r.saved(ctx, t.event.Partition)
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
	to, err := r.saved(ctx, t.event.Partition)
	if t.copies == nil {
		t.copies = map[string]copied{}
	}
	for key, h := range held {
		t.copies[key] = copied{h, from, to}
	}
	return err
}
