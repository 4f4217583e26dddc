package gateway_test

import (
	"fmt"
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
	atGatewayAndNode(t, func(w *world, dial func() *conn) {
		c, long := dial(), " "+strings.Repeat("k", 64<<10)+"\r\n"
		c.send("MULTI", "INCR a").raw("SET a"+long).send("EXEC").expect("+OK", "+QUEUED", tooLarge, "-EXECABORT…")
		c.raw(fmt.Sprint("*", 1<<20+1, "\r\n$5\r\nWA"))
		w.pass(10 * ms) // so its name has yet to come
		c.raw("TCH\r\n" + strings.Repeat("$1\r\na\r\n", 1<<20) + "MULTI\r\nINCR a\r\nEXEC\r\n")
		c.expect(tooLarge, "+OK", "+QUEUED", "N").says("EXISTS a", ":0")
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
	successor, k := new(taker), w.config.Keeper.(*keeper)
	w.SetSuccessor(successor)
	for range w.Invitations() {
		break
	}
	if w.pass(100 * ms); len(successor.taken) > 0 || k.Remains(0, k.read, k.written) != nil {
		t.Fatal("the connection can go on elsewhere in the middle of a request")
	}
	w.SetSuccessor(nil)
	c.raw(request[1000:]).says("INCR a", ":2").crash().says("INCR a", ":3")
}
