package main

import (
	"os"
	"slices"
	"time"
)

const (
	blockBytes        = 4096
	pieceBytes        = 256 << 10 / recordBytes * recordBytes
	checkpointRecords = 150_000 // 48 MB
	maxBatchRecords   = 2048    // flat out, about 1 ms of writing
	ringBytes         = 256 << 20
	maxUnsaved        = 3 // checkpoints that fit the ring, with padding and to spare
)

type batch struct {
	records []byte
	offset  int64
	last    bool // of its checkpoint
}

// ingest journals the whole workload and returns each commit's latency. The
// journal, the layout and its checkpoints each have a goroutine, and the
// journal waits when it would overwrite what no checkpoint has saved.
func ingest(w *workload, j journal, l layout, tail []byte, rate int) (syncs []time.Duration, first []uint64) {
	batches := make(chan batch, 1<<16)
	saves := make(chan func(), maxUnsaved)
	unsaved := make(chan struct{}, maxUnsaved)
	done := make(chan struct{})
	go func() {
		for b := range batches {
			l.add(b.records, b.offset)
			if b.last {
				saves <- l.checkpoint()
			}
		}
		close(saves)
	}()
	go func() {
		for save := range saves {
			save()
			<-unsaved
		}
		close(done)
	}()

	start, at := time.Now(), 0
	for w.made < len(w.draws) {
		if w.made%checkpointRecords == 0 {
			unsaved <- struct{}{}
		}
		n := min(maxBatchRecords, checkpointRecords-w.made%checkpointRecords)
		if rate > 0 {
			time.Sleep(time.Until(start.Add(time.Duration(w.made+rate/1000) * time.Second / time.Duration(rate))))
			n = min(n, max(1, int(time.Since(start).Seconds()*float64(rate))-w.made))
		}
		size := padded(n * recordBytes)
		if at+size > len(tail) {
			at = 0
		}
		b := batch{records: tail[at : at+n*recordBytes]}
		w.fill(b.records)
		b.last = w.made%checkpointRecords == 0
		began := time.Now()
		b.offset = j.commit(tail[at:at+size], b.last)
		syncs = append(syncs, time.Since(began))
		batches <- b
		at += size
		if w.made == checkpointRecords {
			first = slices.Clone(w.next)
		}
	}
	close(batches)
	<-done
	return syncs, first
}

func measureLayout(root, name string, partitions, checkpoints, rate int) result {
	dir := root + "/history"
	check(os.Mkdir(dir, 0o700))
	records := checkpoints * checkpointRecords
	w, tail := newWorkload(partitions, records), aligned(ringBytes)
	var l layout
	switch name {
	case "none":
		l = none{}
	case "files":
		l = newFiles(dir, partitions)
	case "index":
		l = newIndex(dir, partitions)
	case "pebble":
		l = newPebble(dir)
	case "segments":
		l = newSegments(dir, partitions)
	default:
		panic("unknown layout " + name)
	}
	var j journal = &growing{dir: dir}
	if name != "index" {
		j = warmRing(root, tail)
	}

	r := result{"case": name, "partitions": partitions, "rate": rate}
	var syncs []time.Duration
	var first []uint64
	var took time.Duration
	c := measure(func() {
		start := time.Now()
		syncs, first = ingest(w, j, l, tail, rate)
		took = time.Since(start)
		l.settle()
	})
	r["krecords_per_s"] = float64(records) / took.Seconds() / 1e3
	r["settle_ms"] = c.ms - took.Seconds()*1e3
	r["cpu_us_per_record"] = c.cpuMicros / float64(records)
	r["written_per_record"] = c.written / float64(records)
	r["commits"] = len(syncs)
	r.quantiles("sync", syncs)
	if name == "none" || rate > 0 {
		return r
	}
	measureBackfill(r, dir, l, w.next)
	r["index_kb"] = float64(l.indexBytes()) / 1e3

	before := dropCache(dir)
	c = measure(func() { l.trim(first) })
	r["trim_ms"], r["trim_written_mb"] = c.ms, c.written/1e6
	r["trim_freed_mb"] = float64(before-dropCache(dir)) / 1e6
	return r
}

// measureBackfill reads the partition of median size, then all of them.
func measureBackfill(r result, dir string, l layout, counts []uint64) {
	median := slices.Index(counts, slices.Sorted(slices.Values(counts))[len(counts)/2])
	v := make(verifier, len(counts))
	dropCache(dir)
	c := measure(func() { l.backfill(median, v.take) })
	if v[median] != counts[median] {
		panic("backfill of one partition ended early")
	}
	r["one_ms"], r["one_read_mb"], r["one_size_mb"] = c.ms, c.read/1e6, float64(counts[median])*recordBytes/1e6

	clear(v)
	dropCache(dir)
	c = measure(func() {
		if x, ok := l.(*index); ok {
			x.scan(v.take)
			return
		}
		for p := range counts {
			l.backfill(p, v.take)
		}
	})
	if !slices.Equal(v, counts) {
		panic("backfill of all partitions ended early")
	}
	r["all_ms"], r["all_read_mb"] = c.ms, c.read/1e6
}

// none keeps no history. It shows what the journal and the driver cost.
type none struct{}

func (none) add([]byte, int64)          {}
func (none) checkpoint() func()         { return func() {} }
func (none) settle()                    {}
func (none) indexBytes() int            { return 0 }
func (none) backfill(int, func([]byte)) {}
func (none) trim([]uint64)              {}
