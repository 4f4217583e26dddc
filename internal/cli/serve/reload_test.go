package serve

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/spf13/pflag"

	"example.com/baton/internal/cli/settings"
)

func TestAReloadRefusesSettingsThatTheNodeCouldNotStartWith(t *testing.T) {
	for wrong, why := range map[string]string{
		"zone: eu west":               "--zone",
		"nodes-per-machine: 0":        "--nodes-per-machine",
		"advertise: 0.0.0.0:7000":     "set --advertise",
		"name: other":                 "cannot become other",
		"http-listen: 192.0.2.1:9000": "needs a client password",
		"http-listen: 127.0.0.1:7000": "two ports",
	} {
		file, log := filepath.Join(t.TempDir(), "baton.yaml"), new(lockedLog)
		writeConfig(t, file, strings.NewReplacer(" --", "\n", " ", ": ").Replace(freePorts(t)))
		n, end := serving(t, t.TempDir(), "--config "+file, log)
		writeConfig(t, file, wrong)
		n.reload()
		if err := end(nil); err != nil || !strings.Contains(log.String(), "cannot reload") || !strings.Contains(log.String(), why) {
			t.Errorf("with %q the node ended with %v, and logged:\n%s", wrong, err, log)
		}
	}
}

func TestAGatewaysReloadRefusesSettingsThatItCouldNotStartWith(t *testing.T) {
	for text, why := range map[string]string{
		"timeout: 3s":            "<nil>",
		"listen: 192.0.2.1:6999": "needs a client password",
		"listen: 127.0.0.1:1\nhttp-listen: 127.0.0.1:1": "two ports",
		"tls-cert: none.pem\ntls-key: none.pem":         "none.pem",
	} {
		file, s, flags := filepath.Join(t.TempDir(), "baton.yaml"), new(GatewaySettings), pflag.NewFlagSet("", pflag.ContinueOnError)
		s.Declare(flags)
		writeConfig(t, file, "")
		if err := flags.Parse([]string{"--addr", "127.0.0.1:7000", "--config", file}); err != nil {
			t.Fatal(err)
		}
		memory, err := settings.Load(flags)
		if err != nil {
			t.Fatal(err)
		}
		p := &gatewayProcess{GatewaySettings: s, memory: memory, log: slog.New(slog.DiscardHandler)}
		writeConfig(t, file, text)
		if err := p.reload(); !strings.Contains(fmt.Sprint(err), why) {
			t.Errorf("with %q: got %v", text, err)
		}
	}
}

func writeConfig(t *testing.T, file, text string) {
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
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
