package importer

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
)

func TestKeysExpireByTheClustersClock(t *testing.T) {
	deadline := time.Now().Add(-time.Minute).UnixMilli()
	file := append(binary.LittleEndian.AppendUint64([]byte("REDIS0009\xfc"), uint64(deadline)), "\x00\x01k\x01v\xff\x00\x00\x00\x00\x00\x00\x00\x00"...)
	for lead, want := range map[time.Duration]int{0: 0, -time.Hour: 1} {
		j, b := &job{target: new(target)}, &bundler{ctx: t.Context(), open: map[place]*bundle{}}
		j.target.clock.Store(&redisio.Clock{Read: time.Now().Add(lead), Answered: time.Now()})
		err := j.bundleKeys(b, rdb.NewFile(bytes.NewReader(file)), false, func(k *rdb.Key) (redisio.Value, error) { return k.Value, nil }, nil)
		if err != nil || len(b.open) != want {
			t.Errorf("with the cluster's clock %s ahead, %d keys were sent: %v", lead, len(b.open), err)
		}
	}
}
