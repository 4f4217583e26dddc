package e2e_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

func TestABareMajoritySurvivesRestartsWhileTheOthersAreDead(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			c := testcluster.New(t, testcluster.Options{Nodes: nodes, Partitions: 4})
			o, survivors := operate(t, c), c.Nodes()[:nodes/2+1]
			serves := func(value string) {
				t.Helper()
				o.await("all is served "+value, func(s *admin.Status) bool {
					return s.Controller != "" && c.Agrees(s) && !slices.ContainsFunc(s.Partitions, func(p admin.Partition) bool { return !p.Serving }) &&
						!slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return n.Up && n.Voter && n.Problem != "" })
				})
				o.setAll(value)
			}
			for _, n := range c.Except(survivors...) {
				n.Kill()
				serves("without " + n.Name)
			}
			for _, n := range survivors {
				o.must(n.Restart(o.ctx))
				serves("after a crash of " + n.Name)
			}
			o.must(survivors[0].Wipe())
			o.must(survivors[0].Restart(o.ctx))
			serves("after a lost disk")
			// After a crash of all, nobody can tell that their disks are not old.
			testcluster.KillAtOnce(survivors...)
			for _, n := range survivors {
				o.must(n.Restart(o.ctx))
			}
			ctx, cancel := context.WithTimeout(o.ctx, 30*time.Second)
			defer cancel()
			o.must(c.Client().At(survivors[0].Addr).Watch(ctx, func(s *admin.Status, _ error) bool {
				return s != nil && slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return strings.Contains(n.Problem, "1 more of the voters") })
			}))
			for _, n := range c.Except(survivors...) {
				o.must(n.Restart(o.ctx))
			}
			o.wantAll("after a lost disk")
			if slices.ContainsFunc(o.status().Nodes, func(n admin.Node) bool { return !n.Voter }) {
				t.Error("a node has not got its vote back")
			}
		})
	}
}

func TestOneOfTwoVotersIsLostAndTheThirdReturns(t *testing.T) {
	for _, remedy := range []string{"an empty node", "recover"} {
		t.Run(remedy, func(t *testing.T) {
			c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 4})
			o := operate(t, c)
			c.Node(2).Kill()
			o.await("the dead node has no vote", func(s *admin.Status) bool {
				return slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return !n.Voter })
			})
			o.setAll("kept")
			o.must(c.Node(1).Wipe())
			o.must(c.Node(2).Restart(o.ctx))
			o.must(c.Client().At(c.Node(0).Addr).Watch(o.ctx, func(s *admin.Status, _ error) bool { return s != nil && s.Controller == "" }))
			if remedy == "recover" {
				o.says("recovered 4 partitions", "recover", "--yes", "--addr", c.Node(0).Addr)
			}
			o.must(c.Node(1).Restart(o.ctx))
			o.wantAll("kept")
		})
	}
}

func TestEmptyVotersTakeTheMapFromANodeWithNoVote(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 4})
	o, voteless := operate(t, c), c.Node(2)
	hasNoVote := func(s *admin.Status) bool {
		return s != nil && slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return !n.Voter })
	}
	o.setAll("kept")
	voteless.Kill()
	o.await("the dead node has no vote", hasNoVote)
	c.Node(1).Kill()
	o.must(voteless.Restart(o.ctx))
	o.must(c.Client().At(voteless.Addr).Watch(o.ctx, func(s *admin.Status, _ error) bool { return hasNoVote(s) }))
	for _, n := range c.Except(voteless) {
		o.must(n.Wipe())
	}
	for _, n := range c.Except(voteless) {
		o.must(n.Restart(o.ctx))
	}
	o.says("recovered 4 partitions", "recover", "--yes")
	o.wantAll("kept")
}
