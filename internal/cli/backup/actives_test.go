package backup

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
)

func TestAJobIsGivenUpWhenEveryNodeFallsSilent(t *testing.T) {
	addr := clienttest.Listen(t, "", func(q admin.Request) (any, error) {
		if q.Op == admin.OpNode {
			return admin.Node{Cluster: "c"}, nil
		}
		return nil, io.EOF
	})
	status := &admin.Status{Cluster: "c", Nodes: []admin.Node{{Name: "n", Addr: addr, Up: true}}, Partitions: []admin.Partition{{Active: "n"}}}
	a := &actives{client: client.New(client.Options{Addrs: []string{addr}}), parallel: 1, progress: new(Progress), patience: 300 * time.Millisecond}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := a.each(ctx, status, []int{0}, func(ctx context.Context, _ *client.Conn, _ int) error {
		<-ctx.Done()
		return ctx.Err()
	})
	if !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("it ended with %v", err)
	}
}

func TestEachOutageOfALongJobHasItsOwnPatience(t *testing.T) {
	addr := clienttest.Listen(t, "", func(admin.Request) (any, error) { return admin.Node{Cluster: "c"}, nil })
	for _, c := range []struct {
		outages      int
		served, ends bool
	}{{3, true, true}, {3, false, false}, {1000, true, false}} {
		// This patience is over by the next try.
		a := &actives{client: client.New(client.Options{Addrs: []string{addr}}), progress: new(Progress), patience: retryEvery / 2}
		a.status.Store(&admin.Status{Cluster: "c", Nodes: []admin.Node{{Name: "n", Addr: addr, Up: true}}, Partitions: []admin.Partition{{Active: "n"}}})
		tries := 0
		err := a.persist(t.Context(), 0, func(ctx context.Context, conn *client.Conn, _ int) error {
			if tries++; tries > c.outages {
				t.Cleanup(conn.Close)
				return nil
			}
			if c.served {
				if _, err := conn.Call(ctx, "PING"); err != nil {
					t.Error(err)
				}
			}
			return client.ErrUnavailable
		})
		if (err == nil) != c.ends {
			t.Errorf("%+v: it ended with %v after %d tries", c, err, tries)
		}
	}
}

func TestJobsGoToEachNodeInTurn(t *testing.T) {
	addr := clienttest.Listen(t, "", func(admin.Request) (any, error) { return admin.Node{Cluster: "c"}, nil })
	status := &admin.Status{
		Cluster: "c", Nodes: []admin.Node{{Name: "a", Addr: addr, Up: true}, {Name: "b", Addr: addr, Up: true}},
		Partitions: []admin.Partition{{Active: "a"}, {Active: "a"}, {Active: "a"}, {Active: "b"}, {Active: "b"}},
	}
	a := newActives(client.New(client.Options{Addrs: []string{addr}}), 1, new(Progress))
	defer a.close()
	var order []int
	err := a.each(t.Context(), status, []int{0, 1, 2, 3, 4}, func(_ context.Context, _ *client.Conn, p int) error {
		order = append(order, p)
		return nil
	})
	if want := []int{0, 3, 1, 4, 2}; err != nil || !slices.Equal(order, want) {
		t.Errorf("the order was %v, not %v: %v", order, want, err)
	}
}
