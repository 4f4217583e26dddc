package e2e_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func pipelineOf(commands ...string) (words [][]string) {
	for _, command := range commands {
		words = append(words, strings.Fields(command))
	}
	return words
}

func TestAConsumerGetsARedisStreamOnlyIfItAcceptsTheType(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Copies: 1, MinCopies: 1, Partitions: 1})
	o, conn, listener := operate(t, c), wire.Dial(t, c.Node(0).Addr, 2), wire.Dial(t, c.Node(0).Addr, 2)
	listener.Call("SUBSCRIBE", "__keyspace@0__:jobs")
	conn.Pipeline(pipelineOf("SET seat sold", "XADD jobs 1 to ada", "XGROUP CREATE jobs g 0", "XREADGROUP GROUP g ann STREAMS jobs >", "XACK jobs g 1",
		"XADD jobs MAXLEN 1 2 to bo", "XDEL jobs 2", "XSETID jobs 9", "XGROUP SETID jobs g 0", "XGROUP DELCONSUMER jobs g ann", "XGROUP DESTROY jobs g")...)
	for _, want := range strings.Fields("xadd xgroup-create xadd xtrim xdel xsetid xgroup-setid xgroup-delconsumer xgroup-destroy") {
		if got := succeeds(listener.Receive())(t).Parts[2].Text; got != want {
			t.Fatalf("the key event is %s, want %s", got, want)
		}
	}

	follow := []string{"follow", "--until", "now"}
	o.says(`put "jobs" \[\["entry","1-0","to","ada"\],\["head","1-0","1","0-0"\]\]\n(?s:.*)patch "jobs" \[\["trim","1-0"\]\]`, append(follow, "--accept", "stream")...)
	o.says(`"op":"patch","key":"jobs","value_type":"stream","value":\[\["ack","g","1-0"\]\]`, append(follow, "--accept", "stream", "--json")...)
	o.cli("backup", t.TempDir()) // so that the snapshot has the key
	for _, from := range []string{"start", "snapshot"} {
		o.refuses(`the key "jobs" is a Redis stream`, append(follow, "--from", from)...)
		o.says(`put "seat"`, append(follow, "--from", from, "--prefix", "seat")...)
	}

	gateway := wire.Dial(t, succeeds(c.StartGateway(t.Context()))(t).Addr, 2)
	for cursor := "0"; ; {
		reply := gateway.Call("CHANGES.CONSUME", "sink", cursor, "FROM", "start")
		if reply.Kind == '-' {
			saying(t, errors.New(reply.Text), `the key "jobs" is a Redis stream`)
			break
		}
		cursor = reply.Parts[0].Text
	}

	conn.Call("CHANGES.OPEN", "0", "START", "PREFIX", "jobs", "ACCEPT", "stream")
	if got := conn.Call("CHANGES.READ", "BLOCK", "5000").String(); !strings.Contains(got, `$"patch" $"jobs" $"stream" *[*[$"trim" $"1-0"]]`) {
		t.Errorf("the plain form is %s", got)
	}
}

func TestADeletedRedisStreamStopsNoConsumer(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Copies: 1, MinCopies: 1, Partitions: 1})
	o, conn := operate(t, c), wire.Dial(t, c.Node(0).Addr, 2)
	for _, inSnapshot := range []bool{false, true} {
		if conn.Want("$…", "XADD", "jobs", "*", "to", "ada"); inSnapshot {
			o.cli("backup", t.TempDir())
		}
		conn.Pipeline(pipelineOf("DEL jobs", "SET seat sold")...)
		for _, from := range []string{"snapshot", "start"} {
			o.says(`"seat"`, "follow", "--until", "now", "--from", from)
			o.says(`"seat"`, "follow", "--until", "now", "--from", from, "--name", fmt.Sprint(from, inSnapshot))
		}
	}
}

func TestARedisStreamComesBackFromABackup(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 4})
	dial := func() *wire.Conn { return wire.Dial(t, succeeds(d.StartGateway(d.ctx))(t).Addr, 2) }
	conn := dial()
	conn.Want(":5000", "EVAL", "for i = 1, 5000 do redis.call('XADD', KEYS[1], '*', 'n', i, 'pad', ('x'):rep(100)) end return redis.call('XLEN', KEYS[1])", "1", "jobs")
	d.backUp() // so that the next has a snapshot and later changes
	conn.Pipeline(pipelineOf("XGROUP CREATE jobs g 0", "XREADGROUP GROUP g ann COUNT 3000 STREAMS jobs >", "XTRIM jobs MAXLEN 4000", "XAUTOCLAIM jobs g bo 0 0 COUNT 1100")...)
	describe := strings.Fields("XINFO STREAM jobs FULL COUNT 0")
	want := conn.Call(describe...).String()
	d.restoreInPlace(d.backUp())
	if got := dial().Call(describe...).String(); got != want || !strings.Contains(want, `$"bo"`) {
		t.Errorf("it is %.300s, want %.300s", got, want)
	}
}

func TestRightsAndLimitsHoldForRedisStreams(t *testing.T) {
	c := newLimitedCluster(t, "shop data shop prefix={t}mine:", "viewer read viewer")
	for i, addr := range []string{c.Node(0).Addr, c.gateway.Addr} {
		shop, viewer, key := c.as("shop", addr), c.as("viewer", addr), fmt.Sprint("{t}mine:jobs", i)
		c.says(shop, "OK", "XADD|"+key+"|1|a|1", "XGROUP|CREATE|"+key+"|g|0")
		for _, read := range []string{"XREAD", "XREAD|BLOCK|0", "XREADGROUP|GROUP|g|c|BLOCK|0"} {
			c.says(shop, "NOPERM", read+"|STREAMS|"+key+"|{t}other:1|0|0")
		}
		c.says(shop, "NOPERM", "XINFO|STREAM|{t}other:1")
		c.says(viewer, "1-0", "XREAD|BLOCK|0|STREAMS|"+key+"|0")
		c.says(viewer, "N", "XREAD|BLOCK|1|STREAMS|"+key+"|$")
		c.says(viewer, "NOPERM", "XREADGROUP|GROUP|g|c|BLOCK|0|STREAMS|"+key+"|>")
	}
}

func TestAFullDatabasesRedisStreamCanBeDrained(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 1})
	conn := wire.Dial(t, succeeds(c.StartGateway(t.Context()))(t).Addr, 2)
	conn.Pipeline(pipelineOf("SELECT 1", "XGROUP CREATE jobs g 0 MKSTREAM")...)
	operate(t, c).cli("limit", "1", "1MiB")
	job := []string{"XADD", "jobs", "*", "pad", strings.Repeat("x", 10_000)}
	soon(t, "the limit", func() bool { return strings.HasPrefix(conn.Call(job...).Text, "OOM") })
	conn.Want("-OOM…", "XGROUP", "CREATE", "jobs", "h", "0")
	id := conn.Call(strings.Fields("XREADGROUP GROUP g ann COUNT 1 BLOCK 0 STREAMS jobs >")...).Parts[0].Parts[1].Parts[0].Parts[0].Text
	conn.Want(":1", "XACK", "jobs", "g", id)
	conn.Want(":…", "XTRIM", "jobs", "MAXLEN", "0")
	soon(t, "room", func() bool { return conn.Call(job...).Kind == '$' })
}
