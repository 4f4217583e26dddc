//go:build interop

package workload

import (
	"strconv"
	"testing"
	"time"

	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/valkey"
)

// TestModelAgreesWithValkey runs the clients on real sockets against a server
// that is known to be right, so that the model is not only checked against itself.
func TestModelAgreesWithValkey(t *testing.T) {
	config := Default([]string{valkey.New(t, "--requirepass", "sesame").Addr})
	config.Password, config.Groups, config.GroupLife, config.TTL = "sesame", 4, 300*time.Millisecond, 30*time.Millisecond
	h := &system.Host{}
	record := check.NewRecorder("test", 0, func() int64 { return int64(h.Now()) })
	w := &Workload{host: h, record: record, config: config, clients: newThreads(h), current: make([]*group, config.Groups)}
	w.layout = layout{partitions: 1, lanes: make([]int, config.Groups)}
	for i := range config.Clients {
		w.clients.start(w.newClient(strconv.Itoa(i), patience).run)
	}
	for start := time.Now(); len(record.Events()) < 5000 && time.Since(start) < time.Minute; {
		time.Sleep(100 * time.Millisecond)
	}
	w.stopping.Store(true)
	w.clients.wait(time.Minute)

	// Valkey has no streams.
	record.Add(check.Event{Kind: check.KindCall, Commands: [][]string{{"CHANGES.INFO"}}, Reply: []any{"history", "0000000000000001", "partitions", int64(1)}})
	record.Add(check.Event{Kind: check.KindFinished})
	if report := check.Check(record.Events(), check.Options{ExpirySlack: 5 * time.Millisecond}); !report.OK() || report.Answered < 4000 {
		t.Error(report)
	}
}
