package e2e_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

// Each worker has a queue of its own, and must get every job of that once and in order. Its client never resends.
func TestASupervisedGatewaysCrashLosesNoPoppedElement(t *testing.T) {
	c, g := replaceable(t, "--supervise", "--hide-crashes=false")
	ctx, crew := t.Context(), newCrew(t)
	feeder := steadfast(t, redis.Options{Addr: succeeds(c.StartGateway(ctx, "--timeout=30s"))(t).Addr})
	noError(t, feeder.XGroupCreateMkStream(ctx, "stream", "g", "$").Err())
	sub := steadfast(t, redis.Options{Addr: feeder.Options().Addr}).Subscribe(ctx, "news")
	defer sub.Close()
	succeeds(sub.Receive(ctx))(t)
	for key, pop := range map[string]func(*redis.Client, string) (string, error){
		"plain":    func(app *redis.Client, key string) (string, error) { return app.LPop(ctx, key).Result() },
		"blocking": func(app *redis.Client, key string) (string, error) { return lastText(app.Do(ctx, "BLPOP", key, 0)) },
		"large":    func(app *redis.Client, key string) (string, error) { return lastText(app.Do(ctx, "BLPOP", key, 0)) },
		"stream": func(app *redis.Client, key string) (string, error) {
			return lastText(app.Do(ctx, "XREADGROUP", "GROUP", "g", "ada", "COUNT", 1, "BLOCK", 0, "NOACK", "STREAMS", key, ">"))
		},
		"script": func(app *redis.Client, key string) (string, error) {
			return app.Eval(ctx, "return redis.call('lpop', KEYS[1])", []string{key}).Text()
		},
		"transaction": func(app *redis.Client, key string) (string, error) {
			pipe := app.TxPipeline()
			job := pipe.LPop(ctx, key)
			_, err := pipe.Exec(ctx)
			return job.Val(), err
		},
		"transaction that publishes": func(app *redis.Client, key string) (string, error) {
			pipe := app.TxPipeline()
			job, heard := pipe.LPop(ctx, key), pipe.Publish(ctx, "news", key)
			_, err := pipe.Exec(ctx)
			if err == nil && heard.Val() != 1 {
				err = fmt.Errorf("the message had %d subscribers", heard.Val())
			}
			return job.Val(), err
		},
		"script that publishes": func(app *redis.Client, key string) (string, error) {
			return app.Eval(ctx, "redis.call('publish', 'other', 'x') return redis.call('lpop', KEYS[1])", []string{key}).Text()
		},
		"between messages": func(app *redis.Client, key string) (string, error) {
			pipe := app.Pipeline()
			pipe.Publish(ctx, "other", "x")
			job := pipe.LPop(ctx, key)
			pipe.Publish(ctx, "other", "y")
			_, err := pipe.Exec(ctx)
			return job.Val(), err
		},
	} {
		app := steadfast(t, redis.Options{Addr: g.Addr, Protocol: 2})
		crew.repeat(key, func(n int64) (err error) {
			want := strconv.FormatInt(n, 10)
			if key == "large" {
				want += strings.Repeat(" ", 600<<10)
			}
			if key == "stream" {
				err = feeder.Do(ctx, "XADD", key, "*", "job", want).Err()
			} else {
				err = feeder.RPush(ctx, key, want).Err()
			}
			got, popErr := pop(app, key)
			if err = errors.Join(err, popErr); err == nil && got != want {
				return fmt.Errorf("got %.20q, want %.20q", got, want)
			}
			return err
		})
	}
	for range 6 {
		crew.awaitProgress()
		crash(t, g, func() {})
	}
	crew.awaitProgress()
	crew.end()
}

// lastText returns the last string of a nested reply.
func lastText(cmd *redis.Cmd) (string, error) {
	reply := cmd.Val()
	for list, nested := reply.([]any); nested; list, nested = reply.([]any) {
		reply = list[len(list)-1]
	}
	text, _ := reply.(string)
	return text, cmd.Err()
}

func TestACrashRevivesNoFlushedScriptAndDropsNoOther(t *testing.T) {
	users := filepath.Join(t.TempDir(), "users")
	noError(t, os.WriteFile(users, []byte("default all hush\na data hush prefix=a:\nb data hush prefix=b:\n"), 0o600))
	options := testcluster.Options{Nodes: 1, Partitions: 1, Flags: []string{"--users-file", users}}
	options.Login.Password = "hush"
	ctx := t.Context()
	g := succeeds(testcluster.New(t, options).StartGateway(ctx, testcluster.HandoverFlag, "--users-file", users, "--supervise", "--hide-crashes"))(t)
	as := func(user string) redis.Options { return redis.Options{Addr: g.Addr, Username: user, Password: "hush"} }
	a, b := steadfast(t, as("a")), steadfast(t, as("b"))
	flushed := succeeds(b.ScriptLoad(ctx, "return 'flushed'").Result())(t)
	noError(t, b.ScriptFlush(ctx).Err())
	kept := succeeds(b.ScriptLoad(ctx, "return 'kept'").Result())(t)
	for _, flood := range []int{0, 450} {
		for i := range flood {
			noError(t, a.ScriptLoad(ctx, fmt.Sprintf("return %d%60000s", i, "")).Err())
		}
		crashAs(t, g, as("default"), func() {})
		if got := succeeds(b.ScriptExists(ctx, flushed, kept).Result())(t); got[0] || !got[1] {
			t.Errorf("after a flood of %d, the flushed script exists: %v, and the other: %v", flood, got[0], got[1])
		}
	}
}
