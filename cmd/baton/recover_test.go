package main

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/control/admin"
)

func TestRecoverForcesNoVoteWithoutAMajority(t *testing.T) {
	voter := clienttest.Listen(t, "", func(req admin.Request) (any, error) {
		if req.Op == admin.OpVote {
			t.Error("a node was told to vote")
		}
		return nil, nil
	})
	addr := clienttest.Listen(t, "", func(req admin.Request) (any, error) {
		if req.Op != admin.OpStatus {
			return nil, nil
		}
		return admin.Status{Nodes: []admin.Node{{Name: "a", Addr: voter, Voter: true, Up: true}, {Name: "b", Addr: voter, Voter: true}}}, nil
	})
	if _, err := execute(t.Context(), "recover --yes --addr "+addr, ""); !strings.Contains(fmt.Sprint(err), "no majority") {
		t.Errorf("got %v", err)
	}
}
