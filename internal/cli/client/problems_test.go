package client

import (
	"testing"

	"example.com/baton/internal/cluster/admin"
)

func TestStatusWithNoControllerSaysWhyANodeKeepsApart(t *testing.T) {
	const why = "it waits for an operator"
	view := func(cluster string, nodes ...admin.Node) string {
		return answering(t, admin.Status{Cluster: cluster, Nodes: nodes}, nil)
	}
	apart := view("ours", admin.Node{Name: "n0", Up: true, Problem: why}, admin.Node{Name: "n1"})
	other := view("ours", admin.Node{Name: "n0", Problem: "it has failed of late"}, admin.Node{Name: "n1", Up: true})
	stranger := view("theirs", admin.Node{Name: "n0", Up: true, Problem: "its disk is full"})
	for _, addrs := range [][]string{{apart, other}, {other, apart}, {other, apart, stranger}} {
		status, err := New(Options{Addrs: addrs}).Status(t.Context())
		if err != nil || status.Nodes[0].Problem != why || Count(status).Up != 1 {
			t.Errorf("got %+v, %v", status, err)
		}
	}
}
