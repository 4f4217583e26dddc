package agent

import (
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/platform/host"
)

// sizeReports is for how many periods between reports a cache's size holds. It so outlasts a change of controller.
const sizeReports = 5

// sizeCaches tells their actives, now and again, how large the caches that lack a copy may be.
func (d *driver) sizeCaches(now host.Instant) {
	if now.Sub(d.sizedAt) < d.timing.Report {
		return
	}
	d.sizedAt = now
	m := d.view()
	for _, size := range d.controller.CacheSizes(m) {
		d.send(m.Entries[size.Partition].Active.Node, &message{CacheSize: &size})
	}
}

func (a *Agent) heardCacheSize(size *controller.CacheSize, now host.Instant) {
	if int(size.Partition) < a.Copies.Partitions() {
		a.Copies.Get(size.Partition).KeepCacheTo(size.Bytes, now.Add(sizeReports*a.Timing.Report))
	}
}
