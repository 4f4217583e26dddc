package settings

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
)

type example struct {
	dir, config, passwordFile Path
	zone                      string
	workers                   int
	limit                     Size
	join                      Addrs
	*Memory
}

func load(args ...string) (e *example, err error) {
	e, flags := new(example), pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.Var(&e.dir, "dir", "")
	flags.Var(&e.config, "config", "")
	flags.Var(&e.passwordFile, "password-file", "")
	flags.StringVar(&e.zone, "zone", "", "")
	flags.IntVar(&e.workers, "workers", 0, "")
	flags.Var(&e.limit, "memory-limit", "")
	flags.Var(&e.join, "join", "")
	if err = flags.Parse(args); err == nil {
		e.Memory, err = Load(flags)
	}
	return e, err
}

// start loads and saves, as a node's start does.
func start(t *testing.T, args ...string) *example {
	t.Helper()
	e, err := load(args...)
	if err == nil {
		err = e.Save()
	}
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func write(t *testing.T, path, text string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestBareRestartRepeatsTheLastStartAndSeesEdits(t *testing.T) {
	dir := t.TempDir()
	config := write(t, filepath.Join(t.TempDir(), "baton.yaml"), "zone: file\nworkers: 1\nmemory-limit: 1GiB\njoin: [a:1, b:2-3]\n")
	t.Setenv("BATON_ZONE", "env")
	t.Setenv("BATON_WORKERS", "2")
	first := start(t, "--dir", dir, "--config", config, "--zone", "flag")
	t.Setenv("BATON_ZONE", "")
	t.Setenv("BATON_WORKERS", "")
	for _, e := range []*example{first, start(t, "--dir", dir), start(t, "--dir", dir)} {
		if e.zone != "flag" || e.workers != 2 || e.limit != 1<<30 || e.join.String() != "a:1,b:2,b:3" {
			t.Fatalf("got %+v", e)
		}
	}

	write(t, config, "zone: edited\nmemory-limit: 2GiB\n")
	if e := start(t, "--dir", dir); e.zone != "flag" || e.limit != 2<<30 || e.join != nil {
		t.Fatalf("after an edit: got %+v", e)
	}
	for _, e := range []*example{start(t, "--dir", dir, "--config", config), start(t, "--dir", dir)} {
		if e.zone != "edited" || e.workers != 2 {
			t.Fatalf("after naming the file again: got %+v", e)
		}
	}
}

func TestPasswordFromVariableSurvivesRestartAndMove(t *testing.T) {
	dir, moved := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	start(t, "--dir", dir, "--password-file", write(t, filepath.Join(t.TempDir(), "old"), "old"))
	t.Setenv("BATON_PASSWORD", " new one ")
	first := start(t, "--dir", dir)
	if got, err := Secret("password", first.passwordFile); got != " new one " || err != nil {
		t.Fatalf("got %q, %v", got, err)
	}
	t.Setenv("BATON_PASSWORD", "")
	start(t, "--dir", dir)
	if err := os.Rename(dir, moved); err != nil {
		t.Fatal(err)
	}
	e := start(t, "--dir", moved)
	if got, err := Secret("password", e.passwordFile); got != " new one " || err != nil {
		t.Fatalf("after a move: got %q, %v", got, err)
	}
	if info, err := os.Stat(e.passwordFile.String()); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the password's file is not private: %v, %v", info, err)
	}
	if text, err := ReadText(filepath.Join(moved, MemoryFile)); err != nil || strings.Contains(text, "new one") {
		t.Errorf("the settings hold the password: %s, %v", text, err)
	}
}

func TestUnreadableMemoryIsRefusedWithTheRemedy(t *testing.T) {
	dir := t.TempDir()
	write(t, filepath.Join(dir, MemoryFile), "")
	if _, err := load("--dir", dir); err == nil || !strings.Contains(err.Error(), "delete it") {
		t.Errorf("got %v", err)
	}
}

func TestFixedSettingCannotChange(t *testing.T) {
	dir := t.TempDir()
	e := start(t, "--dir", dir)
	if err := errors.Join(e.Fix("workers"), e.Save()); err != nil {
		t.Fatal(err)
	}
	for workers, ok := range map[string]bool{"0": true, "3": false} {
		e, err := load("--dir", dir, "--workers", workers)
		if err := errors.Join(err, e.Fix("workers")); (err == nil) != ok {
			t.Errorf("--workers %s: got %v", workers, err)
		}
	}
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	utf16 := func(bom unicode.BOMPolicy, text string) string {
		encoded, _ := unicode.UTF16(unicode.LittleEndian, bom).NewEncoder().String(text)
		return encoded
	}
	const plain = "zone: zürich\r\npassword-file: pw\r\n"
	for name, text := range map[string]string{
		"crlf.yaml": plain, "bom.YML": "\uFEFF" + plain, "wide.yaml": utf16(unicode.UseBOM, plain),
		"bom.json": "\uFEFF" + `{"zone": "zürich", "password-file": "pw"}`, "a.toml": "zone = 'zürich'\r\npassword-file = 'pw'",
	} {
		dir := t.TempDir()
		write(t, filepath.Join(dir, "pw"), utf16(unicode.UseBOM, "hunter2\r\n"))
		e := start(t, "--dir", t.TempDir(), "--config", write(t, filepath.Join(dir, name), text))
		if password, err := Secret("password", e.passwordFile); e.zone != "zürich" || password != "hunter2" {
			t.Errorf("%s: got %q, %q, %v", name, e.zone, password, err)
		}
	}
	for text, want := range map[string]string{
		utf16(unicode.IgnoreBOM, plain): "byte order mark",
		"zone: z\xfcrich":               "UTF-8",
		"zoen: a":                       `unknown setting "zoen"`,
		"zoen:":                         `unknown setting "zoen"`,
		"memory-limit:":                 `memory-limit: it has no value`,
		"zone: 1.10":                    "zone: want text",
		"zone: a\nzone: b":              "already defined",
		"workers: 1.5":                  `workers: bad value "1.5": want a whole number`,
		"memory-limit: 1,5GB":           "memory-limit: bad value",
		"password: hunter2":             "password-file",
		"join: [a]":                     `join: bad value "a"`,
		strings.Repeat("#", 2<<20):      "larger than",
	} {
		_, err := load("--dir", t.TempDir(), "--config", write(t, filepath.Join(t.TempDir(), "c.yaml"), text))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%.40q: got %v, want %q", text, err, want)
		}
	}
}

