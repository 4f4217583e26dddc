package command_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

func TestNewIDsNeverGoBack(t *testing.T) {
	n := newNode(t)
	n.expect(`
		XADD k * a 1 => $"1700000000000-0"
		XADD k * a 1 => $"1700000000000-1"
		XTRIM k MAXLEN 0 => :2`)
	n.nowMs -= 5000
	n.expect(`XADD k * a 1 => $"1700000000000-2"`)
	n.nowMs, n.m.SkewMs = n.nowMs+9000, 1000
	n.expect(`
		XADD k * a 1 => $"1700000003000-0"
		XADD k 1700000003000-18446744073709551615 a 1 => $"1700000003000-18446744073709551615"
		XADD k 1700000003000-* a 1 => -ERR The ID specified in XADD is equal or smaller…
		XADD k * a 1 => $"1700000003001-0"
		XADD k 18446744073709551615-18446744073709551615 a 1 => $"1844…
		XADD k * a 1 => -ERR The stream has exhausted…`)
}

func TestIdleTimesIgnoreACorrectionOfTheClocks(t *testing.T) {
	n := newNode(t)
	n.expect(`
		XADD k 1 a 1 => $"1-0"
		XGROUP CREATE k g 0 => +OK
		XREADGROUP GROUP g ann STREAMS k > => *[*[$"k"…`)
	n.nowMs, n.m.SkewMs = n.nowMs+500, -3_600_000
	n.expect(`
		XPENDING k g IDLE 500 - + 9 => *[*[$"1-0" $"ann" :500 :1]]
		XCLAIM k g bo 501 1 JUSTID => *[]
		XAUTOCLAIM k g bo 500 - JUSTID => *[$"0-0" *[$"1-0"] *[]]
		XCLAIM k g bo 0 1 TIME 1700003600400 JUSTID => *[$"1-0"]
		XINFO CONSUMERS k g => *[*[$"name" $"ann" $"pending" :0 $"idle" :500 $"inactive" :500] *[$"name" $"bo" $"pending" :1 $"idle" :0 $"inactive" :0]]`)
	n.do("RESTORE", "{k}2", "0", n.do("DUMP", "k").Text)
	n.expect(`XPENDING {k}2 g - + 9 => *[*[$"1-0" $"bo" :100 :1]]`)
}

func (n *node) addEntries(key string, count, bytes int) {
	for i := range count {
		n.do("XADD", key, strconv.Itoa(i+1), "f", strings.Repeat("v", bytes))
	}
}

func TestARoughTrimRemovesWholeBlocks(t *testing.T) {
	n := newNode(t)
	n.addEntries("small", 10_350, 1)
	n.addEntries("large", 10, 5000)
	n.expect(`
		XTRIM small MAXLEN ~ 10251 => :0
		XTRIM small MAXLEN ~ 0 LIMIT 150 => :100
		XTRIM small MINID ~ 10300 => :10000
		XTRIM small MINID ~ 10300 => :100
		XTRIM small MAXLEN ~ 0 => :150
		XTRIM large MAXLEN ~ 3 => :7`)
}

// Each command takes what one record holds, and the next goes on from there.
func TestALongBacklogIsReadAndClaimedInParts(t *testing.T) {
	const entries = 40
	n := newNode(t)
	n.addEntries("k", entries, 1<<20)
	n.do("XGROUP", "CREATE", "k", "g", "0")
	for _, command := range []string{"XREADGROUP GROUP g ann STREAMS k >%.0s", "XREADGROUP GROUP g ann STREAMS k %s", "XAUTOCLAIM k g bo 0 (%s"} {
		for last, got := "0", 0; got < entries; {
			reply := n.do(strings.Fields(fmt.Sprintf(command, last))...)
			if reply.Parts[0].Kind == '*' {
				reply = reply.Parts[0]
			}
			if len(reply.Parts[1].Parts) > 16 {
				t.Fatalf("%q gave %d entries of 1 MiB", command, len(reply.Parts[1].Parts))
			}
			for _, entry := range reply.Parts[1].Parts {
				if got, last = got+1, entry.Parts[0].Text; last != fmt.Sprint(got, "-0") {
					t.Fatalf("%q gave %s as entry %d", command, last, got)
				}
			}
		}
	}
}

func TestRemovingMuchOfATimelineLogsLittle(t *testing.T) {
	n := newNode(t)
	n.addEntries("k", 100_000, 1)
	n.do("XGROUP", "CREATE", "k", "g", "0")
	for range 2 {
		if n.do("XREADGROUP", "GROUP", "g", "ann", "STREAMS", "k", ">"); len(n.changes) > record.MaxBytes/2 {
			t.Errorf("a read logged %d bytes", len(n.changes))
		}
	}
	for _, command := range []string{`XTRIM k MAXLEN 1 => :99999`, `XGROUP DESTROY k g => :1`} {
		n.expect(`XPENDING k g => *[:100000 …`)
		if n.expect(command); len(n.changes) > 200 {
			t.Errorf("%s logged %d bytes", command, len(n.changes))
		}
	}
	n.checkReplay([][]string{{"XINFO", "STREAM", "k", "FULL"}})
}

