package main

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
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

func TestRecoverWaitsForANodeThatIsLoadingItsCopies(t *testing.T) {
	var asked atomic.Int32
	loading := clienttest.Listen(t, "", func(admin.Request) (any, error) {
		asked.Add(1)
		return nil, errTryAgain
	})
	addr := clienttest.Listen(t, "", func(req admin.Request) (any, error) {
		switch {
		case req.Op == admin.OpStatus:
			return admin.Status{Controller: "a", Nodes: []admin.Node{{Name: "b", Addr: loading}}}, nil
		case req.Op != admin.OpRecover || asked.Load() >= 2: // it has loaded them, and its partition serves
			return nil, nil
		case !req.DryRun:
			return nil, errors.New("ERR its copy was given up")
		}
		return []admin.Loss{{Source: "a", Missing: []string{"b"}}}, nil
	})
	if out, err := execute(t.Context(), "recover --yes --addr "+addr, ""); err != nil || !strings.Contains(out, "no partition needs") {
		t.Errorf("got %v after:\n%s", err, out)
	}
}

func TestRecoverWaitsForANodeThatOnlyTheClusterReaches(t *testing.T) {
	var asked atomic.Int32
	addr := clienttest.Listen(t, "", func(req admin.Request) (any, error) {
		switch {
		case req.Op == admin.OpStatus:
			return admin.Status{Controller: "a", Nodes: []admin.Node{{Name: "b"}}}, nil
		case req.Op == admin.OpNode && req.Node == "b":
			asked.Add(1)
			return admin.Node{Name: "b"}, nil
		case req.Op != admin.OpRecover || asked.Load() >= 2: // it has loaded its copies, and its partition serves
			return nil, nil
		case !req.DryRun:
			return nil, errors.New("ERR its copy was given up")
		}
		return []admin.Loss{{Source: "a", Missing: []string{"b"}}}, nil
	})
	if out, err := execute(t.Context(), "recover --yes --addr "+addr, ""); err != nil || !strings.Contains(out, "no partition needs") {
		t.Errorf("got %v after:\n%s", err, out)
	}
}

func TestRecoverFailsIfAnEarlierReleaseKeepsAnotherCopyThanWasAccepted(t *testing.T) {
	shown := []admin.Loss{{Source: "a", Seq: 1000}}
	holder := clienttest.Listen(t, "", func(admin.Request) (any, error) { return admin.Node{Name: "a"}, nil })
	addr := clienttest.Listen(t, "", func(req admin.Request) (any, error) {
		switch {
		case req.Op == admin.OpStatus:
			return admin.Status{Controller: "a", Level: format.Oldest, Nodes: []admin.Node{{Name: "a", Addr: holder, Up: true}}, Partitions: []admin.Partition{{Serving: true}}}, nil
		case req.DryRun:
			return shown, nil
		case req.Accepted != admin.Outcome(shown):
			t.Error("the request does not say what was accepted")
		}
		return []admin.Loss{{Source: "b"}}, nil
	})
	if out, err := execute(t.Context(), "recover --yes --addr "+addr, ""); !strings.Contains(fmt.Sprint(err), "not what you accepted") {
		t.Errorf("got %v after:\n%s", err, out)
	}
}
