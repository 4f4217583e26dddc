// Layouts measures four ways to keep partition history behind one journal,
// and the ways to write the journal itself. One call is one run, and prints
// one JSON object. See run.sh.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A layout keeps history. One goroutine calls add and checkpoint.
type layout interface {
	// add takes records that were synced at offset in the journal.
	add(records []byte, offset int64)
	// checkpoint cuts off what was added. The function that it returns runs
	// in the background and makes that durable, so the journal can be reused.
	checkpoint() func()
	// settle waits for background work that the layout still owes.
	settle()
	indexBytes() int
	// backfill yields the partition's records in order, in runs.
	backfill(partition int, yield func([]byte))
	// trim drops the first checkpoint: counts[p] records of partition p.
	trim(counts []uint64)
}

type result map[string]any

func main() {
	name := flag.String("layout", "", "none, files, index, pebble or segments")
	mode := flag.String("journal", "", "measure the journal alone: {direct,buffered}-{fdatasync,dsync}")
	parent := flag.String("dir", os.TempDir(), "where to write")
	partitions := flag.Int("partitions", 51, "partitions on the node")
	checkpoints := flag.Int("checkpoints", 31, "length of the run, in checkpoints of 48 MB")
	rate := flag.Int("rate", 0, "records a second; 0 is flat out")
	flag.Parse()

	dir := must(os.MkdirTemp(*parent, "layouts"))
	var r result
	if *mode != "" {
		r = measureJournal(dir, *mode)
	} else {
		r = measureLayout(dir, *name, *partitions, *checkpoints, *rate)
	}
	check(os.RemoveAll(dir))
	syncDir(*parent) // so that the next run does not pay for the removal
	check(json.NewEncoder(os.Stdout).Encode(r))
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// aligned returns resident memory fit for O_DIRECT.
func aligned(n int) []byte {
	return must(unix.Mmap(-1, 0, n, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_POPULATE))
}

func padded(n int) int { return (n + blockBytes - 1) &^ (blockBytes - 1) }

func create(path string, flags int, size int64) *os.File {
	f := must(os.OpenFile(path, os.O_CREATE|os.O_RDWR|flags, 0o600))
	if size > 0 {
		check(unix.Fallocate(int(f.Fd()), 0, 0, size))
	}
	return f
}

// openRandom opens a file for a reader that knows which bytes it wants.
func openRandom(path string) *os.File {
	f := must(os.Open(path))
	check(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM))
	return f
}

func datasync(f *os.File) { check(unix.Fdatasync(int(f.Fd()))) }

func syncDir(dir string) {
	f := must(os.Open(dir))
	check(f.Sync())
	check(f.Close())
}

// dropCache evicts dir's files from the page cache and returns the space they take.
func dropCache(dir string) (bytes int64) {
	for _, e := range must(os.ReadDir(dir)) {
		f, err := os.Open(dir + "/" + e.Name())
		if os.IsNotExist(err) {
			continue // Pebble deletes in the background
		}
		check(err)
		var st unix.Stat_t
		check(unix.Fstat(int(f.Fd()), &st))
		bytes += st.Blocks * 512
		check(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		check(f.Close())
	}
	return bytes
}

// A cost is what the kernel charged to this process. It leaves out kernel
// threads, and so part of the work of buffered writes.
type cost struct{ ms, cpuMicros, read, written float64 }

func measure(work func()) cost {
	runtime.GC()
	var a, b unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &a))
	start := time.Now()
	work()
	took := time.Since(start)
	check(unix.Getrusage(unix.RUSAGE_SELF, &b))
	return cost{
		ms:        took.Seconds() * 1e3,
		cpuMicros: float64(b.Utime.Nano()+b.Stime.Nano()-a.Utime.Nano()-a.Stime.Nano()) / 1e3,
		read:      float64(b.Inblock-a.Inblock) * 512,
		written:   float64(b.Oublock-a.Oublock) * 512,
	}
}

func (r result) quantiles(prefix string, d []time.Duration) {
	slices.Sort(d)
	for _, q := range []int{50, 99, 100} {
		r[fmt.Sprintf("%s_p%d_ms", prefix, q)] = d[(len(d)-1)*q/100].Seconds() * 1e3
	}
}
