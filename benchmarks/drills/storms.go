package drills

import (
	"github.com/spf13/cobra"

	"example.com/baton/internal/testing/drill"
	"example.com/baton/internal/testing/testcluster"
)

// Storms returns the benchmark of the failures that bite at scale.
func Storms() *cobra.Command {
	threads := func(partitions int, race bool) drill.Options {
		return drill.Options{Options: testcluster.Options{Nodes: 4, Race: race, Partitions: partitions, Env: []string{"GOMAXPROCS=32"}}, Workers: 32, Rate: 1000, Keys: 20_000}
	}
	roomy := testcluster.Options{Nodes: 4, Flags: []string{"--history-budget", "4GiB"}}
	planted := drill.Options{Options: testcluster.Options{Nodes: 4}, Planted: true, Workers: 4, Rate: 10_000, Keys: 100_000}
	return command("storms", "Run stampedes of streams, role changes that race backfills, hangs and laggards", []sized{
		{name: "stampede", Options: drill.Options{Options: testcluster.Options{Nodes: 60}, Rate: 2000, Keys: 100_000}, script: drill.Stampede(3000)},
		{name: "churn", Options: threads(1024, false), script: drill.Churn(90_000, 8, 32)},
		{name: "churn-race", Options: threads(128, true), script: drill.Churn(10_000, 4, 8)},
		{name: "hang", Options: planted, script: drill.Hang(drill.HangFree)},
		{name: "hang-locking", Options: planted, script: drill.Hang(drill.HangLocking)},
		{name: "laggards", Options: drill.Options{Options: roomy, Workers: 2, Rate: 5000, Keys: 100_000}, script: drill.Laggards(2.4e9, 6, 8000, 0.8)},
	})
}
