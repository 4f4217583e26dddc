package keeper

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

func TestASlowCommandIsPutDownToWhatWasLateMeanwhile(t *testing.T) {
	at := func(ms int) host.Instant { return host.Instant(time.Duration(ms) * time.Millisecond) }
	late := func(by Delayer, from, to int) delay { return delay{by, at(from), at(to)} }
	for name, c := range map[string]struct {
		delays []delay
		want   Delayer
	}{
		"before it began":          {[]delay{late(Replica(2), 1, 120)}, Delayer{}},
		"another partition's":      {[]delay{late(Replica(4), 100, 200)}, Delayer{}},
		"one wait, seen again":     {[]delay{late(Replica(2), 100, 130), late(OwnDisk, 110, 135), late(Replica(2), 100, 140)}, Delayer{}},
		"two waits":                {[]delay{late(Replica(2), 100, 130), late(Replica(2), 160, 190)}, Replica(2)},
		"the later of two":         {[]delay{late(Replica(2), 100, 160), late(Replica(3), 100, 200)}, Replica(3)},
		"a replica after the disk": {[]delay{late(OwnDisk, 100, 160), late(Replica(2), 100, 200)}, Replica(2)},
		"a pause":                  {[]delay{late(OwnDisk, 100, 200), late(Replica(2), 100, 200), late(OwnPause, 110, 200)}, OwnPause},
		"partly a pause":           {[]delay{late(OwnPause, 100, 140), late(Replica(2), 100, 160)}, Delayer{}},
	} {
		var d Delays
		for _, delay := range c.delays {
			d.Note(delay.by, delay.from, delay.to)
		}
		if got := d.Blame(at(100), at(200), []partmap.NodeID{2, 3}); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
