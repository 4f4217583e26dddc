package e2e_test

import (
	"context"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster"
)

func TestRemoveOutlastsTheOnlyAddressThatItWasGiven(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 4, Partitions: 4})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	leaver := c.Node(2)
	exited := leaver.ExpectExit(ctx)
	succeeds(c.RunCLI(ctx, "remove", leaver.Name, "--addr", leaver.Addr))(t)
	noError(t, exited())
}
