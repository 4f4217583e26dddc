//go:build interop

package e2e_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
)

// startPrometheus has it scrape a cluster and a gateway, and returns its address.
func startPrometheus(t *testing.T, c *testcluster.Cluster, g *testcluster.Gateway) string {
	var nodes []string
	for _, n := range c.Nodes() {
		nodes = append(nodes, n.HTTPAddr)
	}
	dir, addr := t.TempDir(), fmt.Sprint("127.0.0.1:", testcluster.FreePort(t, 1))
	config := filepath.Join(dir, "prometheus.yaml")
	noError(t, os.WriteFile(config, fmt.Appendf(nil, `global: {scrape_interval: 1s}
scrape_configs:
  - {job_name: baton, static_configs: [{targets: [%s]}]}
  - {job_name: baton-gateway, static_configs: [{targets: [%q]}]}
`, `"`+strings.Join(nodes, `", "`)+`"`, g.HTTPAddr), 0o600))
	cmd := exec.CommandContext(t.Context(), "prometheus", "--config.file", config, "--storage.tsdb.path", dir, "--web.listen-address", addr)
	noError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	return addr
}

// findsData reports whether a query gives a number.
func findsData(t *testing.T, prometheus, query string) bool {
	response, err := http.Get("http://" + prometheus + "/api/v1/query?query=" + url.QueryEscape(query))
	if err != nil { // it is starting
		return false
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	if json.NewDecoder(response.Body).Decode(&answer) == nil && answer.Error != "" {
		t.Fatalf("%s: %s", query, answer.Error)
	}
	return len(answer.Data.Result) > 0 && answer.Data.Result[0].Value[1] != "NaN"
}

func TestEachQueryOfTheDashboardFindsData(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	noError(t, json.Unmarshal([]byte(textOf(t, "../packaging/dashboard.json")), &dashboard))
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 8})
	op, g := operate(t, c), succeeds(c.StartGateway(t.Context()))(t)
	prometheus := startPrometheus(t, c, g)
	op.cli("limit", "3", "64MiB")
	op.cli("follow", "--name", "search", "--from", "now", "--until", "now")
	soon(t, "the first scrapes", func() bool { return findsData(t, prometheus, "count(up == 1) == 4") })
	op.cli("bench", "onsale", "--gateway", g.Addr, "--keys", "1000", "--rate", "500", "--connections", "8", "--duration", "2s")

	variables, queries := strings.NewReplacer("$nodes", "baton", "$gateways", "baton-gateway", "$__rate_interval", "5m"), 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			soon(t, target.Expr, func() bool { return findsData(t, prometheus, variables.Replace(target.Expr)) })
			queries++
		}
	}
	if queries < 12 {
		t.Errorf("it has only %d queries", queries)
	}
}
