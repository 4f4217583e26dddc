package diskguard

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// DescriptorDelay is how long the node's own files have been waiting for descriptors. To its peers that is a slow disk.
func (g *Guard) DescriptorDelay(now host.Instant) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.wanting == 0 {
		return 0
	}
	return now.Sub(g.wantingSince)
}

// awaitDescriptor repeats a call for as long as too many files are open.
func (g *Guard) awaitDescriptor(call func() error) error {
	err := call()
	if !host.OutOfDescriptors(err) {
		return err
	}
	g.log.Error("too many files are open, so waiting for a descriptor", "error", err)
	g.countWanting(1)
	defer g.countWanting(-1)
	for ; host.OutOfDescriptors(err) && !g.stopped(); err = call() {
		g.Sleep(fullPause)
	}
	return err
}

func (g *Guard) countWanting(more int) {
	now := g.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.wanting == 0 {
		g.wantingSince = now
	}
	g.wanting += more
}

func (d disk) openPatiently(name string, mode host.Mode) (f host.File, err error) {
	err = d.guard.awaitDescriptor(func() (err error) { f, err = d.Disk.Open(name, mode); return err })
	return f, err
}

func (d disk) List() (names []string, err error) {
	if d.guard.armed.Load() {
		return d.Disk.List()
	}
	err = d.guard.awaitDescriptor(func() (err error) { names, err = d.Disk.List(); return err })
	return names, err
}
