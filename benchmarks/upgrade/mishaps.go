package upgrade

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/local"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/upgrade"
)

func (t *trial) writeSmall(ctx context.Context) error {
	return upgrade.Write(ctx, t.Cluster, t.notes, func() error { return upgrade.Pad(ctx, t.Cluster, 40<<20) })
}

// kills upgrades a cluster that has crashed, and kills its nodes all through that.
func (t *trial) kills(ctx context.Context) error {
	if err := t.writeSmall(ctx); err != nil {
		return err
	}
	if _, err := t.RunCLI(ctx, "backup", filepath.Join(t.dir, "last")); err != nil { // as the changelog says; it leaves snapshots on the nodes
		return err
	}
	return t.whileFollowed(ctx, func() error {
		if err := upgrade.Crash(ctx, t.Cluster); err != nil {
			return err
		}
		t.UseBinary(t.to)
		kills, resumed, err := upgrade.StartWithKills(ctx, t.Cluster)
		fmt.Printf("  %d kills, of which %d came while a node copied its block files\n", kills, resumed)
		return err
	})
}

// mixed makes an operator's mistakes: it upgrades one node while the others run, and tries to take that back.
func (t *trial) mixed(ctx context.Context) error {
	first := t.Node(0)
	if err := errors.Join(t.writeSmall(ctx), first.Terminate()); err != nil {
		return err
	}
	t.UseBinary(t.to)
	if err := first.Restart(ctx); err != nil {
		return err
	}
	if err := upgrade.Pad(ctx, t.Cluster, 1<<20); err != nil {
		return fmt.Errorf("the nodes of the earlier release stopped serving: %w", err)
	}
	refusal, err := awaitLine(ctx, first, "of the peer protocol")
	if err != nil {
		return err
	}
	fmt.Println("  the one upgraded node logs:", refusal)

	first.Kill()
	before := checksums(first.Dir)
	t.UseBinary(t.from)
	if first.Restart(ctx) == nil {
		return errors.New("the earlier release started on an upgraded folder")
	}
	fmt.Println("  the earlier release says of its folder:", strings.TrimSpace(string(local.LogTail(first.Dir, 1))))
	if !maps.Equal(before, checksums(first.Dir)) {
		return errors.New("the earlier release changed an upgraded folder")
	}
	t.UseBinary(t.to)
	return upgrade.Start(ctx, t.Cluster)
}

func awaitLine(ctx context.Context, n *testcluster.Node, text string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for client.Pause(ctx, 100*time.Millisecond) == nil {
		log, _ := n.Log()
		for line := range strings.Lines(log) {
			if strings.Contains(line, text) {
				return strings.TrimSpace(line), nil
			}
		}
	}
	return "", fmt.Errorf("%s has not logged %q", n.Name, text)
}

func checksums(dir string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if name := entry.Name(); name != "log" && name != "pid" {
			content, _ := os.ReadFile(filepath.Join(dir, name))
			sums[name] = sha256.Sum256(content)
		}
	}
	return sums
}
