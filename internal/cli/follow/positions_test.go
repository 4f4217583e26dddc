package follow

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/changestest"
)

func TestRunForOnePartitionKeepsTheOthersPositions(t *testing.T) {
	cluster, opts := setUp(t)
	opts.From, opts.PositionFile = changes.Now, filepath.Join(t.TempDir(), "at")
	expect(t, opts)
	cluster.Write(0, changestest.Put("a", "1"))
	cluster.Write(1, changestest.Put("b", "2"))
	first, second := opts, opts
	first.Partitions, second.Partitions = []int{0}, []int{1}
	expect(t, first, `p0 #1 put "a" "1"`)
	expect(t, opts, `p1 #1 put "b" "2"`)

	// Nor does a run undo what another saves meanwhile.
	cluster.Write(0, changestest.Put("c", "3"))
	cluster.Write(1, changestest.Put("d", "4"))
	if err := Run(t.Context(), first, writerFunc(func(b []byte) (int, error) { return len(b), Run(t.Context(), second, io.Discard) })); err != nil {
		t.Fatal(err)
	}
	expect(t, opts)
}

func TestResetIsSavedBeforeItIsPrinted(t *testing.T) {
	cluster, opts := setUp(t)
	opts.PositionFile = filepath.Join(t.TempDir(), "at")
	cluster.Write(0, changestest.Put("a", "1"))
	expect(t, opts, `p0 #1 put "a" "1"`)
	cluster.Write(0, changestest.Put("b", "2"))
	cluster.Trim(0)
	var atFirstLine []byte
	if err := Run(t.Context(), opts, writerFunc(func([]byte) (int, error) {
		atFirstLine = must(os.ReadFile(opts.PositionFile))
		return 0, io.ErrShortWrite
	})); err == nil {
		t.Fatal("no error")
	}
	for _, text := range [][]byte{atFirstLine, must(os.ReadFile(opts.PositionFile))} {
		if strings.Count(string(text), "/snapshot") != 1 {
			t.Errorf("the file holds %s", text)
		}
	}
	if err := Run(t.Context(), opts, io.Discard); err != nil {
		t.Fatal(err)
	}
	expect(t, opts)
}

