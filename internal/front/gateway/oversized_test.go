package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
)

const tooLarge = "-ERR the request is too large…"

// canaries is a value of about so many bytes, which would write a key if it were taken for commands.
func canaries(bytes int) string {
	const line = "\r\nSET {a}canary 1\r\n"
	return strings.Repeat(line, bytes/len(line)+1)
}

func encode(words ...string) string {
	var out resp.Writer
	out.Strings(words...)
	return string(out.Buf)
}

func atGatewayAndNode(t *testing.T, test func(w *world, dial func() *conn)) {
	t.Run("gateway", func(t *testing.T) {
		w := newWorld(t, gateway.Config{})
		test(w, w.dial)
	})
	t.Run("node", func(t *testing.T) {
		w := newWorld(t, gateway.Config{})
		test(w, w.dialer("a"))
	})
}

func TestARequestPastALimitIsSkippedAndItsConnectionKept(t *testing.T) {
	atGatewayAndNode(t, func(w *world, dial func() *conn) {
		w.ShortIO = 0
		c, third := dial(), canaries(11<<20)
		for i, request := range []string{
			encode("SET", "a", canaries(resp.MaxValueBytes)),
			encode("RPUSH", "a", third, third, third),
			fmt.Sprint("*", 1<<20+1, "\r\n$3\r\nDEL\r\n", strings.Repeat("$1\r\na\r\n", 1<<20)),
			"SET a " + strings.Repeat("v", 64<<10) + " SET {a}canary 1\r\n",
		} {
			c.send("INCR a").raw(request).send("GET a").expect(fmt.Sprint(":", i+1), tooLarge, fmt.Sprintf(`$"%d"`, i+1))
		}
		c.says("EXISTS {a}canary", ":0")
	})
}

func TestARequestPastALimitSpoilsItsTransaction(t *testing.T) {
	atGatewayAndNode(t, func(_ *world, dial func() *conn) {
		c, long := dial(), " "+strings.Repeat("k", 64<<10)+"\r\n"
		c.send("MULTI", "INCR a").raw("SET a"+long).send("EXEC").expect("+OK", "+QUEUED", tooLarge, "-EXECABORT…")
	})
}

func TestAWatchPastALimitGuardsAsAnyRefusedWatchDoes(t *testing.T) {
	atGatewayAndNode(t, func(w *world, dial func() *conn) {
		const transaction = "MULTI\r\nINCR a\r\nEXEC\r\n"
		c, watch := dial(), fmt.Sprint("*", 1<<20+1, "\r\n$5\r\nWATCH\r\n", strings.Repeat("$1\r\na\r\n", 1<<20))
		for _, first := range []int{len("*1048577\r\n"), 100} { // the error comes at once, whether its name has or not
			c.raw(watch[:first]).expect(tooLarge)
			w.pass(10 * ms)
			c.raw(watch[first:]+transaction).expect("+OK", "+QUEUED", "N")
		}
		// A client that has had every reply, and has paused, knows that its WATCH failed.
		for i, refused := range []string{"WATCH" + strings.Repeat(" a", 10_001) + "\r\n", watch} {
			c.raw(refused).expect("-…")
			w.pass(100 * ms)
			c.raw(transaction).expect("+OK", "+QUEUED", fmt.Sprintf("*[:%d]", i+1))
		}
	})
}

func TestALargeRequestThatStallsIsRefusedAndItsConnectionKept(t *testing.T) {
	atGatewayAndNode(t, func(w *world, dial func() *conn) {
		request := encode("SET", "a", canaries(2<<20))
		c := dial().send("INCR a").raw(request[:1<<20])
		w.pass(65 * time.Second)
		c.raw(request[1<<20:]).expect(":1", "-UNAVAILABLE…")
		w.pass(10 * ms)
		c.says("GET a", `$"1"`, "EXISTS {a}canary", ":0")
	})
}

