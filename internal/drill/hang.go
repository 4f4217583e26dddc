package drill

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/baton/internal/admin"
)

// The hangs that a planted program has. Each stops the next worker that starts a command.
const (
	HangFree    = syscall.SIGUSR1 // it holds no lock, so only the watchdog can tell
	HangLocking = syscall.SIGUSR2 // it holds a partition's lock
)

const plant = `package partition

import (
	"os"
	"os/signal"
	"syscall"
)

var planted = make(chan os.Signal, 1)

func init() { signal.Notify(planted, syscall.SIGUSR1, syscall.SIGUSR2) }

func (c *Copy) plantedHang() {
	select {
	case s := <-planted:
		if s == syscall.SIGUSR2 {
			c.lock()
		}
		select {}
	default:
	}
}
`

// BuildPlanted builds a program that hangs on a signal, in dir. The source tree is not touched.
func BuildPlanted(dir string) (string, error) {
	out, err := exec.Command("go", "list", "-f", "{{.Dir}}", "example.com/baton/internal/partition").Output()
	if err != nil {
		return "", fmt.Errorf("find the source: %w", err)
	}
	source := strings.TrimSpace(string(out))
	txn, err := os.ReadFile(filepath.Join(source, "txn.go"))
	if err != nil {
		return "", err
	}
	at := bytes.Index(txn, []byte("func (c *Copy) Begin("))
	if at < 0 {
		return "", errors.New("Copy.Begin, where the hang is planted, has moved")
	}
	at += bytes.IndexByte(txn[at:], '\n') + 1
	program, overlay, replace := filepath.Join(dir, "baton-planted"), filepath.Join(dir, "overlay.json"), map[string]string{}
	for name, text := range map[string][]byte{"txn.go": slices.Insert(txn, at, []byte("c.plantedHang()\n")...), "plant.go": []byte(plant)} {
		replace[filepath.Join(source, name)] = filepath.Join(dir, name)
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // strings cannot fail
	if err = errors.Join(err, os.WriteFile(overlay, text, 0o600)); err != nil {
		return "", err
	}
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", program, "example.com/baton/cmd/baton").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build with a planted hang: %w\n%s", err, out)
	}
	return program, nil
}

// Hang hangs a worker of the controller, which must be a planted program. The watchdog must
// show where, and the node be failed over, within the Limit.
func Hang(kind syscall.Signal) Script {
	return func(ctx context.Context, d *Drill) error {
		return d.Timely(ctx, func() error {
			victim, others, err := d.Controller(ctx)
			if err != nil {
				return err
			}
			d.Fault("hang", victim)
			began := time.Now()
			if err := syscall.Kill(victim.Pid(), kind); err != nil {
				return err
			}
			defer victim.Kill() // as its supervisor would, on a failed health check
			took, err := await(ctx, began, others, func(s *admin.Status) bool { return servingWithout(s, victim) })
			if err := d.timely("every partition serves without the hung node", took, err); err != nil {
				return err
			}
			sleep(ctx, Limit-time.Since(began))
			for _, e := range d.entries(began) {
				if e.node == victim.Name && e.Level == "ERROR" && strings.Contains(e.text, "plantedHang") {
					return d.timely("the watchdog logged the hung stack", e.Time.Sub(began), nil)
				}
			}
			return errors.New("the watchdog did not log the hung stack")
		})
	}
}
