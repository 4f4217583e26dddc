package operator

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
)

const (
	// electionTime is how long a cluster is given to find a controller by itself.
	electionTime = 5 * time.Second
	// contactTime is how long a node that runs is given to reach the others.
	contactTime = 4 * time.Second
)

var (
	errDeclined     = errors.New("not confirmed, so nothing more was done")
	errOtherOutcome = errors.New("the copies changed at the last moment, and the controller runs an earlier release, so it did the above, " +
		"and not what you accepted: start the missing nodes, and read their changes with baton orphans")
)

// Recovery is what the operator has said beforehand.
type Recovery struct {
	Keep                    []string // the nodes whose copies are preferred to their rivals
	DryRun, Yes, AcceptTorn bool
}

// Recover restarts what waits for lost nodes, once the operator has accepted what that may lose.
func (o *Operator) Recover(ctx context.Context, r Recovery) error {
	var status *admin.Status
	if err := o.awaitGone(ctx, func() (absent []admin.Node, err error) {
		if status, err = o.awaitController(ctx); err != nil || status.Controller != "" {
			return nil, err
		}
		return slices.DeleteFunc(slices.Clone(status.Nodes), func(n admin.Node) bool { return n.Up }), nil
	}); err != nil {
		return err
	}
	if err := status.CheckLevel(); err != nil {
		return err
	}
	if mode := status.Part().Mode; mode == admin.Standby || mode == admin.Loading { // with no map, a node knows of no mark
		o.printf("This cluster is a standby, and a recovery leaves it no mark. Unless the primary ships it another,\n" +
			"baton promote then needs --accept-torn.\n")
	}
	if status.Controller == "" {
		o.printf("The cluster has no controller.\n")
		for _, problem := range status.Problems {
			o.printf("  %s\n", Printable(problem))
		}
		if err := checkMajority(status); err != nil {
			return err
		}
		o.printf("Restarted nodes wait to hear from enough others before they vote, in case their own disks are old.\n" +
			"They can be told to vote now. The cluster may then have forgotten role changes, so every partition stops until\n" +
			"you accept the copy that it restarts from, and named consumers start again.\n" +
			"Starting the missing nodes is safe, and better if it can be done.\n")
		if r.DryRun {
			return nil
		}
		if err := o.confirm(ctx, "Tell the nodes that answer to vote?", r.Yes); err != nil {
			return err
		}
		if err := o.vote(ctx, status); err != nil {
			return err
		}
	}

	return o.force(ctx, r)
}

// force has the controller recover what the operator accepts. Nodes may come and go while a person thinks, and while
// the missing ones are being fenced off, so it looks again before each try.
func (o *Operator) force(ctx context.Context, r Recovery) error {
	q := admin.Request{Op: admin.OpRecover, Keep: r.Keep, DryRun: r.DryRun, ToolLevel: format.Latest}
	var accepted, losses []admin.Loss
	for {
		if err := o.awaitGone(ctx, func() (missing []admin.Node, err error) {
			losses, missing, err = o.foresee(ctx, q)
			return missing, err
		}); err != nil {
			return err
		}
		if len(losses) == 0 {
			o.printf("no partition needs recovering by force, or can be\n")
			return nil
		}
		if !reflect.DeepEqual(losses, accepted) {
			o.describe(losses)
			objection := admin.CheckDecided(losses)
			if objection == nil {
				if torn := o.checkTorn(ctx, losses); torn != nil && q.DryRun {
					o.printf("%s\n", Printable(torn.Error()))
				} else if !r.AcceptTorn {
					objection = torn
				}
			}
			if q.DryRun {
				return nil
			} else if objection != nil {
				return objection
			}
			if err := o.confirm(ctx, "Recover them, and accept that loss?", r.Yes); err != nil {
				return err
			}
			accepted, q.Accepted = losses, admin.Outcome(losses)
			continue
		}
		if !r.AcceptTorn { // the missing nodes may have served meanwhile, which the losses do not show
			if err := o.checkTorn(ctx, losses); err != nil {
				return err
			}
		}
		var recovered []admin.Loss
		err := o.Client.Do(ctx, q, &recovered)
		if err == nil && len(recovered) > 0 && admin.Outcome(recovered) != q.Accepted {
			o.describe(recovered)
			return errOtherOutcome
		}
		if err == nil {
			return o.awaitRecovered(ctx, recovered)
		}
		if !errors.Is(err, client.ErrTryAgain) {
			return err
		}
		o.Progress.Show("waiting until the missing nodes can serve no more")
		if err := client.Pause(ctx, contactTime/20); err != nil {
			return err
		}
	}
}