func TestAClientThatHasWrittenMayLeaveLaterRepliesUnread(t *testing.T) {
	atGatewayAndNode(t, func(w *world, dial func() *conn) {
		c := dial().says("SET {a}page "+strings.Repeat("v", 1<<20), "+OK").send("INCR a")
		w.pass(100 * ms)
		c.send("GET {a}page", "GET {a}page")
		w.pass(65 * time.Second)
		c.expect(":1", `$"vvv…`, `$"vvv…`)
	})
}

func TestNoSuccessorTakesTheRestOfASkippedRequestForCommands(t *testing.T) {
	w := newKeptWorld(t)
	request := encode("SET", "a", canaries(resp.MaxValueBytes))
	c := w.dial().says("INCR a", ":1").raw(request[:1000]).expect(tooLarge)
	successor := new(taker)
	w.SetSuccessor(successor)
	for range w.Invitations() {
		break
	}
	if w.pass(100 * ms); len(successor.taken) > 0 {
		t.Fatal("the connection has moved in the middle of a request")
	}
	w.SetSuccessor(nil)
	c.crash().raw(request[1000:]).says("INCR a", ":2", "EXISTS {a}canary", ":0")
}

// A client reads nothing until it has sent all, so the element would go with the connection.
func TestACrashInASkippedRequestLosesNoElement(t *testing.T) {
	for name, form := range map[string]struct{ before, after, replies []string }{
		"alone":            {replies: []string{tooLarge}},
		"in a transaction": {[]string{"MULTI"}, []string{"EXEC"}, []string{"+OK", tooLarge, "-EXECABORT…"}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newKeptWorld(t)
			request := encode("SET", "a", canaries(resp.MaxValueBytes))
			c := w.dial().says("RPUSH q job next", ":2").send("LPOP q").send(form.before...).raw(request[:2<<20])
			c.expect(`$"job"`).expect(form.replies[:len(form.before)+1]...) // since a simulated successor gets a new socket
			c.crash().raw(request[2<<20:]).send(form.after...).send("LPOP q")
			c.expect(form.replies[len(form.before)+1:]...).expect(`$"next"`).says("EXISTS {a}canary", ":0")
		})
	}
}

func TestAConnectionThatHasMovedMayHaveWritten(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	machine := w.NewMachine("next")
	next := must(gateway.Start(machine.Boot(), w.config, nil, nil))
	c := w.dial().says("SET {a}page "+strings.Repeat("v", 1<<20), "+OK", "INCR a", ":1")
	w.pass(100 * ms)
	c.goesOnAt(next, machine, w.giveAway()).send("GET {a}page")
	w.pass(65 * time.Second)
	c.expect(`$"vvv…`)
}

func TestWritersThatNeverReadDoNotKeepAGatewaysMemoryFromOthers(t *testing.T) {
	w := newWorld(t, gateway.Config{BufferBytes: 8 << 20})
	w.ShortIO = 0
	w.dial().says("SET small "+strings.Repeat("v", 900), "+OK", "SET large "+strings.Repeat("v", 2<<20), "+OK")
	for range 20 {
		c := w.dial().says("INCR a", ":…")
		w.pass(10 * ms)
		c.send(slices.Repeat([]string{"GET small"}, 2000)...)
	}
	w.pass(150 * time.Second) // the first to be closed make room for more commands of the others, whose minute then begins again
	w.dial().says("GET large", `$"vvv…`)
}

func TestAWriterThatNeverReadsDoesNotKeepANodesMemoryFromOthers(t *testing.T) {
	w := newWorld(t, gateway.Config{})
	w.allowanceBytes, w.ShortIO = 16<<20, 0
	w.restartAll()
	dial := w.dialer("a")
	hung := dial().says("SET a "+strings.Repeat("v", 12<<20), "+OK")
	w.pass(100 * ms)
	hung.blocks("GET a")
	w.takesAtMost(7*time.Second, func() { dial().says("GET a", `$"vvv…`) })
	hung.expectEnd()
}
