package rdb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

var (
	server = flag.String("server", "", "with -save, the redis-server or valkey-server to run")
	save   = flag.String("save", "", "have that server save the samples as this file of testdata")
)

const future = 4_000_000_000_000

type sample struct {
	database int
	typ      record.Type
	deadline int64
	items    []Item
}

// samples has each type at sizes that make servers choose each of their layouts, and each form of packed entry.
func samples() map[string]sample {
	words := []string{"", "0", "12", "13", "127", "128", "-1", "4095", "-4096", "4096", "-32768", "32768", "-8388608", "8388608", "2147483648",
		"-9223372036854775808", "007", "1.5", "\x00\xff\r\n", strings.Repeat("a", 63), strings.Repeat("b", 64)}
	long := slices.Clone(words)
	for _, n := range []int{125, 126, 254, 4095, 4096, 16377, 16378, 16379, 20000} {
		long = append(long, strings.Repeat("xy", n)[:n])
	}
	numbers := func(from, n int64) (names []string) {
		for i := range n {
			names = append(names, fmt.Sprint(from+i))
		}
		return names
	}
	all := map[string]sample{"in 3": {3, record.String, future, []Item{{Name: []byte("x")}}}}
	for i, word := range long {
		all[fmt.Sprint(i)] = sample{typ: record.String, items: []Item{{Name: []byte(word)}}}
	}
	scores := []float64{0, 1, -2.5, 0.1, 1e300, 1 << 40, math.Inf(1), math.Inf(-1)}
	for name, names := range map[string][]string{
		"words": words, "long": long, "many": numbers(0, 600), "short": numbers(-3, 9), "wide": numbers(1<<20, 9), "widest": numbers(-1<<40, 9),
	} {
		for _, typ := range []record.Type{record.Hash, record.Set, record.SortedSet, record.List} {
			s := sample{typ: typ, deadline: future * int64(len(names)%2)}
			for i, name := range names {
				it := Item{Name: []byte(name)}
				switch typ {
				case record.Hash:
					it.Value = []byte(names[len(names)-1-i])
				case record.SortedSet:
					it.Score = scores[i%len(scores)]
				}
				s.items = append(s.items, it)
			}
			if all[typ.String()+" "+name] = s; typ == record.Hash {
				s.items = slices.Clone(s.items)
				s.items[1].Deadline, s.items[2].Deadline = future+5, future-1e9
				all["timed "+name] = s
			}
		}
	}
	return all
}

func (s sample) String() string {
	items := slices.Clone(s.items)
	if s.typ != record.List {
		slices.SortFunc(items, func(a, b Item) int { return bytes.Compare(a.Name, b.Name) })
	}
	text := fmt.Sprint(s.database, s.typ, s.deadline)
	for _, it := range items {
		text += fmt.Sprintf(" %q=%q,%v,%d", it.Name, it.Value, it.Score, it.Deadline)
	}
	return text
}

func (s sample) payload() []byte {
	b := Build(nil, s.typ, len(s.items), slices.ContainsFunc(s.items, func(it Item) bool { return it.Deadline != 0 }))
	for _, it := range s.items {
		b.Add(it)
	}
	return b.Finish()
}

func (s *sample) read(v Value) error {
	s.typ = v.Type()
	return v.Each(func(it Item) bool { s.items = append(s.items, it); return true })
}

