package backup

import (
	"fmt"
	"strconv"

	"github.com/dustin/go-humanize"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/placement"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// inMemory returns about what a copy takes. A backup of format 2 or older does not say.
func (f *File) inMemory() int64 {
	const keyBytes = 24 // that each key takes in memory beyond its bytes in a file, at the least
	if f.Memory == 0 {
		return f.Bytes + f.Keys*keyBytes
	}
	return max(f.Bytes, f.Memory)
}

// measure wraps a file's keys, so that once they have been read, memory is about what a copy takes. A backup of format 2
// or older does not say.
func (f *File) measure(keys blocks, memory *int64) blocks {
	if f.Memory != 0 {
		*memory = f.inMemory()
		return keys
	}
	return func(add func([]byte) error) error {
		*memory = 0
		return keys(func(block []byte) error {
			if err := eachChange(block, func(c *record.Change, _ []byte) { *memory += int64(store.LoadedBytes(c)) }); err != nil {
				return err
			}
			return add(block)
		})
	}
}

// checkMemory refuses new nodes that have no room for the copies. Nothing would stop the load short of their being killed.
// Most gives what a node with some limit may hold.
func checkMemory(nodes []admin.Node, init admin.Init, most func(limit int64) int64) error {
	limits := make([]int64, len(nodes))
	for i, node := range nodes {
		if node.Cluster == "" { // else the restore has begun
			limits[i] = node.MemoryLimit
		}
	}
	held := layOut(limits, init)
	for i, limit := range limits {
		if limit > 0 && held[i] > most(limit) {
			return fmt.Errorf("%s would hold about %s, and its memory-limit is %s: raise that, or use more nodes",
				nodes[i].Addr, humanize.IBytes(uint64(held[i])), humanize.IBytes(uint64(limit)))
		}
	}
	return nil
}

// layOut returns about what the controller will give nodes with these limits. One that is unknown or not listed counts as the average.
func layOut(limits []int64, init admin.Init) []int64 {
	var sum, known int64
	for _, limit := range limits {
		sum, known = sum+limit, known+min(limit, 1)
	}
	nodes := make([]placement.Node, max(init.Nodes, len(limits)))
	if known == 0 {
		return make([]int64, len(nodes))
	}
	for i := range nodes {
		nodes[i] = placement.Node{ID: partmap.NodeID(i + 1), Machine: strconv.Itoa(i), Limit: sum / known}
		if i < len(limits) && limits[i] > 0 {
			nodes[i].Limit = limits[i]
		}
	}
	return heldBy(len(nodes), init.Bytes, placement.Pack(nodes, init.Bytes, placement.Plan(nodes, len(init.Bytes), init.Copies, nil)))
}

// heldBy returns what a plan gives each of some nodes, whose ids count from 1.
func heldBy(nodes int, bytes []int64, plan [][]partmap.NodeID) []int64 {
	held := make([]int64, nodes)
	for p, row := range plan {
		for _, id := range row {
			held[id-1] += bytes[p]
		}
	}
	return held
}
