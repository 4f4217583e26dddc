package command_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc64"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/storage/record"
)

func TestRestoreReadsThePayloadsOfTheFirstRelease(t *testing.T) {
	n := newNode(t)
	for key, payload := range map[string]string{
		"s": "\xb1\x01hello*\x97`\xb7",
		"h": "\xb1\x02\x01f\x02v\x01g\x02w\xea\x99\xb2\xb2",
		"e": "\xb1\x03\x01a\x01\x01b\x01\xdd5\b\x16",
		"z": "\xb1\x04\x01b\t\x00\x00\x00\x00\x00\x00\xf0\xff\x01a\t\x00\x00\x00\x00\x00\x00\xf8?\xbb\xcc\xb3p",
		"l": "\xb1\x05\x01a\x01b\x01a\xdf\x0c\\z",
	} {
		if got := n.do("restore", key, "0", payload); got.Text != "OK" {
			t.Errorf("%s: %s", key, got)
		}
	}
	n.expect(`get s => $"hello"
		hlen h => :2
		hget h g => $"w"
		scard e => :2
		sismember e b => :1
		zscore z a => $"1.5"
		zscore z b => $"-inf"
		llen l => :3
		lindex l 1 => $"b"`)
}

// seal makes a payload of Redis 7.2.
func seal(value []byte) string {
	b := append(bytes.Clone(value), 11, 0)
	return string(binary.LittleEndian.AppendUint64(b, ^crc64.Update(^uint64(0), crc64.MakeTable(0x95ac9329ac4bc9b5), b)))
}

// compressedList is a list of so many elements, which each take 264 × runs + 1 bytes and are stored in an 88th of that.
func compressedList(elements, runs int) string {
	length := func(b []byte, n int) []byte { return binary.BigEndian.AppendUint32(append(b, 0x80), uint32(n)) }
	element := append(length(length([]byte{0xc3}, 2+3*runs), 1+264*runs), "\x00a"+strings.Repeat("\xe0\xff\x00", runs)...)
	return seal(append(length([]byte{1}, elements), bytes.Repeat(element, elements)...))
}

func TestRestoreRefusesWhatItCannotHold(t *testing.T) {
	n := newNode(t)
	n.do("set", "k", "kept")
	for want, payload := range map[string]string{
		"version or checksum":            "",
		"Bad data format":                seal([]byte("\x01\x00")),
		"cannot hold a module's type":    seal([]byte("\x07\x00\x00")),
		"member of over 16 MiB":          compressedList(1, 1<<20),
		"would be larger than 32 MiB":    compressedList(5000, 1000),
		"ERR Bad data format":            seal([]byte("\x02\x81\xff\xff\xff\xff\xff\xff\xff\xff")),
		"DUMP payload version or checks": "\x01" + seal([]byte("\x00\x01a"))[1:],
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got := n.do("restore", "k", "0", payload, "replace")
		runtime.ReadMemStats(&after)
		if used := (after.TotalAlloc - before.TotalAlloc) >> 20; !strings.Contains(got.Text, want) || used > 256 {
			t.Errorf("got %s after %d MiB, want %q", got, used, want)
		}
	}
	n.expect(`get k => $"kept"`)
}

func TestASmallPayloadThatExpandsIsHeavy(t *testing.T) {
	for payload, want := range map[string]bool{compressedList(1, 1000): true, seal(append([]byte("\x00\x4b\xb8"), make([]byte, 3000)...)): false} {
		args := [][]byte{[]byte("restore"), []byte("k"), []byte("0"), []byte(payload)}
		if spec, _ := command.Lookup(args); spec.Heavy(&command.Call{Args: args}) != want {
			t.Errorf("a payload of %d bytes: heavy is not %v", len(payload), want)
		}
	}
}

func TestPayloadsKeepTheDeadlinesOfFields(t *testing.T) {
	n := newNode(t)
	hash := func(deadlines ...int64) string {
		b := rdb.Build(nil, record.Hash, len(deadlines), true)
		for i, deadline := range deadlines {
			b.Add(rdb.Item{Name: []byte(strconv.Itoa(i)), Deadline: deadline})
		}
		return string(b.Finish())
	}
	n.do("restore", "k", "0", hash(n.nowMs+10, 0, n.nowMs))
	n.do("restore", "copy", "0", n.do("dump", "k").Text)
	n.expect("hlen copy => :2")
	n.nowMs += 10
	n.expect("hlen copy => :1\n hexists copy 1 => :1")
	n.do("restore", "copy", "0", hash(n.nowMs), "replace")
	n.expect("exists copy => :0")
	n.checkReplay([][]string{{"dump", "k"}})
}

// FuzzRestore gives each input a right checksum. A value that is taken must come out of DUMP and go in again.
func FuzzRestore(f *testing.F) {
	for _, value := range []string{"\x00\xc1\x01\x02", "\x02\x02\x01a\x01a", "\x05\x01\x01a12345678", "\x0b\x0a\x02\x00\x00\x00\x01\x00\x00\x00\x01\x00",
		"\x10\x0b\x0b\x00\x00\x00\x02\x00\x01\x01\x02\x01\xff", "\x1812345\x00\x00\x00\x02\x01\x01a\x01b\x02\x01a\x01c"} {
		f.Add([]byte(value))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		n := newNode(t)
		if n.do("restore", "k", "0", seal(value)).Kind == '-' {
			n.expect("exists k => :0")
		} else if payload := n.do("dump", "k").Text; payload != "" {
			if n.do("restore", "k", "0", payload, "replace").Text != "OK" || len(n.do("dump", "k").Text) != len(payload) {
				t.Errorf("%q became %q", payload, n.do("dump", "k").Text)
			}
		}
		n.checkReplay([][]string{{"type", "k"}})
	})
}
