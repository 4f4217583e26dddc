package store

import (
	"fmt"
	"os"
	"runtime/debug"
	"testing"
)

func residentBytes(b *testing.B) int {
	debug.FreeOSMemory()
	statm, err := os.ReadFile("/proc/self/statm")
	must(b, err)
	var size, resident int
	_, err = fmt.Sscan(string(statm), &size, &resident)
	must(b, err)
	return resident * os.Getpagesize()
}

// BenchmarkResident measures the whole process, with 24-byte keys, 256-byte values and deadlines in 1,024 stores.
func BenchmarkResident(b *testing.B) {
	for _, keys := range []int{500_000, 1_000_000, 1_300_000, 1_800_000, 4_000_000} {
		b.Run(fmt.Sprint("keys=", keys), func(b *testing.B) {
			for b.Loop() {
				before, a := residentBytes(b), newTestArena(b)
				d := newDriver(b, a, 1024).fill(keys).fill(keys)
				b.ReportMetric(float64(residentBytes(b)-before)/float64(keys), "resident-B/key")
				b.ReportMetric(float64(a.Used())/float64(keys), "used-B/key")
				for _, s := range d.stores {
					s.Close()
				}
				for more := true; more; {
					more = a.Reclaim()
				}
				b.ReportMetric(float64(residentBytes(b)-before)/(1<<20), "MiB-left")
			}
		})
	}
}
