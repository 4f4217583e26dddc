package e2e_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

func scrape(t *testing.T, n *testcluster.Node) string {
	response := succeeds(http.Get("http://" + n.HTTPAddr + "/metrics"))(t)
	defer response.Body.Close()
	return string(succeeds(io.ReadAll(response.Body))(t))
}

// metricSum adds up a series over the nodes that are running.
func metricSum(t *testing.T, c *testcluster.Cluster, series string) (sum float64) {
	for _, n := range slices.DeleteFunc(c.Nodes(), func(n *testcluster.Node) bool { return !n.Up() }) {
		for line := range strings.Lines(scrape(t, n)) {
			if value, ok := strings.CutPrefix(line, series+" "); ok {
				sum += succeeds(strconv.ParseFloat(strings.TrimSpace(value), 64))(t)
			}
		}
	}
	return sum
}

func TestAlertsAndDocsNameTheMetricsThatExist(t *testing.T) {
	c := newSecuredCluster(t)
	app := c.as(t, "streams", "hush-streams")
	for p := range 4 {
		for i := range 100 {
			noError(t, app.Do(t.Context(), "CHANGES.CLAIM", p, fmt.Sprint("consumer", i)).Err())
		}
	}
	_, metrics := c.get(t, "/metrics", "data", "hush-data")
	if n := strings.Count(metrics, "\nbaton_consumer_lag_seconds{"); n != 65 {
		t.Errorf("100 consumers have %d labels, want 64 and one for the rest", n)
	}
	archived := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	archived.archive(t.TempDir())
	archived.awaitMark()
	archived.cli("limit", "3", "64MiB")
	soon(t, "the database's limit", func() bool {
		return metricSum(t, archived.Cluster, `baton_database_memory_limit_bytes{database="3"}`) == 64<<20
	})
	metrics += scrape(t, archived.Node(0))
	pair := newRegions(t, testcluster.Options{Nodes: 1, Partitions: 1})
	pair.ship(pair.east, pair.west)
	awaitMark(pair.west)
	metrics += scrape(t, pair.west.cluster.Node(0))
	ofGateways := scrape(t, succeeds(archived.StartGateway(t.Context()))(t).Node)
	rules, docs := string(succeeds(os.ReadFile("../packaging/alerts.yaml"))(t)), string(succeeds(os.ReadFile("../docs/monitoring.md"))(t))
	for _, used := range regexp.MustCompile(`(baton_\w+)(?:\{(\w+="\w+")\})?`).FindAllStringSubmatch(rules+docs, -1) {
		if !regexp.MustCompile(`(?m)^(# TYPE )?` + used[1] + `[ {].*` + used[2]).MatchString(metrics + ofGateways) {
			t.Errorf("there is no metric %s", used[0])
		}
	}
	for _, name := range regexp.MustCompile(`(?:# TYPE|alert:) ([Bb]aton\w+)`).FindAllStringSubmatch(metrics+rules, -1) {
		if !strings.Contains(docs, "`"+name[1]+"`") {
			t.Errorf("docs/monitoring.md lacks %s", name[1])
		}
	}
}

func TestAFailoverCanBeFollowedInLogsAndMetrics(t *testing.T) {
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{Flags: []string{"--log-format", "json"}})
	noError(t, appOf(t, c).Set(ctx, "k", "v", 0).Err())
	if writes, keys := metricSum(t, c, `baton_command_seconds_count{kind="write"}`), metricSum(t, c, "baton_keys"); writes != 1 || keys != 1 {
		t.Errorf("one SET counts as %v writes and %v keys", writes, keys)
	}
	before, began := succeeds(c.Status(ctx))(t), time.Now()
	victim := c.Named(before.Controller)
	victim.Kill()
	var after *admin.Status
	noError(t, c.Wait(ctx, func(s *admin.Status) bool {
		after = s
		return client.Count(s).Serving == 1024 && client.Count(s).Up == 3
	}))

	type line struct {
		Time                                 time.Time
		Node, Msg, Peer, Cause, Down, Epochs string
		Map, Failover                        int
	}
	var lines []line
	var moved int
	find := func(match func(line) bool) (line, bool) {
		i := slices.IndexFunc(lines, match)
		return lines[max(i, 0)], i >= 0
	}
	for p, was := range before.Partitions {
		if was.Active != victim.Name {
			continue
		}
		moved++
		var end line
		soon(t, fmt.Sprint("partition ", p, " in the logs"), func() (found bool) {
			if len(lines) > 0 {
				if end, found = find(func(l line) bool {
					return l.Node == after.Partitions[p].Active && slices.Contains(strings.Split(l.Epochs, ","), fmt.Sprintf("%d:%d", p, was.Epoch+1))
				}); found {
					return true
				}
			}
			lines = nil
			for text := range strings.Lines(c.Logs(1000)) {
				if l := (line{}); json.Unmarshal([]byte(text), &l) == nil && l.Time.After(began) {
					lines = append(lines, l)
				}
			}
			return false
		})
		decision, decided := find(func(l line) bool {
			return l.Msg == "changing roles" && l.Map == end.Map && l.Failover > 0 && l.Down == victim.Name
		})
		_, explained := find(func(l line) bool {
			return l.Msg == "node is down" && l.Node == decision.Node && l.Peer == victim.Name && l.Cause != ""
		})
		if end.Cause != "failover" || !decided || !explained {
			t.Fatalf("%+v does not lead back to a decision (%t) and its cause (%t)", end, decided, explained)
		}
	}
	if t.Logf("%d failovers in %d lines", moved, len(lines)); moved == 0 || len(lines) > 50 {
		t.Error("want some failovers, in at most 50 lines")
	}
	for series, want := range map[string]int{
		`baton_role_change_seconds_count{cause="failover"}`: moved, `baton_copies{role="active"}`: 1024,
		"baton_cluster_nodes_down": 3, "baton_cluster_partitions_short": 3 * 768, "baton_cluster_partitions_down": 0, "baton_is_controller": 1,
	} {
		if got := metricSum(t, c, series); got != float64(want) {
			t.Errorf("%s adds up to %v, want %d", series, got, want)
		}
	}
}

func TestMetricsShowALoanWhoseHomeCannotSave(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 5, Copies: 2, MinCopies: 2, Partitions: 8, Flags: []string{"--failure-timeout", "10s"}})
	d.must(d.WaitSettled(d.ctx))
	x := newTransfer(d)
	home, lender, replica := d.Named(x.home.Active), d.Named(x.lender.Active), d.Named(x.home.Replicas[0])
	shows := func(n *testcluster.Node, line string) {
		soon(t, line, func() bool { return regexp.MustCompile("(?m)^" + line + "$").MatchString(scrape(t, n)) })
	}
	_, run := x.through()
	d.must(run())
	shows(home, `baton_transaction_attempts_total\{result="committed"\} 1`)
	replica.Freeze()
	go run() //nolint:errcheck // it may time out
	shows(lender, "baton_loans 1")
	shows(lender, "baton_loan_age_seconds [0.]*[1-9].*")
	shows(home, "baton_debts 1")
	replica.Thaw()
	shows(lender, "baton_loans 0")
	shows(home, "baton_debts 0")
}

func TestANodeWithNoControllerDoesNotSayThatNothingIsDown(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 4})
	testcluster.KillAtOnce(c.Except(c.Node(0))...)
	soon(t, "the cluster's gauges to go", func() bool {
		metrics := scrape(t, c.Node(0))
		return strings.Contains(metrics, "\nbaton_has_controller 0") && !strings.Contains(metrics, "_down 0")
	})
}
