package serve

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

func TestAReloadRefusesSettingsThatTheNodeCouldNotStartWith(t *testing.T) {
	for _, wrong := range []string{"zone: eu west", "nodes-per-machine: 0", "advertise: 0.0.0.0:7000"} {
		file, log := filepath.Join(t.TempDir(), "baton.yaml"), new(lockedLog)
		write := func(text string) {
			if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		write("memory-limit: 100MiB")
		n, end := serving(t, t.TempDir(), freePorts(t)+" --config "+file, log)
		write(wrong)
		n.reload()
		if err := end(nil); err != nil || !strings.Contains(log.String(), "cannot reload") {
			t.Errorf("with %q the node ended with %v, and logged:\n%s", wrong, err, log)
		}
	}
}

// reload returns once the reload is over, since only then is another signal taken.
func (n *scriptedNode) reload() {
	n.hangups <- syscall.SIGHUP
	n.hangups <- syscall.SIGHUP
}

type lockedLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *lockedLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *lockedLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}