// saveSamples leaves out whatever the server is too old for. The server gets the values as this package's payloads.
func saveSamples(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	socket := filepath.Join(dir, "socket")
	if err := exec.CommandContext(ctx, *server, "--port", "0", "--unixsocket", socket, "--dir", dir, "--maxmemory-policy", "allkeys-lfu").Start(); err != nil {
		t.Fatal(err)
	}
	c := redis.NewClient(&redis.Options{Network: "unix", Addr: socket}).Conn() // which dials again until the server is up
	for name, s := range samples() {
		timed := s.items
		s.items = slices.Clone(timed)
		for i := range s.items {
			s.items[i].Deadline = 0
		}
		if err := cmp.Or(c.Select(ctx, s.database).Err(), c.Do(ctx, "RESTORE", name, s.deadline, s.payload(), "ABSTTL").Err()); err != nil {
			t.Fatal(name, err)
		}
		for _, it := range timed {
			if it.Deadline != 0 && c.Do(ctx, "HPEXPIREAT", name, it.Deadline, "FIELDS", 1, it.Name).Err() != nil {
				c.Del(ctx, name)
			}
		}
	}
	for _, command := range []string{
		"SELECT|0", "XADD|stream|1-1|a|1", "XADD|stream|2-1|a|2", "XGROUP|CREATE|stream|g|0", "XREADGROUP|GROUP|g|c|STREAMS|stream|>",
		"XNACK|stream|g|FAIL|IDS|1|1-1", "XADD|stream|IDMP|p|i|*|a|3", "ARSET|array|0|a|1|2.5|longer than a word", "ARINSERT|array|b", "VADD|module|VALUES|2|1|1|e",
		"FUNCTION|LOAD|#!lua name=l\nredis.register_function('f', function() end)", "SAVE",
	} {
		var args []any
		for word := range strings.SplitSeq(command, "|") {
			args = append(args, word)
		}
		t.Log(c.Do(ctx, args...))
	}
	if err := os.WriteFile(filepath.Join("testdata", *save), mustRead(t, filepath.Join(dir, "dump.rdb")), 0o644); err != nil {
		t.Fatal(err)
	}
}

func mustRead(t testing.TB, path string) []byte {
	b, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func readAll(r io.Reader) (f *File, found map[string]sample, lacking []string) {
	f, found = NewFile(r), map[string]sample{}
	for f.Next() {
		s := sample{database: f.Key.Database, deadline: f.Key.Deadline}
		if what, lacks := errors.AsType[Unsupported](s.read(f.Key.Value)); lacks {
			lacking = append(lacking, fmt.Sprintf("%s is %s", f.Key.Name, what))
		} else {
			found[string(f.Key.Name)] = s
		}
	}
	slices.Sort(lacking)
	return f, found, lacking
}

func TestFilesOfRealServers(t *testing.T) {
	if *save != "" {
		saveSamples(t)
	}
	const stream = "stream is a stream with pending entries that XNACK has released"
	for _, file := range []struct {
		name      string
		timed     bool
		functions int
		lacking   []string
	}{
		{"redis-6.2.rdb", false, 0, nil},
		{"redis-7.0.rdb", false, 1, nil},
		{"redis-8.8.rdb", true, 1, []string{"array is an array", "module is a module's type", stream}},
		{"valkey-9.1.rdb", true, 1, nil},
	} {
		t.Run(file.name, func(t *testing.T) {
			data := append(mustRead(t, filepath.Join("testdata", file.name)), "more"...)
			for _, r := range []io.Reader{bytes.NewReader(data), iotest.OneByteReader(bytes.NewReader(data))} {
				f, found, lacking := readAll(r)
				rest, _ := io.ReadAll(io.MultiReader(bytes.NewReader(f.Rest()), r))
				if f.Err() != nil || f.Functions != file.functions || !slices.Equal(lacking, file.lacking) || string(rest) != "more" {
					t.Fatalf("error %v, %d functions, lacking %q, followed by %q", f.Err(), f.Functions, lacking, rest)
				}
				if rows := found["stream"].items; file.lacking == nil && (len(rows) != 9 || rows[1].Row().ID != timeline.ID{Ms: 2, Seq: 1} || string(rows[7].Row().Consumer) != "c") {
					t.Errorf("the stream has the rows %v", rows)
				}
				for name, want := range samples() {
					if got := found[name]; (file.timed || !strings.HasPrefix(name, "timed")) && got.String() != want.String() {
						t.Errorf("%s:\n got %.300s\nwant %.300s", name, got, want)
					}
				}
			}
		})
	}
}

func TestDamagedFilesAreRefused(t *testing.T) {
	whole := mustRead(t, "testdata/redis-8.8.rdb")
	for at := 0; at < len(whole); at += 1 + min(at/20, (len(whole)-at)/20, 200) {
		flipped := bytes.Clone(whole)
		flipped[at] ^= 1 << (at % 8)
		for _, data := range [][]byte{whole[:at], flipped} {
			if f, _, _ := readAll(bytes.NewReader(data)); !errors.Is(f.Err(), ErrDamaged) && !errors.Is(f.Err(), ErrNotRDB) {
				t.Fatalf("%d bytes, damaged at %d: %v", len(data), at, f.Err())
			}
		}
	}
}

func TestAnOversizeValueCostsOnlyItsKey(t *testing.T) {
	data := append(appendLength([]byte("REDIS0009\x00\x03big"), maxItemBytes+1), make([]byte, maxItemBytes+1)...)
	data = append(data, "\x00\x01k\x01v\xff"...)
	f, found, lacking := readAll(bytes.NewReader(binary.LittleEndian.AppendUint64(data, checksum(0, data))))
	if f.Err() != nil || len(found["k"].items) != 1 || !slices.Equal(lacking, []string{"big is a string or member of over 16 MiB"}) {
		t.Errorf("error %v, found %v, lacking %q", f.Err(), found, lacking)
	}
}

func TestPayloadsReadBack(t *testing.T) {
	for name, want := range samples() {
		got := sample{database: want.database, deadline: want.deadline}
		v, err := Open(want.payload())
		if err != nil || got.read(v) != nil || got.String() != want.String() {
			t.Errorf("%s: %v\n got %.300s\nwant %.300s", name, err, got, want)
		}
	}
}

func sealed(value []byte, version uint16) []byte {
	b := binary.LittleEndian.AppendUint16(bytes.Clone(value), version)
	return binary.LittleEndian.AppendUint64(b, checksum(0, b))
}

func TestFalseLengthsAllocateLittle(t *testing.T) {
	for _, value := range []string{
		"\x00\x80\x00\xff\xff\xff", "\x00\x81\xff\xff\xff\xff\xff\xff\xff\xff", "\x01\x81\xff\xff\xff\xff\xff\xff\xff\xff",
		"\x00\xc3\x02\x80\x00\xff\xff\xff\x00a", "\x00\xc3\x80\x00\x0f\xff\xff\x80\x00\xff\xff\xff", "\x0b\x08\x02\x00\x00\x00\xff\xff\xff\xff",
		"\x14\x0b\x0b\x00\x00\x00\x01\x00\xf0\xff\xff\xff\x7f",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		v, _ := Open(sealed([]byte(value), 11))
		err := new(sample).read(v)
		f, _, _ := readAll(strings.NewReader("REDIS0011" + value[:1] + "\x01k" + value[1:]))
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrDamaged) || !errors.Is(f.Err(), ErrDamaged) || used > 1<<20 {
			t.Errorf("%q took %d bytes, and gave %v and %v", value, used, err, f.Err())
		}
	}
}

