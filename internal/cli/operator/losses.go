package operator

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// describe says what a forced recovery would keep, and what it would give up.
func (o *Operator) describe(losses []admin.Loss) {
	o.describeRivals(losses)
	if admin.CheckDecided(losses) != nil {
		return
	}
	rows := [][]string{{"PARTITION", "KEEPS THE COPY ON", "UP TO CHANGE", "LATER ONES MAY BE ON"}}
	var unfenced []string
	for _, l := range losses {
		unfenced = append(unfenced, l.Unfenced...)
		if l.Source != "" {
			rows = append(rows, []string{fmt.Sprint(l.Partition), l.Source, fmt.Sprint(l.Seq), strings.Join(l.Missing, ",")})
		}
	}
	o.Progress.Clear()
	table(o.Out, rows)
	o.printf("%s can restart from these copies. The cluster then gives up any later change, even if it was\n"+
		"acknowledged, and consumers that saw one are told to roll back. A node that returns sets such changes aside,\n"+
		"and baton orphans reads them.\n", count(len(rows)-1, "partition"))
	if len(unfenced) > 0 {
		slices.Sort(unfenced)
		o.printf("You must make sure that these nodes have stopped: %s. They may still be at format level 3, and if they\n"+
			"are only cut off, they then go on acknowledging writes.\n", Printable(strings.Join(slices.Compact(unfenced), ", ")))
	}
}

func (o *Operator) describeRivals(losses []admin.Loss) {
	rows := [][]string{{"PARTITION", "A COPY IS ON", "UP TO CHANGE", "LAST WRITTEN"}}
	for _, l := range losses {
		if l.GivenUp {
			rows = append(rows, []string{fmt.Sprint(l.Partition), "any other node (given up, and empty)", "0", ""})
		}
		for _, r := range l.Rivals {
			written := ""
			if !r.LastWrite.IsZero() {
				written = r.LastWrite.Format(time.RFC3339)
			}
			rows = append(rows, []string{fmt.Sprint(l.Partition), strings.Join(r.Nodes, ","), fmt.Sprint(r.Seq), written})
		}
	}
	if len(rows) == 1 {
		return
	}
	o.printf("These copies are rivals: they come from recoveries that knew nothing of each other. --keep chooses between them.\n" +
		"Name the nodes that served your clients last. The times are only as right as the clocks were.\n")
	table(o.Out, rows)
	o.printf("\n")
}
