package gateway_test

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/host"
)

// fullTrailBytes is a little more than makes a trail full.
const fullTrailBytes = 34 << 20

func TestARefusedRequestDoesNotGrowATrailThatGuardsAnElement(t *testing.T) {
	const pieces, pieceBytes = 900, 50 << 10
	piece := "$" + strconv.Itoa(pieceBytes) + "\r\n" + strings.Repeat("k", pieceBytes) + "\r\n"
	for _, crash := range []string{"never", "inside it", "behind another"} {
		t.Run(crash, func(t *testing.T) {
			w, k := newSupervisedWorld(t)
			c := w.popsBehind(2)
			refused := "*" + strconv.Itoa(2+pieces) + "\r\n$3\r\nDEL\r\n" + strings.Repeat(piece, pieces)
			c.raw(refused)
			w.pass(500 * ms)
			if left := k.Remains(0, k.read, k.written); left == nil || len(left.Input) > fullTrailBytes {
				t.Fatalf("the trail is broken, or has all of the request: %t", left != nil)
			}
			switch crash {
			case "never":
				c.raw(piece).send("LPOP {a}q").expectPopBehind(2).expect("-ERR…", `$"next"`).says("RPUSH {a}q last", ":1", "LPOP {a}q", `$"last"`)
				c.crash().says("PING", "+PONG")
				return
			case "behind another":
				c.raw(piece + refused)
				w.pass(500 * ms)
			}
			c.crashUnread().raw(piece).send("LPOP {a}q").expectPopBehind(2).expect("-ERR…").expectEnd()
			w.dialer("a")().says("LLEN {a}q", ":1")
		})
	}
}

// showingKeeper shows the trail that it has given.
type showingKeeper struct {
	*keeper
	trail *trail.Trail
}

func (k *showingKeeper) Keep(s host.Socket) *trail.Trail {
	t := k.keeper.Keep(s)
	k.trail = cmp.Or(k.trail, t)
	return t
}

func TestInvalidationsDoNotGrowTheTrailOfAPopWithMuchInputBehindIt(t *testing.T) {
	const keyBytes, writes = 50 << 10, 100
	key := strings.Repeat("k", keyBytes)
	k := &showingKeeper{keeper: newKeeper()}
	w := newWorld(t, gateway.Config{Keeper: k})
	w.ShortIO = 0
	c := w.dial().says("RPUSH q first", ":1", "LPOP q", `$"first"`).tracks("BCAST PREFIX k")
	c.send("BLPOP q 0", "EXISTS x"+key, "EXISTS x"+key)
	w.pass(50 * ms)
	writer := w.dial()
	for i := range writes {
		writer.says(fmt.Sprintf("SET k%d%s 1", i, key), "+OK")
		c.expect(fmt.Sprintf(`>[$"invalidate" *[$"k%dk…`, i))
	}
	if logged := k.trail.Logged(); logged > 10*keyBytes {
		t.Fatalf("the trail has logged %d bytes", logged)
	}

	w.pass(50 * ms)
	w.config.Keeper = k.keeper
	direct := w.dialer("q")()
	c.crash()
	direct.says("RPUSH q job", ":1")
	for _, want := range []string{`*[$"q" $"job"]`, ":0", ":0"} {
		reply := c.next()
		for reply.Kind == '>' {
			reply = c.next()
		}
		if reply.String() != want {
			t.Errorf("after a crash it gets %s, want %s", reply, want)
		}
	}
}
