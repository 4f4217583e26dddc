package follow

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/testing/changestest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// eachKeeper runs a test once with a position file and once with a name.
func eachKeeper(t *testing.T, test func(*testing.T, *changestest.Cluster, Options)) {
	for _, keeper := range []string{"file", "name"} {
		t.Run(keeper, func(t *testing.T) {
			t.Parallel()
			cluster, opts := setUp(t)
			if keeper == "file" {
				opts.PositionFile = filepath.Join(t.TempDir(), "at")
			} else {
				opts.Name = "n"
			}
			test(t, cluster, opts)
		})
	}
}

var channels = map[string]func() (r, w *os.File){
	"pipe": func() (r, w *os.File) {
		r, w, err := os.Pipe()
		return must(r, err), w
	},
	"socket": func() (r, w *os.File) {
		fds := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0))
		return os.NewFile(uintptr(fds[0]), "r"), os.NewFile(uintptr(fds[1]), "w")
	},
}

// start runs the command in the background, and returns a function that waits for it.
func start(ctx context.Context, t *testing.T, opts Options, out io.Writer) func() error {
	done := make(chan error, 1)
	go func() { done <- Run(ctx, opts, out) }()
	return func() error {
		select {
		case err := <-done:
			return err
		case <-time.After(30 * time.Second):
			t.Fatal("it does not stop")
			return nil
		}
	}
}

func TestWhatADeadReaderLeftComesAgain(t *testing.T) {
	for kind, open := range channels {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			eachKeeper(t, func(t *testing.T, cluster *changestest.Cluster, opts Options) {
				cluster.Write(0, changestest.Put("a", "1"))
				r, w := open()
				defer w.Close()
				wait := start(t.Context(), t, opts, w)
				must(r.Read(make([]byte, 1)))
				time.Sleep(2 * saveEvery)
				r.Close()
				if wait() == nil {
					t.Error("the command succeeded")
				}

				r, w = open()
				defer r.Close()
				done := make(chan error, 1)
				go func() { done <- Run(t.Context(), opts, w); w.Close() }()
				if text, err := must(io.ReadAll(r)), <-done; err != nil || string(text) != "p0 #1 put \"a\" \"1\"\n" {
					t.Fatalf("got %q and %v", text, err)
				}
				expect(t, opts)
			})
		})
	}
}

func TestStopsWhileBlockedWithWholeLinesAndSavesWhatWasTaken(t *testing.T) {
	for _, valueBytes := range []int{1000, 10_000} { // on either side of an atomic write
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			t.Parallel()
			eachKeeper(t, func(t *testing.T, cluster *changestest.Cluster, opts Options) {
				r, w := channels["pipe"]()
				defer r.Close()
				endless := opts
				endless.UntilNow = false
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				wait := start(ctx, t, endless, w)
				cluster.Write(0, changestest.Put("taken", "1"))
				must(r.Read(make([]byte, 100)))

				const count = 300
				for range count {
					cluster.Write(0, changestest.Put("left", strings.Repeat("v", valueBytes)))
				}
				must(r.Read(make([]byte, 1)))
				stop()
				if err := wait(); err != nil {
					t.Fatal(err)
				}
				w.Close()
				if left := must(io.ReadAll(r)); !bytes.HasSuffix(left, []byte("\n")) || bytes.Count(left, []byte("\n")) == count {
					t.Errorf("the pipe was not blocked, or ends in a torn line: %q", left[max(0, len(left)-20):])
				}

				var again bytes.Buffer
				if err := Run(t.Context(), opts, &again); err != nil {
					t.Fatal(err)
				}
				if text := again.String(); strings.Count(text, "left") != count || strings.Contains(text, "taken") {
					t.Errorf("the next run printed %d lines: %.40s", strings.Count(text, "\n"), text)
				}
			})
		})
	}
}

func TestTornLineIsRemovedAndOtherTextKept(t *testing.T) {
	cluster, opts := setUp(t)
	cluster.Write(0, changestest.Put("a", "1"))
	path := filepath.Join(t.TempDir(), "out")
	runAfter := func(text string, flags int) string {
		out := must(os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|flags, 0o600))
		defer out.Close()
		must(out.WriteString(text))
		if err := Run(t.Context(), opts, out); err != nil {
			t.Fatal(err)
		}
		return string(must(os.ReadFile(path)))
	}
	for _, opts.JSON = range []bool{false, true} {
		line := runAfter("", 0)
		for cut := range len(line) {
			if got := runAfter(line+line[:cut], []int{0, os.O_APPEND}[cut%2]); got != line+line {
				t.Fatalf("after a cut at %d the file holds %q", cut, got)
			}
		}
		if got := runAfter(line+line[:len(line)-1]+strings.Repeat("v", 200_000), os.O_APPEND); got != line+line {
			t.Errorf("after a long torn line the file holds %d bytes", len(got))
		}
		for _, other := range []string{"notes", `{"type":"other"}`} {
			if got := runAfter(other, 0); got != other+"\n"+line {
				t.Errorf("the file holds %q", got)
			}
		}
	}
}
