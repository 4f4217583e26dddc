package backup

import (
	"context"
	"maps"
	"slices"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
)

// batchSize is how many of a node's partitions are asked in one round trip.
const batchSize = 32

// A question is put to a partition's active until its answers are complete.
type question struct {
	command func(p int) []any
	take    func(p int, reply any, refused error) (complete bool, err error)
}

// batchesOf groups partitions that have the same active, under the first of each group.
func batchesOf(status *admin.Status, partitions []int) map[int][]int {
	byNode, batches := map[string][]int{}, map[int][]int{}
	for _, p := range partitions {
		active := status.Partition(p).Active
		byNode[active] = append(byNode[active], p)
	}
	for _, all := range byNode {
		for batch := range slices.Chunk(all, batchSize) {
			batches[batch[0]] = batch
		}
	}
	return batches
}

// tell is ask for a command that has no answer.
func (a *actives) tell(ctx context.Context, status *admin.Status, partitions []int, command func(p int) []any) error {
	return a.ask(ctx, status, partitions, question{command, func(_ int, _ any, refused error) (bool, error) { return refused == nil, refused }})
}

// ask first puts a question to the partitions in batches. Any that need more, or have moved, then get a job of their own.
func (a *actives) ask(ctx context.Context, status *admin.Status, partitions []int, q question) error {
	batches, complete := batchesOf(status, partitions), map[int]*bool{}
	for _, p := range partitions {
		complete[p] = new(false)
	}
	err := a.each(ctx, status, slices.Collect(maps.Keys(batches)), func(ctx context.Context, conn *client.Conn, first int) error {
		var commands [][]any
		for _, p := range batches[first] {
			commands = append(commands, q.command(p))
		}
		replies, err := conn.CallAll(ctx, commands)
		for i := 0; i < len(replies) && err == nil; i++ {
			if _, refused := replies[i].(error); !refused {
				p := batches[first][i]
				*complete[p], err = q.take(p, replies[i], nil)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	rest := slices.DeleteFunc(slices.Clone(partitions), func(p int) bool { return *complete[p] })
	a.progress.Done.Store(a.progress.Partitions.Load() - int64(len(rest)))
	return a.each(ctx, status, rest, func(ctx context.Context, conn *client.Conn, p int) (err error) {
		for !*complete[p] && err == nil {
			reply, refused := conn.Call(ctx, q.command(p)...)
			*complete[p], err = q.take(p, reply, refused)
		}
		return err
	})
}
