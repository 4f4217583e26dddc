package changes_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/client"
)

func TestSeedsOfTwoClustersAreRefusedUnlessOneIsNamed(t *testing.T) {
	cluster, other := newCluster(t, 1, 2), newCluster(t, 1, 2)
	write(cluster, 0, "own")
	write(other, 0, "foreign")
	seeds := slices.Concat(other.Addrs(), cluster.Addrs())
	if c, err := changes.Follow(patient(t), changes.Config{Addrs: seeds}); !errors.As(err, new(client.MixedSeedsError)) {
		t.Errorf("got %v, %v", c, err)
	}
	for range 10 {
		follow(t, cluster, changes.Config{Addrs: seeds, Cluster: cluster.ID(), UntilNow: true}).drain().expect(0, "own")
	}
}

func TestARestoredCopyIsNotFollowedWhileTheClusterLives(t *testing.T) {
	t.Parallel()
	cluster, drill := newCluster(t, 2, 2), newCluster(t, 3, 2)
	drill.Restore(cluster)
	for node := range 3 {
		drill.Freeze(node, true)
	}
	for range 10 {
		drill.Move(0, 0) // so that its map seems the newer
	}
	write(drill, 0, "drill")
	s := follow(t, cluster, changes.Config{Addrs: append(drill.Addrs(), cluster.Addrs()[0])})
	for node := range 3 {
		drill.Freeze(node, false)
	}
	write(cluster, 0, "a")
	s.expect(0, "a")
	cluster.Kill(1) // trouble, in which every address is tried, and for longer than a consumer waits for its own cluster
	time.Sleep(7 * time.Second)
	write(cluster, 0, "b")
	if s.expect(0, "a", "b"); drill.Calls("CHANGES.OPEN") > 0 {
		t.Error("a stream was opened on the copy")
	}
}

func TestARestoreThatReplacesTheClusterIsFollowed(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 3, 4)
	s := follow(t, cluster, changes.Config{})
	write(cluster, 1, "a")
	s.expect(1, "a")
	cluster.Restore(cluster)
	write(cluster, 1, "b")
	s.expect(1, "a", "b")
}
