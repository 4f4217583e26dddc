package pubsub

import (
	"runtime"
	"strconv"
	"strings"
	"testing"
)

func TestTheQuotaBoundsWhatLongPatternsTake(t *testing.T) {
	var before, after runtime.MemStats
	var quota Quota
	var index Index[int]
	runtime.ReadMemStats(&before)
	for n := 0; ; n++ {
		topic := Topic{Kind: Pattern, Name: strings.Repeat("a", 1000) + strconv.Itoa(n)}
		if !quota.Charge(topic, 1) {
			break
		}
		index.Add(topic, n)
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 16<<20 {
		t.Errorf("%d patterns fit, and take %d MiB", index.Len(Pattern), (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}
