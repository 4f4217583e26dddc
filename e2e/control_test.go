package e2e_test

import (
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/testing/testcluster"
)

func TestAControlMessageThatCannotBeDecodedIsLoggedOnce(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1})
	cluster := succeeds(strconv.ParseUint(succeeds(c.Status(t.Context()))(t).Cluster, 16, 64))(t)
	endpoint := peer.Endpoint{Host: succeeds(system.Open(t.TempDir(), nil))(t), Identity: peer.Identity{
		Cluster: partmap.ID(cluster), Member: partmap.Member{Node: 2, Boot: 1}, Name: "garbler",
	}}
	for range 3 {
		conn := succeeds(endpoint.Dial(c.Node(0).PeerAddr, 1, peer.Control))(t)
		noError(t, conn.SendValue("not a message"))
		if _, err := conn.Receive(); err == nil {
			t.Error("the node answered")
		}
		_ = conn.Close()
	}
	soon(t, "a complaint", func() bool { return strings.Contains(c.Logs(100), "cannot decode a control message") })
	if log := succeeds(c.Node(0).Log())(t); strings.Count(log, "cannot decode a control message") != 1 || !strings.Contains(log, "garbler") {
		t.Errorf("want one complaint about garbler in:\n%s", log)
	}
}
