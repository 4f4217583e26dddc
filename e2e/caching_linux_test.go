package e2e_test

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/front/command/commandtest"
)

// Each write races a pipeline of reads, whose last reply must be the new value or be invalidated.
func TestAHiddenCrashKeepsTrackingConnectionsAndLeavesNoCacheStale(t *testing.T) {
	_, g := replaceable(t, "--supervise", "--hide-crashes")
	crew := newCrew(t)
	for i, mode := range [][]string{nil, nil, {"OPTOUT"}, {"BCAST", "PREFIX", "map"}} {
		key, writer, reader := fmt.Sprint("map", i), steadfast(t, redis.Options{Addr: g.Addr}), succeeds(commandtest.Dial(g.Addr, 3))(t)
		defer reader.Close()
		succeeds(reader.Do(append([]string{"CLIENT", "TRACKING", "ON"}, mode...)...))(t)
		crew.repeat("reader", func(n int64) error {
			const reads = 20
			err := cmp.Or(reader.Send(slices.Repeat([][]string{{"GET", key}}, reads)...), counted(writer.Incr(t.Context(), key), n))
			for left, stale := reads, false; err == nil && (left > 0 || stale); {
				var reply commandtest.Reply
				switch reply, err = reader.Receive(); {
				case reply.Kind == '>':
					stale = stale && reply.Parts[1].Kind != '_' && !slices.ContainsFunc(reply.Parts[1].Parts, func(r commandtest.Reply) bool { return r.Text == key })
				case left == 0 || reply.Kind != '$' && reply.Kind != '_':
					return cmp.Or(err, fmt.Errorf("got %s", reply))
				default:
					left, stale = left-1, reply.Text != strconv.FormatInt(n, 10)
				}
			}
			return err
		})
	}
	for range 4 {
		crew.awaitProgress()
		crash(t, g, func() {})
	}
	crew.awaitProgress()
	crew.end()
}

// A handover empties the cache by name, but the client fills it again.
func TestACrashAfterAHandoverEmptiesTheCache(t *testing.T) {
	_, g := replaceable(t, "--supervise", "--hide-crashes")
	reader := succeeds(commandtest.Dial(g.Addr, 3))(t)
	defer reader.Close()
	succeeds(reader.Do("CLIENT", "TRACKING", "ON"))(t)
	noError(t, syscall.Kill(g.Pid(), syscall.SIGUSR2))
	soon(t, "a handover", func() bool { return timesLogged(t, g, "stopped") == 1 })
	succeeds(reader.Do("GET", "map"))(t)
	crash(t, g, func() {})
	noError(t, steadfast(t, redis.Options{Addr: g.Addr}).Set(t.Context(), "map", "new", 0).Err())
	if reply := succeeds(reader.Do("PING"))(t); reply.String() != `>[$"invalidate" _]` {
		t.Errorf("got %s, with no invalidation before it", reply)
	}
}
