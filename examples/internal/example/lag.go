package example

import (
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"example.com/baton/changes"
)

// longestLagMs bounds the table. Later changes are counted there.
const longestLagMs = 60_000

var (
	mu sync.Mutex
	// lags counts the owned partitions' changes by the milliseconds from when each was made until it had been applied.
	lags = map[int64]int64{}
)

// NoteLag is told of events once they have been applied. GET /lag reports on them.
func NoteLag(events []changes.Event) {
	mu.Lock()
	defer mu.Unlock()
	now := time.Now().UnixMilli()
	for i := range events {
		if e := &events[i]; e.Kind == changes.KindChanges && e.Token != 0 {
			for k := range e.Changes {
				lags[min(max(now-e.Changes[k].TimeMs, 0), longestLagMs)]++
			}
		}
	}
}

func serveLag(w http.ResponseWriter, owned []int) {
	mu.Lock()
	text, _ := json.Marshal(map[string]any{"changes": lags, "partitions": owned})
	mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(text)
}
