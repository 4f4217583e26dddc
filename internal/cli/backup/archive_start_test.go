package backup

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
)

func TestAnArchiverWaitsForANodeThatIsStartingButNotForARefusal(t *testing.T) {
	for answer, waits := range map[string]bool{"TRYAGAIN the node is loading its data: " + admin.ErrRetry.Error(): true, "NOPERM no": false} {
		var asked atomic.Int64
		addr := clienttest.Listen(t, "", func(admin.Request) (any, error) {
			switch asked.Add(1) {
			case 1:
				return nil, errors.New(answer)
			case 2:
				return admin.Status{Controller: "n", Nodes: []admin.Node{{Up: true, Voter: true}}}, nil // with no map yet
			}
			return admin.Status{Controller: "n", Nodes: []admin.Node{{Up: true, Voter: true}}, Level: format.Latest, Partitions: make([]admin.Partition, 1)}, nil
		})
		_, _, err := awaitCluster(t.Context(), client.New(client.Options{Addrs: []string{addr}}), ArchiveOptions{Log: slog.New(slog.DiscardHandler)})
		if (err == nil) != waits {
			t.Errorf("after %q it ends with %v", answer, err)
		}
	}
}
