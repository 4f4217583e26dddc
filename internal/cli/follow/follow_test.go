package follow

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/changestest"
)

func setUp(t *testing.T) (*changestest.Cluster, Options) {
	cluster := changestest.New(t, changestest.Options{Nodes: 2, Partitions: 2})
	return cluster, Options{Config: changes.Config{Addrs: cluster.Addrs(), UntilNow: true}}
}

func expect(t *testing.T, opts Options, lines ...string) {
	t.Helper()
	var out bytes.Buffer
	if err := Run(t.Context(), opts, &out); err != nil {
		t.Fatal(err)
	}
	got := regexp.MustCompile(`"[0-9a-f]{16}"`).ReplaceAllString(out.String(), `"B"`)
	if want := strings.Join(append(lines, ""), "\n"); got != want {
		t.Errorf("got:\n%swant:\n%s", got, want)
	}
}

func TestFormats(t *testing.T) {
	cluster, opts := setUp(t)
	seat := changestest.Put("seat", "\x1b[2J\n")
	seat.DeadlineMs, seat.TimeMs = 2500, 7
	cluster.Write(1, seat)
	cluster.Trim(1)
	opts.PositionFile = filepath.Join(t.TempDir(), "text")
	inJSON := opts
	inJSON.JSON, inJSON.PositionFile = true, opts.PositionFile+".json"
	expect(t, opts, `p1 #0 rollback trimmed`, `p1 #1 snapshot-begin`,
		`p1 #1 snapshot put "seat" "\x1b[2J\n" expires 1970-01-01T00:00:02.500Z`, `p1 #1 snapshot-end`)
	expect(t, inJSON,
		`{"type":"rollback","partition":1,"history":"B","branch":"B","seq":0,"reason":"trimmed"}`,
		`{"type":"snapshot-begin","partition":1,"history":"B","branch":"B","seq":1}`,
		`{"type":"snapshot","partition":1,"history":"B","branch":"B","seq":1,"op":"put","key":"seat","value_type":"string","value":"\u001b[2J\n","deadline":2500,"time":7,"last":true}`,
		`{"type":"snapshot-end","partition":1,"history":"B","branch":"B","seq":1}`)

	cluster.Write(1,
		changes.Change{Op: changes.OpPatch, Type: changes.TypeHash, Key: []byte("h"), Members: []changes.Member{{Name: []byte("\xff"), Value: []byte("1")}, {Name: []byte("b")}}},
		changes.Change{Op: changes.OpPatch, Type: changes.TypeList, Key: []byte("l"), Index: 1, Remove: 2, Elements: [][]byte{[]byte("é"), {}}},
		changes.Change{Op: changes.OpDelete, Key: []byte("seat")})
	expect(t, opts, `p1 #2 patch "h" {"\xff":"1","b":null}`, `p1 #3 patch "l" at 1 remove 2 insert ["é",""]`, `p1 #4 delete "seat"`)
	expect(t, inJSON,
		`{"type":"change","partition":1,"history":"B","branch":"B","seq":2,"encoding":"base64","op":"patch","key":"aA==","value_type":"hash","value":{"/w==":"MQ==","Yg==":null},"deadline":0,"time":0,"last":false}`,
		`{"type":"change","partition":1,"history":"B","branch":"B","seq":3,"op":"patch","key":"l","value_type":"list","value":["é",""],"index":1,"remove":2,"deadline":0,"time":0,"last":false}`,
		`{"type":"change","partition":1,"history":"B","branch":"B","seq":4,"op":"delete","key":"seat","value_type":"none","value":null,"deadline":0,"time":0,"last":true}`)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func TestPositionsFollowTheOutput(t *testing.T) {
	eachKeeper(t, func(t *testing.T, cluster *changestest.Cluster, opts Options) {
		cluster.Write(0, changestest.Put("a", "1"))
		full := writerFunc(func([]byte) (int, error) { return 0, io.ErrShortWrite })
		if err := Run(t.Context(), opts, full); !errors.Is(err, io.ErrShortWrite) {
			t.Fatalf("got %v", err)
		}
		expect(t, opts, `p0 #1 put "a" "1"`)

		cluster.Write(0, changestest.Put("b", "2"))
		endless := opts
		endless.UntilNow = false
		ctx, interrupt := context.WithCancel(t.Context())
		if err := Run(ctx, endless, writerFunc(func(b []byte) (int, error) { interrupt(); return len(b), nil })); err != nil {
			t.Fatal(err)
		}
		expect(t, opts)
	})
}

func TestPositionFile(t *testing.T) {
	cluster, opts := setUp(t)
	opts.PositionFile = filepath.Join(t.TempDir(), "at")
	cluster.Write(0, changestest.Put("a", "1"))
	expect(t, opts, `p0 #1 put "a" "1"`)
	raw, err := os.ReadFile(opts.PositionFile)
	if err != nil {
		t.Fatal(err)
	}
	good := string(raw)
	replace := func(text string) {
		if err := os.WriteFile(opts.PositionFile, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	replace("\ufeff" + strings.ReplaceAll(good, "\n", "\r\n"))
	expect(t, opts)

	for text, want := range map[string]string{
		"":                                   "it is empty",
		"null":                               "holds no positions",
		good[:20]:                            "unexpected end of JSON input at byte 20",
		strings.Replace(good, ":1", ":x", 1): `"x" is not a sequence number`,
		`{"format":3}`:                       "has format 3",
		`{"0":"00000000000000aa/snapshot"}`:  "from history 00000000000000aa",
	} {
		replace(text)
		err := Run(t.Context(), opts, io.Discard)
		if err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), opts.PositionFile) {
			t.Errorf("want %q, got %v", want, err)
		}
		if after, _ := os.ReadFile(opts.PositionFile); string(after) != text {
			t.Errorf("%q was overwritten", text)
		}
	}
}

func FuzzPositionFile(f *testing.F) {
	f.Add([]byte("\ufeff{\r\n\"0\":\"00000000000000aa/snapshot\"}"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if stored, err := parsePositions(raw); err == nil && len(stored.Positions) == 0 {
			t.Fatal("accepted a file with no positions")
		}
	})
}