func (o *Operator) awaitRecovered(ctx context.Context, losses []admin.Loss) error {
	losses = slices.DeleteFunc(losses, func(l admin.Loss) bool { return l.Source == "" })
	unloaded, unshipped := 0, false
	if err := o.wait(ctx, func(status *admin.Status) (string, bool) {
		unloaded, unshipped = 0, false
		for _, l := range losses {
			if row := status.Partition(l.Partition); row.Problem == partmap.AwaitsBackup {
				unloaded++
			} else if row.Problem == partmap.AwaitsShipper {
				unshipped = true
			} else if !row.Serving {
				return "recovering", false
			}
		}
		return "recovering", true
	}); err != nil {
		return err
	}
	o.printf("recovered %s\n", count(len(losses), "partition"))
	if unloaded > 0 {
		o.printf("the backup has yet to be loaded into %d of them: run baton restore again\n", unloaded)
	}
	if unshipped {
		o.printf("the standby now waits for baton standby: if the primary is lost, run baton promote --accept-torn\n")
	}
	return nil
}

// foresee returns what a recovery would keep, and the nodes that may hold more.
func (o *Operator) foresee(ctx context.Context, q admin.Request) (losses []admin.Loss, missing []admin.Node, err error) {
	q.DryRun = true
	if err := o.request(ctx, q, &losses); err != nil || len(losses) == 0 {
		return nil, nil, err
	}
	status, err := o.Client.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	return losses, slices.DeleteFunc(status.Nodes, func(n admin.Node) bool {
		return !slices.ContainsFunc(losses, func(l admin.Loss) bool { return slices.Contains(l.Missing, n.Name) })
	}), nil
}

// awaitGone looks again until none of the nodes that the cluster misses is running. One that is has had no say, since
// it is cut off or still loading. It may hold the best copy, and may even be serving it.
func (o *Operator) awaitGone(ctx context.Context, look func() (missing []admin.Node, err error)) error {
	defer o.Progress.Clear()
	var since time.Time
	for {
		missing, err := look()
		if err != nil {
			return err
		}
		running := o.running(ctx, missing)
		if len(running) == 0 {
			return ctx.Err()
		}
		who := Printable(strings.Join(running, ", ")) + " " + english.PluralWord(len(running), "is", "are")
		if since.IsZero() {
			since = time.Now()
		} else if time.Since(since) > contactTime {
			return fmt.Errorf("%s running, but out of touch with the others: mend the network, or let a start finish. To give up a node's copies, stop it first", who)
		}
		o.Progress.Show(who + " running, but out of touch")
		if err := client.Pause(ctx, contactTime/20); err != nil {
			return err
		}
	}
}

