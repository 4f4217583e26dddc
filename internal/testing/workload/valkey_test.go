//go:build interop

package workload

import (
	"net"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/testing/check"
)

// TestModelAgreesWithValkey runs the clients on real sockets against a server
// that is known to be right, so that the model is not only checked against itself.
func TestModelAgreesWithValkey(t *testing.T) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	free.Close()
	server := exec.Command("valkey-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(free.Addr().(*net.TCPAddr).Port),
		"--save", "", "--dir", t.TempDir(), "--requirepass", "sesame")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()

	config := Default([]string{free.Addr().String()})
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
