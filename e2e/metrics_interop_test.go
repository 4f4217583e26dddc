//go:build interop

package e2e_test

import (
	"os/exec"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
)

func TestPromtoolAcceptsTheMetricsAndAlerts(t *testing.T) {
	metrics := scrape(t, testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1}).Node(0))
	for _, args := range []string{"check metrics", "check rules ../packaging/alerts.yaml", "test rules testdata/alerts_test.yaml"} {
		cmd := exec.CommandContext(t.Context(), "promtool", strings.Fields(args)...)
		cmd.Stdin = strings.NewReader(metrics)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, out)
		}
	}
}