// running names the nodes that answer. It asks each at its own address, and through the cluster, since one that is
// loading may have an address that no status shows yet.
func (o *Operator) running(ctx context.Context, nodes []admin.Node) []string {
	names, reached := make([]string, len(nodes)), make([]bool, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		asking.Go(func() {
			var self admin.Node
			if err := o.Client.DoAt(ctx, n, admin.Request{Op: admin.OpNode}, &self); errors.Is(err, client.ErrTryAgain) { // it is loading
				names[i] = n.Name
			} else if err == nil && lists(nodes, self.Name) {
				names[i] = self.Name
			}
		})
		asking.Go(func() {
			var other admin.Node // a node of an earlier release describes itself
			reached[i] = o.Client.Do(ctx, admin.Request{Op: admin.OpNode, Node: n.Name}, &other) == nil && other.Name == n.Name
		})
	}
	asking.Wait()
	for i, n := range nodes {
		if reached[i] && !slices.Contains(names, n.Name) {
			names[i] = n.Name
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// awaitController returns the first status with a controller, or the last without.
func (o *Operator) awaitController(ctx context.Context) (status *admin.Status, err error) {
	if status, err = o.Client.Status(ctx); err != nil || status.Controller != "" {
		return status, err
	}
	election, cancel := context.WithTimeout(ctx, electionTime)
	defer cancel()
	_ = o.Client.Watch(election, func(now *admin.Status, _ error) bool { // running out of time is an answer
		if now != nil {
			status = now
		}
		o.Progress.Show("waiting for a controller")
		return status.Controller != ""
	})
	return status, ctx.Err()
}

// checkMajority refuses a forced vote that could elect nobody. The nodes would remember it, and stop every partition
// when the others came back.
func checkMajority(status *admin.Status) error {
	var voters, silent int
	for _, n := range status.Nodes {
		if n.Voter || n.Excused {
			if voters++; !n.Up {
				silent++
			}
		}
	}
	if silent > 0 && 2*silent >= voters {
		return fmt.Errorf("only %d of the %d voters answer, which is no majority: start the others, or empty nodes under their names", voters-silent, voters)
	}
	return nil
}

func (o *Operator) vote(ctx context.Context, status *admin.Status) error {
	failures, voters := make([]error, len(status.Nodes)), make([]admin.Voter, len(status.Nodes))
	var asking sync.WaitGroup
	for i, n := range status.Nodes {
		asking.Go(func() { failures[i] = o.Client.DoAt(ctx, n, admin.Request{Op: admin.OpVote}, &voters[i]) })
	}
	asking.Wait()
	var up []admin.Node
	var left []admin.Voter
	for i, n := range status.Nodes {
		if err := failures[i]; err != nil {
			o.printf("%s was not told: %s\n", Printable(n.Name), Printable(err.Error()))
		}
		if n.Up || failures[i] == nil { // one that is up and gave no answer may have a map
			up, left = append(up, n), append(left, voters[i])
		}
	}
	if !slices.Contains(failures, nil) {
		return errors.New("no node could be told to vote")
	}
	i, remap := admin.Remapper(left)
	if i < 0 {
		return nil
	}
	if slices.ContainsFunc(left[i].Nodes, func(name string) bool { return !lists(status.Nodes, name) }) {
		return o.voteAsListedBy(ctx, up[i], left[i].Nodes)
	}
	if left[i].NoMap {
		o.printf("No node that answers has the map, so %s makes a new one.\n", Printable(up[i].Name))
	} else {
		o.printf("A majority takes the node that lost its vote while it was down, so %s makes a map in which it votes.\n", Printable(up[i].Name))
	}
	return o.Client.DoAt(ctx, up[i], remap, nil)
}

// voteAsListedBy starts again from a node that knows of more nodes than the one that gave the last status.
func (o *Operator) voteAsListedBy(ctx context.Context, n admin.Node, names []string) error {
	status := &admin.Status{}
	if err := o.Client.DoAt(ctx, n, admin.Request{Op: admin.OpStatus}, status); err != nil {
		return err
	}
	if slices.ContainsFunc(names, func(name string) bool { return !lists(status.Nodes, name) }) {
		return errors.New("the cluster's nodes have changed meanwhile: run baton recover again")
	}
	if err := checkMajority(status); err != nil {
		return err
	}
	return o.vote(ctx, status)
}

func lists(nodes []admin.Node, name string) bool {
	return slices.ContainsFunc(nodes, func(n admin.Node) bool { return n.Name == name })
}

func (o *Operator) confirm(ctx context.Context, question string, yes bool) error {
	if yes {
		return nil
	}
	o.printf("%s Type yes to go on: ", question)
	answer := make(chan string, 1)
	go func() {
		line, _ := o.In.ReadString('\n') // no answer is a no
		answer <- line
	}()
	select {
	case line := <-answer:
		if strings.EqualFold(strings.TrimSpace(line), "yes") {
			return nil
		}
	case <-ctx.Done():
	}
	return errDeclined
}
