package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	public "example.com/baton/client"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/system"
)

// outage is how long an import waits for a partition before it gives up.
const outage = 5 * time.Minute

// target is the cluster, behind a gateway in this process. That routes each command, and runs it once through any failover.
type target struct {
	cluster client.Options
	only    int // the one database to touch, unless it is 0
	gateway *gateway.Gateway
	addr    string
}

func openTarget(ctx context.Context, opts Options) (*target, error) {
	cluster := opts.Cluster
	t := &target{cluster: cluster, only: int(opts.AsDatabase)}
	if _, err := t.databases(ctx); err != nil { // a gateway would wait for a wrong address or password to come right
		return nil, err
	}
	// The port is open to every process of the machine, so it takes only the login that the nodes do.
	var users auth.Users
	var err error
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
	t.addr = port.Addr().String()
	t.gateway, err = gateway.Start(host, gateway.Config{
		Nodes: cluster.Addrs, Users: func() auth.Users { return users }, Timeout: outage,
		Workers: min(runtime.GOMAXPROCS(0)/3, lanes), BufferBytes: 1 << 40,
	}, port, nil)
	if err != nil {
		return nil, errors.Join(err, port.Close())
	}
	return t, nil
}

func (t *target) close() { t.gateway.Stop() }

func (t *target) dial(ctx context.Context) (*redisio.Conn, error) {
	return redisio.Dial(ctx, t.addr, public.Login{User: t.cluster.User, Password: t.cluster.Password}, 2*outage)
}

// databases lists those that have been used. Asking any other for its keys would create it.
func (t *target) databases(ctx context.Context) ([]int, error) {
	status, err := client.New(t.cluster).Status(ctx)
	if err != nil {
		return nil, err
	}
	databases := []int{0}
	for _, d := range status.Databases {
		databases = append(databases, d.Number)
	}
	return slices.DeleteFunc(databases, func(n int) bool { return t.only != 0 && n != t.only }), nil
}

// erase deletes the keys of some slots, or with nil of all. Unlike FLUSHALL, it needs no admin right.
func erase(c *redisio.Conn, databases []int, slots *redisio.SlotSet) error {
	for _, database := range databases {
		if err := c.Scan(database, func(keys [][]byte) error {
			for _, key := range keys {
				if slots == nil || slots[resp.Slot(key)] {
					c.Add("DEL", key)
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
