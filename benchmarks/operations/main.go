// Command operations grows, shrinks and breaks clusters during an on-sale, prints how long each
// step took, and fails if a promise is broken or a target missed. Name drills to run only those.
package main

import (
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/testing/drill"
)

func cluster(nodes int, adjust func(*drill.Options)) drill.Options {
	o := drill.Options{Rate: 10_000, Keys: 1_000_000}
	o.Nodes = nodes
	adjust(&o)
	return o
}

func rebuildSoon(o *drill.Options) { o.Flags = []string{"--rebuild-after", "3s"} }

func main() {
	cases := []drill.Case{
		{Name: "resize", Options: cluster(4, func(*drill.Options) {}), Script: drill.Resize(12, 50*time.Millisecond)},
		{Name: "zone", Options: cluster(9, func(o *drill.Options) { o.Zones = 3 }), Script: drill.LoseZone},
		{Name: "two", Options: cluster(6, rebuildSoon), Script: drill.LoseTwo},
		{Name: "split", Options: cluster(60, func(o *drill.Options) { o.Wired, o.Rate, o.Keys = true, 1000, 100_000 }), Script: drill.Split},
		{Name: "clock", Options: cluster(9, func(o *drill.Options) { o.Planted = true }), Script: drill.WrongClock(10 * time.Second)},
		{Name: "rebuild", Options: cluster(4, rebuildSoon), Script: drill.Rebuild(2e9, 30*time.Second)},
	}
	for _, name := range slices.Sorted(maps.Keys(drill.Greys)) {
		wired := cluster(5, func(o *drill.Options) { o.Wired, o.Keys = true, 100_000 })
		cases = append(cases, drill.Case{Name: name, Options: wired, Script: drill.Endure(drill.Greys[name], 20*time.Second)})
	}
	drill.Main(cases)
}
