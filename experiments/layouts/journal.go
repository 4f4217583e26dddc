package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

type journal interface {
	// commit makes blocks durable and returns their offset in their file.
	commit(blocks []byte, endsCheckpoint bool) int64
}

type ring struct {
	f        *os.File
	size, at int64
	dsync    bool
}

// warmRing returns a ring that is past its first lap.
func warmRing(dir string, lap []byte) *ring {
	r := &ring{f: create(dir+"/ring", unix.O_DIRECT, ringBytes), size: ringBytes}
	r.commit(lap, false)
	return r
}

func (r *ring) commit(blocks []byte, _ bool) int64 {
	if r.at+int64(len(blocks)) > r.size {
		r.at = 0
	}
	at := r.at
	r.at += int64(must(r.f.WriteAt(blocks, at)))
	if !r.dsync {
		datasync(r.f)
	}
	return at
}

// growing is a journal that is kept: one fallocated file per checkpoint.
type growing struct {
	dir   string
	files int
	open  *ring
}

func numbered(dir string, n int) string { return fmt.Sprintf("%s/%06d", dir, n) }

func (g *growing) commit(blocks []byte, endsCheckpoint bool) int64 {
	const size = 64 << 20
	if g.open == nil {
		g.open = &ring{f: create(numbered(g.dir, g.files), unix.O_DIRECT, size), size: size}
		g.files++
		syncDir(g.dir)
	}
	at := g.open.commit(blocks, false)
	if endsCheckpoint {
		check(g.open.f.Truncate(g.open.at))
		check(g.open.f.Close())
		g.open = nil
	}
	return at
}

// measureJournal commits 32 KiB (100 records) back to back, for three laps
// of a newly fallocated ring.
func measureJournal(dir, mode string) result {
	const commitBytes, commits = 32 << 10, 1500
	flags := 0
	if strings.HasPrefix(mode, "direct") {
		flags |= unix.O_DIRECT
	}
	j := &ring{size: commitBytes * commits, dsync: strings.HasSuffix(mode, "-dsync")}
	if j.dsync {
		flags |= unix.O_DSYNC
	}
	j.f = create(dir+"/ring", flags, j.size)
	check(j.f.Sync())
	blocks := aligned(commitBytes)
	must(rand.NewChaCha8([32]byte{}).Read(blocks))

	r := result{"case": mode}
	for lap, name := range slices.All([]string{"first", "later"}) {
		syncs := make([]time.Duration, commits*(lap+1))
		c := measure(func() {
			for i := range syncs {
				start := time.Now()
				j.commit(blocks, false)
				syncs[i] = time.Since(start)
			}
		})
		r.quantiles(name, syncs)
		r[name+"_cpu_us"] = c.cpuMicros / float64(len(syncs))
		r[name+"_written_kb"] = c.written / float64(len(syncs)) / 1024
	}
	return r
}
