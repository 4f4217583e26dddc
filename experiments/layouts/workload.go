package main

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
)

// A record is | crc 4 | partition 4 | index 8 | incompressible payload 304 |.
const (
	recordBytes = 320
	keys        = 1_000_000
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	be         = binary.BigEndian
)

func partitionOf(record []byte) int { return int(be.Uint32(record[4:])) }

type workload struct {
	draws []uint16 // each record's partition, drawn before the clock starts
	noise []byte
	next  []uint64 // each partition's next index
	made  int
}

// newWorkload draws keys from Zipf 0.99 and scatters them over the partitions.
func newWorkload(partitions, records int) *workload {
	rng := rand.New(rand.NewPCG(1, 2))
	cumulative := make([]float64, partitions)
	for k := 1; k <= keys; k++ {
		cumulative[rng.IntN(partitions)] += math.Pow(float64(k), -0.99)
	}
	for p := 1; p < partitions; p++ {
		cumulative[p] += cumulative[p-1]
	}
	w := &workload{draws: make([]uint16, records), noise: make([]byte, 4096*recordBytes), next: make([]uint64, partitions)}
	for i := range w.draws {
		p, _ := slices.BinarySearch(cumulative, rng.Float64()*cumulative[partitions-1])
		w.draws[i] = uint16(p)
	}
	must(rand.NewChaCha8([32]byte{}).Read(w.noise))
	return w
}

func (w *workload) fill(batch []byte) {
	for r := range slices.Chunk(batch, recordBytes) {
		p := w.draws[w.made]
		copy(r, w.noise[w.made%4096*recordBytes:])
		be.PutUint32(r[4:], uint32(p))
		be.PutUint64(r[8:], w.next[p])
		be.PutUint32(r, crc32.Checksum(r[4:], castagnoli))
		w.next[p]++
		w.made++
	}
}

// A verifier holds the index that each partition must yield next.
type verifier []uint64

func (v verifier) take(records []byte) {
	for r := range slices.Chunk(records, recordBytes) {
		p := partitionOf(r)
		if be.Uint32(r) != crc32.Checksum(r[4:], castagnoli) || be.Uint64(r[8:]) != v[p] {
			panic(fmt.Sprintf("partition %d: record %d is damaged or missing", p, v[p]))
		}
		v[p]++
	}
}