// FuzzPayload gives each input a right checksum. What is read must stay in proportion, and survive being written again.
func FuzzPayload(f *testing.F) {
	paths, _ := filepath.Glob("testdata/*.rdb")
	for _, path := range paths {
		data := mustRead(f, path)
		for file := NewFile(bytes.NewReader(data)); file.Next(); {
			start := file.Offset()
			if _ = file.Key.Each(nil); file.Offset()-start < 600 {
				for number := range byte(29) {
					if d := open(sealed(append([]byte{number}, data[start:file.Offset()]...), uint16(file.d.version))); d.Each(nil) == nil || d.d.err == nil {
						f.Add(append([]byte{number}, data[start:file.Offset()]...), uint16(file.d.version))
					}
				}
			}
		}
	}
	f.Fuzz(func(t *testing.T, value []byte, version uint16) {
		var first, second sample
		payload := sealed(value, version)
		expanded := ExpandedBytes(payload)
		v, err := Open(payload)
		if err != nil || first.read(v) != nil {
			return
		}
		if expanded > MaxExpansion*len(payload) || len(first.items) > expanded+len(payload) {
			t.Fatalf("%d bytes expand to %d, and hold %d items", len(payload), expanded, len(first.items))
		}
		if v, err = Open(first.payload()); err != nil || second.read(v) != nil || first.String() != second.String() {
			t.Fatalf("%v: %s became %s", err, first, second)
		}
	})
}

func FuzzFile(f *testing.F) {
	f.Add([]byte("REDIS0011\xfa\x01a\xc0\x01\xfe\x00\xfb\x01\x01\xfc12345678\xf8\x01\xf9\x01\x00\x01k\x01v\xf4\x01\x02\x03\xf5\x01f\xf7\x01\x02\x02\x00\xff\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		whole, found, _ := readAll(bytes.NewReader(data))
		trickled, same, _ := readAll(iotest.OneByteReader(bytes.NewReader(data)))
		if fmt.Sprint(whole.Err(), found) != fmt.Sprint(trickled.Err(), same) {
			t.Fatalf("%v, %v; a byte at a time: %v, %v", whole.Err(), found, trickled.Err(), same)
		}
	})
}
