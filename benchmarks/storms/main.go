// Command storms runs the three failures that bite at scale on real processes, during an on-sale:
// a stampede of streams, role changes racing backfills, and consumers that are far behind. It
// fails if a promise is broken or a target missed. Name drills to run only those.
package main

import (
	"example.com/baton/internal/testing/drill"
	"example.com/baton/internal/testing/testcluster"
)

func main() {
	threads := func(partitions int, race bool) drill.Options {
		return drill.Options{Options: testcluster.Options{Nodes: 4, Race: race, Partitions: partitions, Env: []string{"GOMAXPROCS=32"}}, Workers: 32, Rate: 1000, Keys: 20_000}
	}
	roomy := testcluster.Options{Nodes: 4, Flags: []string{"--history-budget", "4GiB"}}
	planted := drill.Options{Options: testcluster.Options{Nodes: 4}, Planted: true, Workers: 4, Rate: 10_000, Keys: 100_000}
	drill.Main([]drill.Case{
		{Name: "stampede", Options: drill.Options{Options: testcluster.Options{Nodes: 60}, Rate: 2000, Keys: 100_000}, Script: drill.Stampede(3000)},
		{Name: "churn", Options: threads(1024, false), Script: drill.Churn(90_000, 8, 32)},
		{Name: "churn-race", Options: threads(128, true), Script: drill.Churn(10_000, 4, 8)},
		{Name: "hang", Options: planted, Script: drill.Hang(drill.HangFree)},
		{Name: "hang-locking", Options: planted, Script: drill.Hang(drill.HangLocking)},
		{Name: "laggards", Options: drill.Options{Options: roomy, Workers: 2, Rate: 5000, Keys: 100_000}, Script: drill.Laggards(2.4e9, 6, 8000, 0.8)},
	})
}
