package backup

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/control/admin"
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
