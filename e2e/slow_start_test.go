package e2e_test

import (
	"context"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/testcluster"
)

func TestFollowReturnsThoughItTakesLongerThanTheStallLimit(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 4})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	succeeds(changes.Follow(ctx, changes.Config{Addrs: c.Addrs(), Name: "slow", From: changes.Now, StallLimit: time.Nanosecond}))(t).Close()
}
