package backup

import (
	"errors"
	"strings"
	"testing"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
)

func TestMarksEndOnceAnUpgradeHasPassedTheProgram(t *testing.T) {
	status := &admin.Status{Cluster: "c", Controller: "n", Level: format.Latest + 1, Partitions: []admin.Partition{{Active: "n"}}}
	addr := clienttest.Listen(t, "", func(admin.Request) (any, error) { return status, nil })
	status.Nodes = []admin.Node{{Name: "n", Addr: addr, Up: true, Voter: true}}
	k := newMarker(client.New(client.Options{Addrs: []string{addr}}), status, 1, new(Progress))
	if err := k.refresh(t.Context()); !errors.As(err, new(lasting)) || !strings.Contains(err.Error(), "too old") {
		t.Errorf("it ends with %v", err)
	}
}
