package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
)

// Upgrade prints the release of each node and gateway, and what is left to do.
func (o *Operator) Upgrade(ctx context.Context) error {
	status, err := o.upgradable(ctx)
	if err == nil {
		printUpgrade(o.Out, status)
	}
	return err
}

// FinishUpgrade raises the cluster's format level, and waits until that has happened.
func (o *Operator) FinishUpgrade(ctx context.Context, despite ...string) error {
	status, err := o.upgradable(ctx)
	if err != nil {
		return err
	}
	if len(despite) > 0 {
		status.Upgrade = status.PlanUpgrade(despite...)
	}
	u := status.Upgrade
	if u == nil {
		o.printf("the cluster is at format level %d already\n", status.Level)
		return nil
	}
	if !u.Finishing && len(u.Left) > 0 {
		printUpgrade(o.Out, status)
		return errors.New("the upgrade cannot be finished yet, and nothing was changed")
	}
	o.widen(status)
	if err := o.request(ctx, admin.Request{Op: admin.OpFinishUpgrade, Despite: despite}, nil); err != nil {
		return err
	}
	err = o.wait(ctx, func(s *admin.Status) (line string, done bool) {
		return describeFinishing(s, u.To), s.Level >= u.To
	})
	if err == nil {
		o.printf("finished: the cluster is at format level %d, and refuses earlier releases\n", u.To)
	}
	return err
}

func describeFinishing(s *admin.Status, to format.Level) string {
	var names []string
	for _, n := range s.Nodes {
		if n.FolderLevel < to {
			names = append(names, n.Name)
		}
	}
	return "waiting for " + cmp.Or(admin.SomeOf(names), "the controller")
}

// upgradable returns the status of a cluster that this release can upgrade.
func (o *Operator) upgradable(ctx context.Context) (*admin.Status, error) {
	status, err := o.Client.Status(ctx)
	if err != nil {
		return nil, err
	}
	status.Upgrade = status.PlanUpgrade() // the node that answered may be of a release that knows no later level
	return status, status.CheckLevel()
}

func printUpgrade(w io.Writer, s *admin.Status) {
	nodes := [][]string{{"NODE", "ADDRESS", "VERSION"}}
	for _, n := range s.Nodes {
		nodes = append(nodes, []string{n.Name, n.Addr, cmp.Or(n.Version, "(no answer)")})
	}
	table(w, nodes)
	if len(s.Gateways) > 0 {
		gateways := [][]string{{"GATEWAY", "VERSION"}}
		for _, g := range s.Gateways {
			gateways = append(gateways, []string{g.Name, g.Version})
		}
		fmt.Fprintln(w)
		table(w, gateways)
	}
	fmt.Fprintf(w, "\nthe cluster is at format level %d%s\n", s.Level, nextStep(s))
}

func nextStep(s *admin.Status) string {
	u := s.Upgrade
	if u == nil {
		return ", and there is nothing to finish"
	}
	lines := []string{", so any node or gateway can still go back"}
	if u.Finishing {
		lines = []string{fmt.Sprintf(", and is rising to %d by itself; there is no way back", u.To)}
	} else if slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return n.Version == "" }) { // its folder may have the first stamp
		lines = []string{"; if baton upgrade --finish has been tried, nothing may go back until every node answers"}
	}
	for _, task := range u.Left {
		lines = append(lines, "to do: "+Printable(task))
	}
	if !u.Finishing {
		lines = append(lines, fmt.Sprintf("last: baton upgrade --finish raises it to %d, with no way back", u.To))
	}
	return strings.Join(lines, "\n")
}

// describeReleases says in a line which releases the nodes run.
func describeReleases(s *admin.Status) string {
	var releases []string
	for _, same := range group(s.Nodes, func(n admin.Node) string { return n.Version }) {
		if version := same[0].Version; version != "" {
			releases = append(releases, Printable(version)+" on "+count(len(same), "node"))
		}
	}
	line := fmt.Sprintf("release %s, format level %d", strings.Join(releases, " and "), s.Level)
	if s.Upgrade != nil {
		line += "; baton upgrade shows what is left to do"
	}
	return line
}
