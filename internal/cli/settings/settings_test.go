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
	dir, config, passwordFile, usersFile Path
	zone                                 string
	workers                              int
	limit                                Size
	join                                 Addrs
	*Memory
}

func load(args ...string) (e *example, err error) {
	e, flags := declare()
	if err = flags.Parse(args); err == nil {
		e.Memory, err = Load(flags)
	}
	return e, err
}

func declare() (*example, *pflag.FlagSet) {
	e, flags := new(example), pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.Var(&e.usersFile, "users-file", "")
	flags.Var(&e.dir, "dir", "")
	flags.Var(&e.config, "config", "")
	flags.Var(&e.passwordFile, "password-file", "")
	flags.StringVar(&e.zone, "zone", "", "")
	flags.IntVar(&e.workers, "workers", 0, "")
	flags.Var(&e.limit, "memory-limit", "")
	flags.Var(&e.join, "join", "")
	UseDecimal(flags)
	return e, flags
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
	t.Setenv("BATON_PASSWORD", "new one")
	first := start(t, "--dir", dir)
	if got, err := Secret("password", first.passwordFile); got != "new one" || err != nil {
		t.Fatalf("got %q, %v", got, err)
	}
	t.Setenv("BATON_PASSWORD", "")
	start(t, "--dir", dir)
	if err := os.Rename(dir, moved); err != nil {
		t.Fatal(err)
	}
	e := start(t, "--dir", moved)
	if got, err := Secret("password", e.passwordFile); got != "new one" || err != nil {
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
		"crlf.yaml": plain, "cr.toml": "zone = 'zürich'\rpassword-file = 'pw'\r", "bom.YML": "\uFEFF" + plain, "wide.yaml": utf16(unicode.UseBOM, plain),
		"bom.json": "\uFEFF" + `{"zone": "zürich", "password-file": "pw"}`, "a.toml": "zone = 'zürich'\r\npassword-file = 'pw'",
	} {
		dir := t.TempDir()
		write(t, filepath.Join(dir, "pw"), utf16(unicode.UseBOM, "hunter2\r\n \r\n"))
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
		"zone: {a: b}":                  "zone: want one plain value",
		"zone: a\nZone: b":              "already defined",
		"zone: a\n---\nusers-file: u":   "line 2: a second YAML document",
		"workers=4":                     "want lines such as",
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

func TestValuesMeanWhatTheySpell(t *testing.T) {
	for name, text := range map[string]string{
		"a.yaml": "---\nZone: 1.10\nworkers: 010\nmemory-limit: 1e9\n---\n# nothing more\n",
		"a.json": `{"zone": 1.10, "workers": "010", "memory-limit": 1e9}`,
		"a.toml": "zone = '1.10'\nworkers = 10\nmemory-limit = 1e9",
	} {
		if e := start(t, "--dir", t.TempDir(), "--config", write(t, filepath.Join(t.TempDir(), name), text)); e.zone != "1.10" || e.workers != 10 || e.limit != 1e9 {
			t.Errorf("%s: got %+v", name, e)
		}
	}
	t.Setenv("BATON_WORKERS", "010")
	if variable, flag := start(t, "--dir", t.TempDir()), start(t, "--dir", t.TempDir(), "--workers", "0020"); variable.workers != 10 || flag.workers != 20 {
		t.Errorf("the variable gave %d, and the flag %d", variable.workers, flag.workers)
	}
	for _, c := range [][3]string{
		{"a.toml", "zone = 1.10", "zone: want text"},
		{"a.toml", "\nzone = a", "line 2"},
		{"a.json", `{"zone": "a", "zone": "b"}`, "already defined"},
		{"a.json", "{}\n{\"users-file\": \"u\"}", "line 2: invalid character '{' after top-level value"},
	} {
		if _, err := load("--dir", t.TempDir(), "--config", write(t, filepath.Join(t.TempDir(), c[0]), c[1])); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q: got %v", c, err)
		}
	}
}

func TestNothingUnseenSlipsIntoAPassword(t *testing.T) {
	for _, password := range []string{"hunter2 ", " hunter2", "hunter2\t", "hunter2\u00a0", "hunter2\u200b"} {
		_, fromFile := Secret("password", Path(write(t, filepath.Join(t.TempDir(), "pw"), password+"\r\n")))
		t.Setenv("BATON_PASSWORD", password)
		_, fromVariable := load("--dir", t.TempDir())
		for _, err := range []error{fromFile, fromVariable} {
			if err == nil || !strings.Contains(err.Error(), "ends with a space") || strings.Contains(err.Error(), "hunter2") {
				t.Errorf("%q: got %v", password, err)
			}
		}
	}
}

func TestLoginsAreReplacedWhole(t *testing.T) {
	elsewhere := t.TempDir()
	users, config := write(t, filepath.Join(elsewhere, "users"), ""), filepath.Join(elsewhere, "c.yaml")
	for name, c := range map[string]struct {
		config        string
		args          []string
		keepsPassword bool
	}{
		"by a flag":                {"", []string{"--users-file", users}, false},
		"by the file, named again": {"users-file: users", []string{"--config", config}, false},
		"by an edit to the file":   {"users-file: users", nil, false},
		"not by other settings":    {"workers: 2", []string{"--config", config, "--zone", "a"}, true},
	} {
		dir := t.TempDir()
		t.Setenv("BATON_PASSWORD", "old")
		start(t, "--dir", dir, "--config", write(t, config, ""))
		t.Setenv("BATON_PASSWORD", "")
		write(t, config, c.config)
		for _, e := range []*example{start(t, append(c.args, "--dir", dir)...), start(t, "--dir", dir)} {
			_, onDisk := os.Stat(filepath.Join(dir, "password"))
			if password, err := Secret("password", e.passwordFile); err != nil || (password == "old") != c.keepsPassword || (onDisk == nil) != c.keepsPassword {
				t.Errorf("%s: the password is %q, %v; its file: %v", name, password, err, onDisk)
			}
		}
	}

	dir := t.TempDir()
	t.Setenv("BATON_PASSWORD", "both")
	start(t, "--dir", dir, "--config", write(t, config, "users-file: users"))
	t.Setenv("BATON_PASSWORD", "")
	if e := start(t, "--dir", dir); e.passwordFile == "" || e.usersFile == "" {
		t.Errorf("a bare restart lost one of two logins: %+v", e)
	}
	start(t, "--dir", dir, "--config", "", "--users-file", users)
	t.Setenv("BATON_PASSWORD", "new")
	if e := start(t, "--dir", dir); e.usersFile != "" || !slices.Equal(e.Forgotten, []string{"users-file"}) {
		t.Errorf("a password did not replace the users: %+v, %v", e, e.Forgotten)
	}
}

func TestNoFlippedBitChangesWhatAFolderRemembers(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("BATON_PASSWORD", "hunter2")
	start(t, "--dir", dir, "--zone", "a", "--workers", "3")
	t.Setenv("BATON_PASSWORD", "")
	for _, name := range []string{MemoryFile, "password", "password.sum"} {
		path := filepath.Join(dir, name)
		whole, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for bit := range 8 * len(whole) {
			flipped := slices.Clone(whole)
			flipped[bit/8] ^= 1 << (bit % 8)
			write(t, path, string(flipped))
			if e, err := load("--dir", dir); err == nil {
				if password, err := Secret("password", e.passwordFile); err == nil && (password != "hunter2" || e.zone != "a" || e.workers != 3) {
					t.Fatalf("%q was believed: %+v, %q", flipped, e, password)
				}
			}
		}
		write(t, path, string(whole))
	}
}

func TestADeletedLineIsForgotten(t *testing.T) {
	dir := t.TempDir()
	start(t, "--dir", dir, "--zone", "a", "--workers", "3")
	text, _ := ReadText(filepath.Join(dir, MemoryFile))
	write(t, filepath.Join(dir, MemoryFile), strings.Replace(text, `"workers": "3",`, "", 1))
	if e := start(t, "--dir", dir); e.workers != 0 || e.zone != "a" {
		t.Errorf("got %+v", e)
	}
}

func TestSettingsOfFormat1AreRecalled(t *testing.T) {
	dir := t.TempDir()
	write(t, filepath.Join(dir, "password"), "hunter2\n")
	write(t, filepath.Join(dir, MemoryFile), `{"password-file": "password", "workers": "3"}`)
	for range 2 {
		e := start(t, "--dir", dir)
		if password, err := Secret("password", e.passwordFile); password != "hunter2" || e.workers != 3 {
			t.Errorf("got %+v, %q, %v", e, password, err)
		}
	}
}

func TestReloadSeesEditsAndKeepsTheRest(t *testing.T) {
	dir, config := t.TempDir(), write(t, filepath.Join(t.TempDir(), "c.yaml"), "workers: 1\nzone: file")
	start(t, "--dir", dir, "--memory-limit", "1GiB")
	running := start(t, "--dir", dir, "--config", config, "--zone", "flag", "--join", "a:1-2")
	write(t, config, "workers: 2\nzone: edited")
	write(t, filepath.Join(dir, MemoryFile), "{}")
	e, flags := declare()
	if changed, err := running.Reload(flags); err != nil || !slices.Equal(changed, []string{"workers"}) || e.workers != 2 || e.zone != "flag" || e.limit != 1<<30 || len(e.join) != 2 {
		t.Errorf("got %+v, %v", e, err)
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