func TestAddrs(t *testing.T) {
	for text, want := range map[string]string{
		"a:1, b:2,a:1": "a:1,b:2", "my-host:7-9": "my-host:7,my-host:8,my-host:9", "[::1]:5-6": "[::1]:5,[::1]:6",
		"a": "", "7000": "", "a:0": "", "a:65536": "", "a:9-7": "", "a:1-65535": "", "redis://a:1": "", "a:": "",
	} {
		var got Addrs
		if err := got.Set(text); (err != nil) != (want == "") || err == nil && got.String() != want {
			t.Errorf("%q: got %q, %v", text, got, err)
		}
	}
}

// What is remembered is what String returns, so it must parse to the same value.
func FuzzValuesRoundTrip(f *testing.F) {
	for _, seed := range []string{"1.5GB", "256MiB", "1025", "a:1-3,[::1]:2"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var size, sizeAgain Size
		if size.Set(text) == nil && (sizeAgain.Set(size.String()) != nil || size != sizeAgain) {
			t.Errorf("%q is %d, then %d", text, size, sizeAgain)
		}
		var addrs, addrsAgain Addrs
		if addrs.Set(text) == nil && (addrsAgain.Set(addrs.String()) != nil || !slices.Equal(addrs, addrsAgain)) {
			t.Errorf("%q is %q, then %q", text, addrs, addrsAgain)
		}
	})
}

func FuzzConfigFile(f *testing.F) {
	f.Add("zone: a\njoin: [a:1]\nworkers: 3")
	f.Fuzz(func(t *testing.T, text string) {
		dir := t.TempDir()
		first, err := load("--dir", dir, "--config", write(t, filepath.Join(dir, "c.yaml"), text))
		if err != nil {
			return
		}
		if err := first.Save(); err != nil {
			t.Fatal(err)
		}
		if again := start(t, "--dir", dir); again.zone != first.zone || again.workers != first.workers || again.limit != first.limit {
			t.Errorf("%+v restarted as %+v", first, again)
		}
	})
}
