package gateway_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
)

func TestACountThatWaitsForALoanShutsNobodyOut(t *testing.T) {
	t.Parallel()
	w := strandedLoan(t)
	w.pass(time.Second)
	w.dial().blocks("DBSIZE")
	w.takesAtMost(150*ms, func() { w.dial().says("INCR {a}free", ":2") })
}

func TestAReadOfALentKeyDoesNotKeepOthersFromGettingAnID(t *testing.T) {
	t.Parallel()
	w := strandedLoan(t)
	w.restartGateway(w.config.Nodes...)
	c := w.dial().says("GET {a}free", `$"1"`)
	w.dial().blocks("GET {a}0")
	w.takesAtMost(200*ms, func() { c.says("INCR {a}free", ":2") })
}

func TestACountBehindALongScriptLeavesNoWriteInDoubt(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	c := w.dial().says("INCR a", ":1")
	w.dialer("a")().runLongScript(3 * time.Second)
	w.dial().blocks("DBSIZE")
	c.says("INCR a", "-UNAVAILABLE…")
}

func TestLargeWritesToOnePartitionDoNotKeepItsLinkFromAnother(t *testing.T) {
	w := newWorld(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter})
	partitionOf := func(key string) int { return resp.Slot([]byte(key)) * partitions / partmap.Slots }
	other := "k"
	for partitionOf(other) == partitionOf("a") || w.active(other) != w.active("a") {
		other += "k"
	}
	w.front.ByteTime = 100
	w.front.Process().ResetConnections(1)
	c, set := w.dial().says("INCR "+other, ":1"), []byte("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$100000\r\n"+strings.Repeat("x", 100_000)+"\r\n")
	for i := range 200 {
		writer := w.dial()
		w.After(time.Second+time.Duration(max(i-30, 0))*10*ms, func() { w.clients.Go(func() { _, _ = writer.Write(set) }) })
	}
	w.pass(time.Second)
	for range 3 {
		w.pass(70 * ms)
		w.takesAtMost(500*ms, func() { c.says("INCR "+other, ":…") })
	}
}
