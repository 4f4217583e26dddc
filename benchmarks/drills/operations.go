package drills

import (
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/baton/internal/testing/drill"
)

func cluster(nodes int, adjust func(*drill.Options)) drill.Options {
	o := drill.Options{Rate: 10_000, Keys: 1_000_000}
	o.Nodes = nodes
	adjust(&o)
	return o
}

func rebuildSoon(o *drill.Options) { o.Flags = []string{"--rebuild-after", "3s"} }

// Operations returns the benchmark of growing, shrinking and breaking a cluster.
func Operations() *cobra.Command {
	cases := []sized{
		{name: "resize", Options: cluster(4, func(*drill.Options) {}), script: drill.Resize(12, 50*time.Millisecond)},
		{name: "zone", Options: cluster(9, func(o *drill.Options) { o.Zones = 3 }), script: drill.LoseZone},
		{name: "two", Options: cluster(6, rebuildSoon), script: drill.LoseTwo},
		{name: "split", Options: cluster(60, func(o *drill.Options) { o.Wired, o.Rate, o.Keys = true, 1000, 100_000 }), script: drill.Split},
		{name: "clock", Options: cluster(9, func(o *drill.Options) { o.Planted = true }), script: drill.WrongClock(10 * time.Second)},
		{name: "rebuild", Options: cluster(4, rebuildSoon), script: drill.Rebuild(2e9, 30*time.Second)},
	}
	for _, name := range slices.Sorted(maps.Keys(drill.Greys)) {
		wired := cluster(5, func(o *drill.Options) { o.Wired, o.Keys = true, 100_000 })
		cases = append(cases, sized{name: name, Options: wired, script: drill.Endure(drill.Greys[name], 20*time.Second)})
	}
	return command("operations", "Grow, shrink and break clusters during an on-sale, and time each step", cases)
}