func TestFileOfFormat1OpensAndThenKeepsItsPrefixes(t *testing.T) {
	cluster, opts := setUp(t)
	cluster.Write(0, changestest.Put("a", "1"))
	consumer := must(changes.Follow(t.Context(), opts.Config))
	defer consumer.Close()
	must(consumer.Poll(t.Context()))
	opts.PositionFile, opts.Prefixes = filepath.Join(t.TempDir(), "at"), []string{"a", "\xff"}
	if err := os.WriteFile(opts.PositionFile, must(json.MarshalIndent(consumer.Positions(), "", "")), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster.Write(0, changestest.Put("a", "2"))
	expect(t, opts, `p0 #2 put "a" "2"`)

	for _, opts.Prefixes = range [][]string{nil, {"a"}, {"a", "\xfe"}} {
		if err := Run(t.Context(), opts, io.Discard); err == nil || !strings.Contains(err.Error(), `is for the prefixes ["a" "\xff"]`) {
			t.Errorf("%q: got %v", opts.Prefixes, err)
		}
	}
	opts.Prefixes = []string{"\xff", "a"}
	expect(t, opts)
}

func TestRunForDatabase0KeepsTheOtherDatabasesPositions(t *testing.T) {
	_, opts := setUp(t)
	opts.PositionFile = filepath.Join(t.TempDir(), "at")
	expect(t, opts)
	const database1 = 2 // its partition
	file := must(openPositionFile(opts.PositionFile, &changes.Config{Databases: []int{0, 1}}))
	file.positions[database1] = file.positions[0]
	if err := file.write(t.Context()); err != nil {
		t.Fatal(err)
	}
	expect(t, opts)
	if _, kept := must(file.read()).Positions[database1]; !kept {
		t.Error("the position is gone, so a later run with --from now would skip changes")
	}
}

// The partition's log then begins with the loss, so no branch of it shows that the sink has yet to be told.
func TestARollbackOfAPartitionThatStartsEmptyOutlivesItsRun(t *testing.T) {
	cluster, opts := setUp(t)
	opts.PositionFile = filepath.Join(t.TempDir(), "at")
	cluster.Write(0, changestest.Put("lost", "1"))
	expect(t, opts, `p0 #1 put "lost" "1"`)
	cluster.Lose(0)
	_ = Run(t.Context(), opts, writerFunc(func([]byte) (int, error) { return 0, io.ErrShortWrite }))
	cluster.Write(0, changestest.Put("new", "1"))
	expect(t, opts, `p0 #0 rollback rewound`, `p0 #1 put "new" "1"`)
	expect(t, opts)
}

// overlappingRuns returns a function that starts a run on one position file.
func overlappingRuns(t *testing.T) func() *positionFile {
	path := filepath.Join(t.TempDir(), "positions")
	return func() *positionFile {
		f, err := openPositionFile(path, &changes.Config{})
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
}

func save(t *testing.T, f *positionFile, token uint64, partition int, seq uint64) error {
	f.token, f.positions = token, changes.Positions{partition: {History: 1, Branch: 1, Seq: seq}}
	return f.write(t.Context())
}

func TestARunSavesNoPositionOfAPartitionThatALaterRunHasTaken(t *testing.T) {
	start := overlappingRuns(t)
	first := start()
	if err := errors.Join(save(t, first, 1, 0, 10), save(t, start(), 2, 1, 5), save(t, first, 1, 0, 20), save(t, start(), 3, 0, 20)); err != nil {
		t.Fatal(err)
	}
	if err := save(t, first, 1, 0, 30); err == nil || start().positions[0].Seq != 20 {
		t.Errorf("a run that sinks ignore got %v, and left %v", err, start().positions)
	}
}

func TestARunDoesNotBringBackAPositionThatWasTakenBackAsItStarted(t *testing.T) {
	start := overlappingRuns(t)
	first := start()
	if err := save(t, first, 1, 0, 10); err != nil {
		t.Fatal(err)
	}
	second := start()
	if err := save(t, first, 1, 0, 0); err != nil {
		t.Fatal(err)
	}
	if err := save(t, second, 2, 0, 10); err == nil || start().positions[0].Seq != 0 {
		t.Errorf("got %v, and left %v", err, start().positions)
	}
}

func TestARunSavesNothingOnceALaterRunHasDroppedTheOwners(t *testing.T) {
	first := overlappingRuns(t)()
	saveErr := save(t, first, 1, 0, 10)
	stored, readErr := first.read()
	stored.Owners, stored.Token = nil, 2 // as v0.4.0 does
	text, err := json.Marshal(stored)
	if err := errors.Join(saveErr, readErr, err, os.WriteFile(first.path, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	if save(t, first, 1, 0, 20) == nil {
		t.Error("a run that sinks may ignore has saved its position")
	}
}

func TestARunKilledOnARestoreIsRolledBackByTheOriginal(t *testing.T) {
	original, opts := setUp(t)
	restored, there := setUp(t)
	opts.PositionFile = filepath.Join(t.TempDir(), "at")
	there.PositionFile = opts.PositionFile
	original.Write(0, changestest.Put("a", "1"))
	original.Write(0, changestest.Put("b", "2"))
	expect(t, opts, `p0 #1 put "a" "1"`, `p0 #2 put "b" "2"`)
	restored.RestoreData(original)
	restored.Rewind(0, 1)
	restored.Write(0, changestest.Put("abandoned", "2"))
	_ = Run(t.Context(), there, writerFunc(func([]byte) (int, error) { return 0, io.ErrShortWrite }))
	expect(t, opts, `p0 #1 rollback rewound`, `p0 #2 put "b" "2"`)
	expect(t, opts)
}
