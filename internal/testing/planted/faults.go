package main

// faults are what no real host lets a drill cause from outside. They are planted as bugs are, but
// lie dormant until the drill sets them off, so nothing is expected to catch them.
var faults = []bug{
	{name: "hang", edits: []edit{
		prepend("replica/partition/txn.go", "func (c *Copy) start(t *Txn, slot int, class admit.Class, r *Request) {", "c.plantedHang()"),
		{file: "replica/partition/plant.go", new: hangPlant},
	}},
	{name: "wrong-clock", edits: []edit{
		prepend("platform/system/system.go", "func (*Host) Wall() time.Time {", "if d := plantedSkew(); d != 0 { return time.Now().Round(0).Add(d) }"),
		{file: "platform/system/plant.go", new: clockPlant},
	}},
	{name: "slow-disk", edits: []edit{
		prepend("platform/system/disk.go", "func (f *file) Sync() error {", "plantedSlowness()\n"),
		{file: "platform/system/plant_disk.go", new: diskPlant},
	}},
	// These two are always at work. Small records take the paths of large ones, and refills come from memory. They
	// begin as late as if they had queued behind large ones.
	{name: "late-refills", edits: []edit{
		prepend("replica/replication/filler.go", "func (f *filler) bringLevel(j job) error {", "f.host.Sleep(time.Duration(f.host.Random()%600) * time.Millisecond)"),
	}},
	{name: "low-thresholds", edits: []edit{{"node/member.go", "LongBytes: cfg.LongBytes", "LongBytes: 512"}}},
}

// prepend starts a function with a statement.
func prepend(file, function, statement string) edit {
	return edit{file, function, function + "\n" + statement}
}

// hangPlant stops the next worker that starts a command after a signal: with SIGUSR2, under a partition's lock.
const hangPlant = `package partition

import (
	"os"
	"os/signal"
	"syscall"
)

var planted = make(chan os.Signal, 1)

func init() { signal.Notify(planted, syscall.SIGUSR1, syscall.SIGUSR2) }

func (c *Copy) plantedHang() {
	select {
	case s := <-planted:
		if s == syscall.SIGUSR2 {
			c.lock()
		}
		select {}
	default:
	}
}
`

// clockPlant shifts the time of day by what a link beside the node's folder says.
const clockPlant = `package system

import (
	"os"
	"slices"
	"time"
)

func plantedSkew() time.Duration {
	text, _ := os.Readlink(os.Args[slices.Index(os.Args, "--dir")+1] + ".skew")
	d, _ := time.ParseDuration(text)
	return d
}
`

// diskPlant makes each sync wait for as long as any link beside the node's folder says, or until that is removed.
const diskPlant = `package system

import (
	"os"
	"path/filepath"
	"slices"
	"time"
)

func plantedSlowness() {
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		links, _ := filepath.Glob(os.Args[slices.Index(os.Args, "--dir")+1] + ".slow-*")
		if !slices.ContainsFunc(links, func(link string) bool {
			text, _ := os.Readlink(link)
			d, _ := time.ParseDuration(text)
			return time.Since(began) < d
		}) {
			return
		}
	}
}
`
