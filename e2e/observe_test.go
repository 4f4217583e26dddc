package e2e_test

import (
	"context"
	"crypto/sha1"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

func TestStatusNamesAHotKeyWithinFiveSeconds(t *testing.T) {
	const key, shown = "marked:\x1b[2J<i>", `"marked:\x1b[2J<i>"`
	c := newSecuredCluster(t)
	app := c.as(t, "data", "hush-data")
	noError(t, app.Set(t.Context(), key, strings.Repeat("v", 5000), 0).Err())
	ctx, stop := context.WithCancel(t.Context())
	stopped, began := make(chan struct{}), time.Now()
	defer func() { stop(); <-stopped }()
	go func() {
		defer close(stopped)
		for i := 0; ctx.Err() == nil; i++ {
			_, _ = app.Pipelined(ctx, func(p redis.Pipeliner) error {
				for j := range 19 {
					p.Get(ctx, fmt.Sprint("cold", i, "-", j))
				}
				return p.StrLen(ctx, key).Err()
			})
		}
	}()
	soon(t, "a hot key", func() bool { return len(succeeds(c.Status(ctx))(t).Hot) > 0 })
	if took := time.Since(began); took > 5*time.Second {
		t.Errorf("naming it took %v", took)
	}
	soon(t, "a large key, and its partition's rate", func() bool {
		s := succeeds(c.Status(ctx))(t)
		return len(s.Large) > 0 && s.Partitions[s.Large[0].Partition].Rate > 0
	})
	if text := succeeds(c.RunCLI(ctx, "status"))(t); strings.Count(text, shown) != 2 || strings.Contains(text, "\x1b") || !strings.Contains(text, "BUSIEST PARTITION") {
		t.Errorf("status should name the key as hot and as large, in quotes:\n%s", text)
	}
	if _, page := c.get(t, "/api/overview", "admin", "hush-admin"); !strings.Contains(page, "marked:") {
		t.Errorf("an administrator's page lacks the key: %s", page)
	}
	_, page := c.get(t, "/api/overview", "data", "hush-data")
	_, metrics := c.get(t, "/metrics", "admin", "hush-admin")
	status := succeeds(app.Do(ctx, "BATON", "ADMIN", `{"op":"status"}`).Text())(t)
	for where, text := range map[string]string{"a user's page": page, "a user's status": status, "the metrics": metrics, "the logs": c.Logs(10_000)} {
		if strings.Contains(text, "marked") || text == "" {
			t.Errorf("%s is empty or names the key", where)
		}
	}
}

func TestSlowCommandsStoppedScriptsAndExpiriesAreShown(t *testing.T) {
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 4})
	app := redis.NewClient(&redis.Options{Addr: c.Addrs()[0], ClientName: "till", ReadTimeout: time.Minute})
	defer app.Close()
	const endless = "while true do end"
	saying(t, app.Eval(ctx, endless, []string{"marked"}).Err(), "script")
	entry := succeeds(app.SlowLogGet(ctx, 1).Result())(t)[0]
	if fmt.Sprint(entry.Args) != "[eval "+endless+" 1 marked]" || entry.Duration < 10*time.Millisecond || entry.ClientName != "till" || time.Since(entry.Time) > time.Minute {
		t.Errorf("the slow log has %+v", entry)
	}
	soon(t, "the log to tell of it", func() bool { return strings.Contains(c.Logs(100), "stopped a script") })
	if log := c.Logs(100); !strings.Contains(log, fmt.Sprintf("script=%x", sha1.Sum([]byte(endless)))) || strings.Contains(log, "marked") {
		t.Errorf("the log should name the script and no key:\n%s", log)
	}
	noError(t, app.Eval(ctx, "for i=1,50000 do redis.call('SET', KEYS[1]..i, 1, 'PX', 300) end return 1", []string{"{brief}"}).Err())
	soon(t, "the expiries", func() bool { return metricSum(t, c, "baton_expired_keys_total") == 50000 })
	for series, want := range map[string]float64{`baton_calls_total{command="eval"}`: 2, "baton_stopped_scripts_total": 1, "baton_expiry_lag_seconds": 0} {
		if got := metricSum(t, c, series); got != want {
			t.Errorf("%s is %v, want %v", series, got, want)
		}
	}
	soon(t, "expiry to lag while a script has the keys", func() bool {
		noError(t, app.Set(ctx, "{brief}", 1, 200*time.Millisecond).Err())
		time.Sleep(150 * time.Millisecond)
		ended, lag := make(chan error, 1), 0.0
		go func() { ended <- app.Eval(ctx, endless, []string{"{brief}"}).Err() }()
		for ; len(ended) == 0; time.Sleep(20 * time.Millisecond) {
			lag = max(lag, metricSum(t, c, "baton_expiry_lag_seconds"))
		}
		return lag > 0.05
	})
	if spent := metricSum(t, c, `baton_call_seconds_total{command="eval"}`); spent < entry.Duration.Seconds() {
		t.Errorf("EVAL is said to have taken %v s, and one call took %v", spent, entry.Duration)
	}
}
