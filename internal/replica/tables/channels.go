package tables

import (
	"hash/crc32"

	"example.com/baton/internal/storage/record"
)

// channels knows where the log's last message on each channel is, at the latest. So a subscriber whose place has been
// trimmed can go on, if it has missed nothing. Channels share buckets, which bounds the memory.
type channels struct {
	since record.Index                  // it knows nothing of the records up to this
	last  *[channelBuckets]record.Index // nil until there is a message
}

const channelBuckets = 512

func bucketOf(channel []byte) uint32 { return crc32.ChecksumIEEE(channel) % channelBuckets }

func (ch *channels) note(i record.Index, channel []byte) {
	if ch.last == nil {
		ch.last = new([channelBuckets]record.Index)
	}
	ch.last[bucketOf(channel)] = max(i, ch.last[bucketOf(channel)])
}

// Buckets is a set of channels, and of the others that share their buckets.
type Buckets [channelBuckets]bool

// BucketsOf returns the set for some channels.
func BucketsOf(channels []string) *Buckets {
	wanted := new(Buckets)
	for _, name := range channels {
		wanted[bucketOf([]byte(name))] = true
	}
	return wanted
}

// SilentFrom reports whether the log certainly has no message on any of the wanted channels, from a record on.
func (t *Tables) SilentFrom(i record.Index, wanted *Buckets) bool {
	if t.channels.last != nil {
		for bucket, last := range t.channels.last {
			if wanted[bucket] && last >= i {
				return false
			}
		}
	}
	return i > t.channels.since
}
