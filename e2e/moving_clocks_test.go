//go:build interop

package e2e_test

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestMovingChecksTheClockOfEveryShard(t *testing.T) {
	m := newMove(t)
	cluster, _ := m.startRedisCluster(1)
	m.lock(cluster.Clients...)
	var shifts [3]atomic.Int64
	var url string
	for i, s := range cluster.Servers {
		addr := shiftingClock(t, s.Addr, func() time.Duration { return time.Duration(shifts[i].Load()) })
		_, port, _ := net.SplitHostPort(addr)
		m.do(m.asOwner(s.Addr), "CONFIG SET cluster-announce-port "+port)
		url = "redis://baton@" + addr
		for _, other := range cluster.Servers {
			c := m.asOwner(other.Addr)
			soon(t, "the new port", func() bool { return strings.Contains(c.ClusterNodes(m.ctx).Val(), addr+"@") })
		}
	}
	for i := range shifts {
		shifts[i].Store(int64(-time.Minute))
		m.refuses("behind the cluster's", "import", "--until", "now", url)
		m.refuses("behind the cluster's", "import", "--verify", url)
		shifts[i].Store(int64(time.Minute))
		m.refuses("ahead of the cluster's", untilNow(fillBack("back", url))...)
		shifts[i].Store(0)
	}
	m.cli("import", "--until", "now", url)
	m.cli(untilNow(fillBack("back", url))...)
}

func TestMovingNoticesAClockThatIsSetMeanwhile(t *testing.T) {
	m := newMove(t)
	var shift atomic.Int64
	shifted := func(s source) source {
		s.url = "redis://baton@" + shiftingClock(t, s.Addr, func() time.Duration { return time.Duration(shift.Load()) })
		return s
	}
	importing := m.importing(shifted(m.source()))
	shift.Store(int64(-time.Minute))
	importing.fails("behind the cluster's")

	s := shifted(m.target())
	following := m.following(fillBack("back", s.url))
	shift.Store(int64(time.Minute))
	following.await("ahead of the cluster's")
	m.do(m.baton(0), "SET hold ann EX 3600")
	shift.Store(0)
	m.awaitKey(s.client, "hold")
	m.must(following.stop())
}

// The deadline reaches the import an hour later than it is, as if the source's clock were ahead.
func TestImportCopiesNoFieldThatIsDueOnTheSource(t *testing.T) {
	m := newMove(t)
	s := m.source("--enable-debug-command", "yes")
	var deadline atomic.Int64
	deadline.Store(time.Now().UnixMilli())
	s.url = "redis://baton@" + rewriting(t, s.Addr, func(b []byte) []byte {
		return bytes.ReplaceAll(b, fmt.Append(nil, deadline.Load()), fmt.Append(nil, deadline.Load()+time.Hour.Milliseconds()))
	})
	importing := m.importing(s)
	m.do(s.client, "DEBUG SET-ACTIVE-EXPIRE 0", "HSET {1}cart seats 5 owner ann")
	deadline.Store(time.Now().Add(time.Second).UnixMilli())
	m.do(s.client, fmt.Sprint("HPEXPIREAT {1}cart ", deadline.Load(), " FIELDS 1 seats"))
	time.Sleep(time.Until(time.UnixMilli(deadline.Load() + 2)))
	m.do(s.client, "COPY {1}cart {1}order", "HINCRBY {1}order seats 1", "DEL {1}cart")
	m.must(importing.stop())
	m.wantSame("after the copy", m.contents(s.client), m.contents(m.baton(0)))
}
