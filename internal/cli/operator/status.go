package operator

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
)

// mostRows bounds the sections that can have a row for each partition. The JSON has them all.
const mostRows = 10

// Status prints the cluster's state. An unhealthy cluster is no error.
func (o *Operator) Status(ctx context.Context, asJSON bool) error {
	status, err := o.Client.Status(ctx)
	if err != nil {
		return err
	}
	if !asJSON {
		printStatus(o.Out, status, time.Now())
		return nil
	}
	// Scripts iterate over these, so none may be null.
	nonNil(&status.Problems)
	nonNil(&status.Warnings)
	nonNil(&status.Nodes)
	nonNil(&status.Partitions)
	nonNil(&status.Databases)
	nonNil(&status.Consumers)
	nonNil(&status.RoleChanges)
	nonNil(&status.Gateways)
	nonNil(&status.Hot)
	nonNil(&status.Large)
	for i := range status.Partitions {
		p := &status.Partitions[i]
		nonNil(&p.Replicas)
		nonNil(&p.Pending)
		nonNil(&p.Plan)
	}
	return json.NewEncoder(o.Out).Encode(status)
}

func nonNil[T any](list *[]T) {
	if *list == nil {
		*list = []T{}
	}
}

func printStatus(w io.Writer, s *admin.Status, now time.Time) {
	t := client.Count(s)
	verdict := "NOT HEALTHY"
	if s.Healthy {
		verdict = "healthy"
	}
	state := "serving"
	if s.Part().Mode != admin.Primary {
		state = "ready"
	}
	fmt.Fprintf(w, "%s: %d of %d partitions %s, %d with %s", verdict, t.Serving, t.Partitions, state, t.Complete, count(s.Copies, "copy"))
	if moving := t.Partitions - t.Settled; s.Healthy && moving > 0 {
		fmt.Fprintf(w, ", %d moving", moving)
	}
	fmt.Fprintf(w, "\ncluster %s, %d of %d nodes up, controller %s\n", s.Cluster, t.Up, t.Nodes, Printable(cmp.Or(s.Controller, "none")))
	if s.Level != 0 {
		fmt.Fprintln(w, describeReleases(s))
	}
	printReign(w, s.Reign)
	for _, problem := range s.Problems {
		fmt.Fprintf(w, "problem: %s\n", Printable(problem))
	}
	if s.ClockSkew != 0 {
		fmt.Fprintf(w, "note: the nodes' clocks have been set by %+.0f s in all; lifetimes were kept, and times of day follow the clocks\n", -s.ClockSkew)
	}
	for _, warning := range s.Warnings {
		fmt.Fprintf(w, "warning: %s\n", Printable(warning))
	}
	for _, rows := range append([][][]string{nodeRows(s), databaseRows(s), stalledRows(s), consumerRows(s), archiveRows(s), roleChangeRows(s, now)}, usageTables(s)...) {
		if len(rows) > 1 {
			fmt.Fprintln(w)
			table(w, rows)
		}
	}
}

func nodeRows(s *admin.Status) [][]string {
	rows := [][]string{{"NODE", "ADDRESS", "ZONE", "ACTIVE", "REPLICA", "PENDING", "KEYS", "MEMORY", "STATE"}}
	for _, n := range s.Nodes {
		state, keys, memory := "DOWN", "", ""
		if n.Up {
			state = "up"
		}
		if n.Drained {
			state += ", drained"
		}
		if n.DamagedFiles > 0 {
			state += ", found " + count(int(n.DamagedFiles), "damaged file")
		}
		if n.Problem != "" {
			state += ": " + n.Problem
		}
		if n.MemoryLimit > 0 && !s.Withheld {
			keys = humanize.Comma(n.Keys)
			memory = fmt.Sprintf("%s (%d%%)", humanize.IBytes(uint64(n.MemoryBytes)), 100*n.MemoryBytes/n.MemoryLimit)
		}
		rows = append(rows, []string{n.Name, n.Addr, n.Zone, fmt.Sprint(n.Actives), fmt.Sprint(n.Replicas), fmt.Sprint(n.Pending), keys, memory, state})
	}
	return rows
}