func TestTheLimitsOfATimeline(t *testing.T) {
	n, long, half := newNode(t), strings.Repeat("n", 1025), strings.Repeat("v", 8<<20)
	n.expect(`XGROUP CREATE k g 0 MKSTREAM => +OK`)
	for _, command := range []string{"XGROUP CREATE k %s 0", "XGROUP CREATECONSUMER k g %s", "XREADGROUP GROUP g %s STREAMS k >", "XCLAIM k g %s 0 1", "XAUTOCLAIM k g %s 0 0"} {
		n.expect(fmt.Sprintf(command, long) + " => -ERR the name of a group or consumer is at most 1 KiB")
	}
	if got := n.do("XADD", "k", "*", "a", half, "b", half); !strings.Contains(got.Text, "at most 16 MiB") {
		t.Errorf("too large an entry gave %s", got)
	}
}

// Whatever RESTORE takes must be safe to use, and to dump again.
func TestDamagedTimelinesAreRefusedOrSound(t *testing.T) {
	n := newNode(t)
	n.addEntries("k", 3, 2)
	for _, command := range []string{"XGROUP CREATE k g 0", "XGROUP CREATE k h 0", "XREADGROUP GROUP g a COUNT 2 STREAMS k >", "XREADGROUP GROUP g b STREAMS k >", "XDEL k 2"} {
		n.do(strings.Fields(command)...)
	}
	payload, taken := n.do("DUMP", "k").Text, 0
	for at := range len(payload) - 10 {
		for _, mask := range []byte{1, 2, 3, 0x0f, 0x40, 0x80, 0xff} {
			damaged := []byte(payload[:len(payload)-10])
			if damaged[at] ^= mask; n.do("RESTORE", "k", "0", seal(damaged), "REPLACE").Kind == '-' {
				continue
			}
			taken++
			for _, command := range []string{"XINFO STREAM k FULL", "XREADGROUP GROUP g a STREAMS k k 0 >", "XAUTOCLAIM k g b 0 0", "XADD k * a 1", "XGROUP DELCONSUMER k g b"} {
				n.do(strings.Fields(command)...)
			}
			if got := n.do("RESTORE", "k", "0", n.do("DUMP", "k").Text, "REPLACE"); got.Kind == '-' {
				t.Fatalf("with %#x at byte %d, its own dump gives %s", mask, at, got)
			}
		}
	}
	if taken == 0 {
		t.Error("no payload was taken")
	}
}

// Each op includes a replica's part.
func BenchmarkTimeline(b *testing.B) {
	for _, entries := range []int{10, 1_000_000} {
		n, length, value := newNode(b), strconv.Itoa(entries), strings.Repeat("v", 100)
		n.addEntries("k", entries, len(value))
		n.do("XGROUP", "CREATE", "k", "g", "0")
		next, send := 0, func(words ...string) {
			n.out.Buf = n.out.Buf[:0]
			n.run(toArgs(words))
		}
		for _, c := range []struct {
			name string
			run  func()
		}{
			{"job", func() {
				next++
				id := strconv.Itoa(next)
				send("XADD", "k", strconv.Itoa(next+entries), "f", value)
				send("XREADGROUP", "GROUP", "g", "worker", "COUNT", "1", "STREAMS", "k", ">")
				send("XACK", "k", "g", id)
				send("XDEL", "k", id)
			}},
			{"add", func() { send("XADD", "k", "MAXLEN", "~", length, "*", "f", value) }},
			{"page", func() { send("XREVRANGE", "k", "+", "-", "COUNT", "10") }},
		} {
			b.Run(c.name+"/"+length, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					c.run()
				}
			})
		}
	}
}

func TestPastTheMemoryLimitAGroupMustAcknowledgeToGoOn(t *testing.T) {
	n, room := newNode(t), int64(-1<<20)
	n.addEntries("k", 100, 1)
	n.arena.SetRoom(func() int64 { return room })
	n.expect(`XGROUP CREATE k g 0 => +OK`)
	reads := func(options string, want int) {
		t.Helper()
		reply := n.do(strings.Fields("XREADGROUP GROUP g a " + options)...)
		if reply.Kind != '*' || len(reply.Parts[0].Parts[1].Parts) != want {
			t.Fatalf("%q gave %s, want %d entries", options, reply, want)
		}
	}
	reads("COUNT 20 STREAMS k >", 20)
	room = -1 << 30
	n.expect(`XREADGROUP GROUP g a STREAMS k > => -OOM…`)
	reads("STREAMS k 0", 20)
	reads("NOACK COUNT 30 STREAMS k >", 30)
	n.expect(`XACK k g 1 2 3 4 5 6 7 => :7`)
	reads("STREAMS k >", 3)
}

func TestDeliveriesInOneMillisecondGiveNoKeyEvents(t *testing.T) {
	n := newNode(t)
	n.do("xgroup", "create", "k", "g", "0", "mkstream")
	for _, id := range []string{"1", "2", "3", "4", "5"} {
		n.do("xadd", "k", id, "f", "v")
	}
	const read = "xreadgroup group g c count 1 "
	for _, request := range []string{read + "noack streams k >", read + "noack streams k >", read + "streams k >", "xclaim k g c 0 3 lastid 4", "xclaim k g c 0 9 lastid 5"} {
		if n.do(strings.Fields(request)...); len(n.changes) == 0 {
			t.Errorf("%s changed nothing", request)
		}
		for c := range record.Changes(n.changes) {
			if event := timeline.EventName(&c); event != "" {
				t.Errorf("%s gave %s", request, event)
			}
		}
	}
}
