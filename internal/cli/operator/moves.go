package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
)

// mapLag bounds how long a node that knows its controller may show the plan from before a change.
const mapLag = 5 * time.Second

// Replan sends a drain, undrain, move, rebalance or change of copies, and waits until it is carried out.
func (o *Operator) Replan(ctx context.Context, req admin.Request) error {
	var moves []admin.Move
	if err := o.request(ctx, req, &moves); err != nil {
		return err
	}
	if req.DryRun {
		rows := [][]string{{"PARTITION", "FROM", "TO"}}
		for _, m := range moves {
			rows = append(rows, []string{fmt.Sprint(m.Partition), strings.Join(m.From, ","), strings.Join(m.To, ",")})
		}
		table(o.Out, rows)
		o.printf("would move %s\n", summarize(moves))
		return nil
	}
	if len(moves) > 0 {
		o.printf("moving %s\n", summarize(moves))
	}
	began, planSeen := time.Now(), len(moves) == 0
	var targetSeen, calledOff, overruled bool
	err := o.wait(ctx, func(status *admin.Status) (string, bool) {
		late := time.Since(began) > mapLag
		planSeen = planSeen || shows(status, moves[0]) || late
		if plan := status.Partition(req.Partition).Plan; req.Op == admin.OpMove && len(plan) > 0 {
			targetSeen = targetSeen || plan[0] == req.Node
			calledOff = plan[0] != req.Node && (late || targetSeen && !showsOldPlan(plan, moves))
		}
		if !inForce(req, status) {
			overruled = late
			return "", late
		}
		line, done := progress(req, status)
		return line, done && planSeen || calledOff
	})
	if err != nil {
		return err
	}
	if overruled {
		return errors.New("a later command has overruled this one; baton status shows what is in force")
	}
	if calledOff {
		return fmt.Errorf("partition %d is no longer to move to %s, which has failed or been passed over by a later plan", req.Partition, Printable(req.Node))
	}
	switch took := time.Since(began).Round(100 * time.Millisecond); req.Op {
	case admin.OpDrain:
		o.printf("%s is drained (%s)\n", Printable(req.Node), took)
	case admin.OpCopies:
		o.printf("every partition has %s (%s)\n", count(req.Copies, "copy"), took)
	case admin.OpMove:
		o.printf("partition %d is active on %s (%s)\n", req.Partition, Printable(req.Node), took)
	default:
		o.printf("every role is in place (%s)\n", took)
	}
	return nil
}

// inForce reports whether the cluster has the setting that a request made. A node that is gone counts as drained.
func inForce(req admin.Request, status *admin.Status) bool {
	switch req.Op {
	case admin.OpCopies:
		return status.Copies == req.Copies && (req.MinCopies == 0 || status.MinCopies == req.MinCopies)
	case admin.OpDrain, admin.OpUndrain:
		inUse := slices.ContainsFunc(status.Nodes, func(n admin.Node) bool { return n.Name == req.Node && !n.Drained })
		return inUse == (req.Op == admin.OpUndrain)
	}
	return true
}

func shows(status *admin.Status, move admin.Move) bool {
	plan := status.Partition(move.Partition).Plan
	return plan != nil && !slices.Equal(plan, move.From)
}

// showsOldPlan reports whether a plan may come from a node whose map is behind.
func showsOldPlan(plan []string, moves []admin.Move) bool {
	return len(moves) == 0 || slices.Equal(plan, moves[0].From)
}

func progress(req admin.Request, status *admin.Status) (line string, done bool) {
	t := client.Count(status)
	switch req.Op {
	case admin.OpDrain:
		// A cluster with a node down or kept out may not settle for a long time, and need not for this.
		left := copiesOn(status, req.Node)
		ails := slices.ContainsFunc(status.Nodes, func(n admin.Node) bool {
			return !n.Drained && n.Problem != "" && (n.LackingHistory == 0 || n.HistoryWarning != "")
		})
		return fmt.Sprintf("%s left on %s", count(left, "copy"), req.Node), left == 0 && (status.Settled || t.Up < t.Nodes || ails && status.Complete)
	case admin.OpMove:
		return moveProgress(req, status)
	}
	return fmt.Sprintf("%d of %d partitions in place", t.Settled, t.Partitions), status.Settled
}

