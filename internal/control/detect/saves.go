package detect

import "time"

// syncsPerSave allows for the sync that is running when a write arrives, for its own, and for their spread.
const syncsPerSave = 3

// SaveTime is how long a write may take to be saved by its slowest copy, when it meets no queue.
func (d *Detector) SaveTime() time.Duration {
	slowest := syncsPerSave * d.own.vitals.Sync
	for _, p := range d.peers {
		if p.Shares && p.watched && !p.suspected {
			slowest = max(slowest, syncsPerSave*p.vitals.Sync+p.distance())
		}
	}
	return slowest
}
