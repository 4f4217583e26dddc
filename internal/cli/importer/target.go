package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	public "example.com/baton/client"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/platform/system"
)

// outage is how long an import waits for a partition before it gives up.
const outage = 5 * time.Minute

// target is the cluster, behind a gateway in this process. That routes each command, and runs it once through any failover.
type target struct {
	cluster client.Options
	swap    redisio.Swap
	nodes   *client.Tracker
	lineage client.Lineage
	began   *admin.Status
	gateway *gateway.Gateway
	addr    string
	clock   atomic.Pointer[redisio.Clock]
}

func openTarget(ctx context.Context, opts Options) (*target, error) {
	cluster := opts.Cluster
	seeds, err := client.New(cluster).OneCluster(ctx, client.IdentityPatience)
	if err != nil {
		return nil, err
	}
	status, err := seeds.StatusOfAllDatabases(ctx) // a gateway would wait for a wrong address or password to come right
	if err != nil {
		return nil, err
	}
	t := &target{cluster: cluster, swap: opts.AsDatabase, nodes: seeds.Track(ctx, status), lineage: client.LineageOf(status), began: status}
	// The port is open to every process of the machine, so it takes only the login that the nodes do.
	var users auth.Users
	if cluster.Password != "" {
		users, err = auth.ParseUsers(fmt.Sprintf("%s all sha256:%x", cmp.Or(cluster.User, auth.DefaultUser), sha256.Sum256([]byte(cluster.Password))))
	}
	if err != nil {
		return nil, err
	}
	port, err := system.Listen("127.0.0.1:0", nil)
	if err != nil {
		return nil, err
	}
	host := new(system.Host)
	host.SetPeerTLS(cluster.TLS)
	go func() {
		for cluster.CurrentTLS != nil && client.Pause(ctx, time.Second) == nil {
			host.SetPeerTLS(cluster.CurrentTLS())
		}
	}()
	t.addr = port.Addr().String()
	t.gateway, err = gateway.Start(host, gateway.Config{
		Nodes: seeds.Addrs(), Users: func() auth.Users { return users }, LinkPassword: cluster.CurrentPassword, Timeout: outage,
		Workers: min(runtime.GOMAXPROCS(0)/3, lanes), BufferBytes: 1 << 40,
	}, port, nil)
	if err != nil {
		return nil, errors.Join(err, port.Close())
	}
	if err := t.readClock(ctx); err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

// cachesOf leaves out the volatile ones. Those evict only keys that have a deadline, which may be gone at any time anyway.
func cachesOf(status *admin.Status) map[int]bool {
	caches := map[int]bool{}
	for _, d := range status.Databases {
		if d.Evicts.TakesAllKeys() {
			caches[d.Number] = true
		}
	}
	return caches
}

// finish takes the replies to some copies.
func finish(c *redisio.Conn, intoCaches bool) (err error) {
	if intoCaches {
		err = c.FinishEvicting()
	} else {
		_, err = c.Finish()
	}
	if err != nil {
		return fmt.Errorf("write to the cluster: %w", err)
	}
	return nil
}

func (t *target) close() { t.gateway.Stop() }

func (t *target) dial(ctx context.Context) (*redisio.Conn, error) {
	return redisio.Dial(ctx, t.addr, public.Login{User: t.cluster.User, Password: t.cluster.Password}, 2*outage)
}

// databases lists those that have been used. Asking any other for its keys would create it.
func (t *target) databases(ctx context.Context) ([]int, error) {
	status, err := t.nodes.StatusOfAllDatabases(ctx)
	if err != nil {
		return nil, err
	}
	databases := []int{0}
	for _, d := range status.Databases {
		databases = append(databases, d.Number)
	}
	return slices.DeleteFunc(databases, func(n int) bool { return t.swap.Only && n != t.swap.Database }), nil
}

// withDatabases calls use with a connection, and the databases that have been used.
func (t *target) withDatabases(ctx context.Context, use func(*redisio.Conn, []int) error) error {
	c, err := t.dial(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	databases, err := t.databases(ctx)
	if err != nil {
		return err
	}
	return use(c, databases)
}

// checkWhole fails if a restore, a forced recovery or unforeseen evictions may have given up some of what was written.
func (t *target) checkWhole(ctx context.Context) error {
	status, err := t.nodes.StatusOfAllDatabases(ctx)
	if err != nil {
		return fmt.Errorf("check that the cluster has lost nothing: %w", err)
	}
	written := func(database int) bool { return !t.swap.Only || database == t.swap.Database }
	if err := t.lineage.Check(status, written); err != nil {
		return fmt.Errorf("%w, and may lack some keys. %s", err, startAnew(t.swap))
	}
	for database := range cachesOf(status) {
		if written(database) && !cachesOf(t.began)[database] {
			return fmt.Errorf("database %d was made a cache during the import, and may hold parts of values. %s", database, startAnew(t.swap))
		}
	}
	return nil
}

// eachKey lets visit add commands about each key, until that fails. Unlike FLUSHALL, deleting so needs no admin right.
func eachKey(c *redisio.Conn, databases []int, visit func(database int, key []byte) error) error {
	for _, database := range databases {
		if err := c.Scan(database, func(keys [][]byte) error {
			for _, key := range keys {
				if err := visit(database, key); err != nil {
					return err
				}
			}
			return nil // the replies come with the next page
		}); err != nil {
			return err
		}
	}
	_, err := c.Finish()
	return err
}
