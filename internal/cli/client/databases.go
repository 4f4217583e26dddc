package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// databasesPatience is far above an election, or a passing cut.
const databasesPatience = 30 * time.Second

// StatusOfAllDatabases is Status for a caller that must miss no database. A node that is cut off has an old
// list of them, so it turns to the cluster's other nodes, and fails if none of those can be sure either.
func (c *Client) StatusOfAllDatabases(ctx context.Context) (*admin.Status, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	hopeful := *status // to such a node, all the others seem down
	hopeful.Nodes = slices.Clone(status.Nodes)
	for i := range hopeful.Nodes {
		hopeful.Nodes[i].Up = true
	}
	for giveUpAt := time.Now().Add(databasesPatience); !listsAllDatabases(status); {
		if time.Now().After(giveUpAt) {
			return nil, fmt.Errorf("no node can tell which databases are in use: %s", Describe(status, nil))
		}
		if err := Pause(ctx, pollEvery); err != nil {
			return nil, err
		}
		if s, err := c.Widened(&hopeful).Status(ctx); err == nil && s.Cluster == status.Cluster {
			status = s
		}
	}
	return status, nil
}

// listsAllDatabases reports whether a status has every database in which a write had been acknowledged when it was asked
// for. It lists those that any node which answered knows. A controller that reaches most voters knows them all. Without
// one it is enough that too few nodes were silent to have saved a write among themselves.
func listsAllDatabases(s *admin.Status) bool {
	var silent, voters, silentVoters int
	for _, n := range s.Nodes {
		if n.Voter {
			voters++
		}
		if !n.Up {
			if silent++; n.Voter {
				silentVoters++
			}
		}
	}
	return len(s.Partitions) == 0 || silent < s.MinCopies || s.Controller != "" && 2*silentVoters < voters
}
