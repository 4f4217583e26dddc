package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
)

const markLayout = "2006-01-02T15:04:05.000Z07:00"

// Promote makes a standby the primary, says what that gives up, and waits until every partition serves.
func (o *Operator) Promote(ctx context.Context, dryRun, acceptTorn bool) error {
	q := admin.Request{Op: admin.OpPromote, DryRun: true, Pairing: &admin.Pairing{AcceptTorn: acceptTorn}}
	var before, after admin.Reign
	if err := o.request(ctx, q, &before); err != nil {
		return err
	}
	switch {
	case before.Mode == "":
		return errors.New("this cluster is no standby")
	case before.Mode == admin.Primary:
		o.printf("this cluster has been promoted already\n%s", describeLoss(before, 0))
		return nil
	case dryRun:
		o.printf("%sthis was a dry run, and nothing has changed\n", describeLoss(before, before.MarkAgeSeconds))
		return nil
	}
	q.DryRun = false
	if err := o.request(ctx, q, &after); err != nil {
		return err
	}
	if after.Mode != admin.Primary {
		return errors.New("the node that was asked has not heard of the promotion yet: run this again")
	}
	after.OtherUsers = before.OtherUsers
	o.printf("%s", describeLoss(after, before.MarkAgeSeconds-after.Mark.Sub(before.Mark).Seconds()))
	err := o.wait(ctx, func(status *admin.Status) (string, bool) {
		stalled := slices.ContainsFunc(status.AllPartitions(), func(p admin.Partition) bool { return !p.Serving })
		return client.Describe(status, nil), status.Part().Promoted != 0 && !stalled
	})
	if err == nil {
		o.printf("promoted: this cluster is the primary, and every partition serves\n")
	}
	return err
}

func describeLoss(r admin.Reign, ageSeconds float64) string {
	kept := "the standby has no mark, so each partition keeps what it has, and transactions across partitions may be torn\n"
	if !r.Mark.IsZero() {
		kept = "the former primary's writes up to " + r.Mark.Format(markLayout)
		if ageSeconds > 0 {
			kept += " (" + seconds(ageSeconds) + " ago)"
		}
		kept += " are kept, and any later ones are given up\n"
	}
	if r.OtherUsers {
		kept += admin.OtherUsers + "\n"
	}
	return kept + "named consumers start again from a snapshot\n" +
		"the former primary serves until baton standby reaches it, and its archives do not follow: start new ones\n"
}

func printReign(w io.Writer, r *admin.Reign) {
	switch {
	case r == nil || r.Mark.IsZero():
	case r.Mode == admin.Standby:
		fmt.Fprintf(w, "standby: it serves no clients; its mark is %s old, at %s\n", seconds(r.MarkAgeSeconds), r.Mark.Format(markLayout))
	case r.Mode == admin.Primary:
		fmt.Fprintf(w, "primary: it was promoted with a mark at %s\n", r.Mark.Format(time.RFC3339))
	}
}