// moveProgress does not wait for another node's copy that cannot come for now, as when that node is down or its disk full.
func moveProgress(req admin.Request, status *admin.Status) (line string, done bool) {
	p, stuck := status.Partition(req.Partition), false
	line = fmt.Sprintf("moving partition %d", req.Partition)
	holders := slices.Concat([]string{p.Active}, p.Replicas, p.Pending)
	for _, n := range status.Nodes {
		if !slices.Contains(p.Plan, n.Name) {
			continue
		}
		keptOut := n.Problem != "" && !slices.Contains(holders, n.Name)
		if stuck = stuck || keptOut || !n.Up; keptOut && n.Name == req.Node {
			line += Printable(fmt.Sprintf("; waiting for %s: %s", n.Name, n.Problem))
		}
	}
	return line, p.Active == req.Node && (p.Settled || p.Serving && stuck)
}

func copiesOn(status *admin.Status, node string) (n int) {
	for _, p := range status.AllPartitions() {
		if p.Active == node || slices.Contains(slices.Concat(p.Replicas, p.Pending, p.Absent), node) {
			n++
		}
	}
	return n
}

func summarize(moves []admin.Move) string {
	var copies, actives int
	for _, m := range moves {
		for i, node := range m.To {
			if !slices.Contains(m.From, node) {
				copies++
			}
			if i == 0 && slices.Index(m.From, node) != 0 {
				actives++
			}
		}
	}
	return count(copies, "copy") + " and " + count(actives, "active role")
}

// Remove drains a node if it is up, has the cluster forget it, and waits until its copies are replaced.
func (o *Operator) Remove(ctx context.Context, name string, dryRun bool) error {
	status, err := o.Client.Status(ctx)
	if err != nil {
		return err
	}
	named := func(n admin.Node) bool { return n.Name == name }
	i := slices.IndexFunc(status.Nodes, named)
	if i < 0 {
		return fmt.Errorf("the cluster has no node named %q", name)
	}
	o.widen(status)
	unfinished := func(err error) error {
		if ctx.Err() != nil {
			return fmt.Errorf("interrupted before %s was known to be removed; run baton remove again", Printable(name))
		}
		return err
	}
	node := status.Nodes[i]
	if node.Up {
		if err := o.Replan(ctx, admin.Request{Op: admin.OpDrain, Node: name, DryRun: dryRun}); err != nil {
			return unfinished(err)
		}
	}
	if !node.Up || !dryRun { // a dry run has drained nothing, so this would be refused
		// The request is repeated if its answer is lost, as when the node that passed it on is the one that exits.
		err := o.request(ctx, admin.Request{Op: admin.OpRemove, Node: name, DryRun: dryRun}, nil)
		if err != nil && !errors.Is(err, client.Refusal(admin.NoSuchNode(name).Error())) {
			if node.Up && !node.Drained && errors.As(err, new(client.Refusal)) {
				return o.undoDrain(ctx, name, err)
			}
			return unfinished(err)
		}
	}
	if files := node.Orphans + node.Tails; files > 0 { // status will no longer warn of them
		o.printf("the folder of %s has %s with changes that a recovery gave up: read them there with baton orphans before you delete it\n",
			Printable(name), count(files, "file"))
	}
	if dryRun {
		o.printf("would remove %s\n", Printable(name))
		return nil
	}
	if err := o.wait(ctx, func(status *admin.Status) (string, bool) {
		line, done := progress(admin.Request{Op: admin.OpDrain, Node: name}, status)
		return line, done && !slices.ContainsFunc(status.Nodes, named)
	}); err != nil {
		return err
	}
	o.printf("%s is removed\n", Printable(name))
	return nil
}

// undoDrain gives a node its roles back, after its removal has been refused.
func (o *Operator) undoDrain(ctx context.Context, name string, refusal error) error {
	if err := o.request(ctx, admin.Request{Op: admin.OpUndrain, Node: name}, nil); err != nil {
		return fmt.Errorf("%w; it may stay drained until you run baton undrain: %w", refusal, err)
	}
	return fmt.Errorf("%w; its drain is called off", refusal)
}