func stalledRows(s *admin.Status) [][]string {
	stalled := slices.DeleteFunc(s.AllPartitions(), func(p admin.Partition) bool { return p.Serving })
	byReason := group(stalled, func(p admin.Partition) string { return p.Problem })
	slices.SortStableFunc(byReason, func(a, b []admin.Partition) int { return len(b) - len(a) })
	rows := [][]string{{"NOT SERVING", "PARTITIONS", "WHY"}}
	for _, same := range byReason {
		rows = append(rows, []string{fmt.Sprint(len(same)), some(same, func(p admin.Partition) int { return p.ID }), same[0].Problem})
	}
	return shorten(rows)
}

func consumerRows(s *admin.Status) [][]string {
	rows := [][]string{{"CONSUMER", "PARTITIONS", "CHANGES BEHIND", "LAG"}}
	for _, c := range slices.SortedStableFunc(slices.Values(s.Consumers), func(a, b admin.Consumer) int { return cmp.Compare(b.LagSeconds, a.LagSeconds) }) {
		rows = append(rows, []string{c.Name, fmt.Sprint(c.Partitions), humanize.Comma(int64(c.LagChanges)), seconds(c.LagSeconds)})
	}
	return shorten(rows)
}

func archiveRows(s *admin.Status) [][]string {
	rows := [][]string{{"ARCHIVE", "NEWEST MARK"}}
	for _, a := range s.Archives {
		age := seconds(a.AgeSeconds) + " ago"
		if !a.Marked {
			age = "none; it began " + age
		}
		rows = append(rows, []string{a.Name, age})
	}
	return shorten(rows)
}

// roleChangeRows puts together the many role changes that one event causes.
func roleChangeRows(s *admin.Status, now time.Time) [][]string {
	var newest time.Time // of the event
	event := func(c admin.RoleChange) string {
		if newest.Sub(c.Time).Abs() > 5*time.Second {
			newest = c.Time
		}
		return fmt.Sprint(newest, c.Cause, c.Failed)
	}
	rows := [][]string{{"ROLE CHANGES", "WHEN", "CAUSE", "PARTITIONS", "LONGEST"}}
	for _, same := range group(s.RoleChanges, event) {
		longest := seconds(slices.MaxFunc(same, func(a, b admin.RoleChange) int { return cmp.Compare(a.Seconds, b.Seconds) }).Seconds)
		if same[0].Failed != "" {
			longest += ", FAILED: " + same[0].Failed
		}
		total := 0
		for _, c := range same {
			total += c.Count
		}
		partitions := some(same, func(c admin.RoleChange) int { return c.Partition })
		if total > len(same) && !strings.HasSuffix(partitions, "…") {
			partitions += ",…"
		}
		rows = append(rows, []string{fmt.Sprint(total), humanize.RelTime(same[0].Time, now, "ago", "from now"), same[0].Cause, partitions, longest})
	}
	return shorten(rows)
}

// group gathers items with equal keys, in order of first appearance.
func group[T any](items []T, key func(T) string) (groups [][]T) {
	places := map[string]int{}
	for _, item := range items {
		k := key(item)
		if _, ok := places[k]; !ok {
			places[k], groups = len(groups), append(groups, nil)
		}
		groups[places[k]] = append(groups[places[k]], item)
	}
	return groups
}

// some lists the first few partitions of items.
func some[T any](items []T, partition func(T) int) string {
	var ids []string
	for i, item := range items {
		if i == 4 {
			ids = append(ids, "…")
			break
		}
		ids = append(ids, fmt.Sprint(partition(item)))
	}
	return strings.Join(ids, ",")
}

func shorten(rows [][]string) [][]string {
	if more := len(rows) - 1 - mostRows; more > 0 {
		return append(rows[:1+mostRows], []string{fmt.Sprintf("(%d more: see --json)", more)})
	}
	return rows
}

func seconds(s float64) string {
	d := time.Duration(s * float64(time.Second))
	if d >= time.Minute {
		return d.Round(time.Second).String()
	}
	return d.Round(time.Millisecond).String()
}

// table prints a heading and rows in columns, or nothing if there are no rows.
func table(w io.Writer, rows [][]string) {
	if len(rows) < 2 {
		return
	}
	columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for i, cell := range row {
			row[i] = Printable(cmp.Or(cell, "-"))
		}
		fmt.Fprintln(columns, strings.Join(row, "\t"))
	}
	columns.Flush()
}
