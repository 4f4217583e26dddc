package upgrade

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

// Check fails unless the cluster has the keys of the notes and no damaged file, and gives both consumers just what they had not read.
// It moves the named consumer on, so it can be called only once.
func Check(ctx context.Context, c *testcluster.Cluster, notes string) error {
	unread, err := os.ReadFile(filepath.Join(notes, unreadChanges))
	if err != nil {
		return err
	}
	want, err := changesIn(string(unread), nil)
	if err != nil || len(want) < groups {
		return fmt.Errorf("the notes have %d unread changes: %w", len(want), err)
	}
	byFile, fileErr := changesIn(followFromFile(ctx, c, notes))
	byName, nameErr := changesIn(c.RunCLI(ctx, following("--name", consumer)...))
	return errors.Join(
		checkKeys(ctx, c, filepath.Join(notes, finalKeys)), checkTail(ctx, c), checkFiles(ctx, c),
		cmp.Or(fileErr, same("changes after the position file", byFile, want)),
		cmp.Or(nameErr, same("changes of the named consumer", byName, want)),
	)
}

// CheckBackup restores the backup of the notes to nodes that have no cluster yet, and fails unless they then have its keys.
func CheckBackup(ctx context.Context, c *testcluster.Cluster, notes string) error {
	if _, err := c.RunCLI(ctx, "restore", filepath.Join(notes, backupFolder)); err != nil {
		return err
	}
	return checkKeys(ctx, c, filepath.Join(notes, backupKeys))
}

func checkKeys(ctx context.Context, c *testcluster.Cluster, path string) error {
	app := connect(c)
	defer app.Close()
	want, noteErr := os.ReadFile(path)
	got, err := readKeys(ctx, app)
	return cmp.Or(noteErr, err, same("keys", strings.Split(got, "\n"), strings.Split(string(want), "\n")))
}

// checkTail allows each write that was in doubt at the Crash to be kept or lost, but alike in the keys and in the stream.
func checkTail(ctx context.Context, c *testcluster.Cluster) error {
	app := connect(c)
	defer app.Close()
	stream, err := c.RunCLI(ctx, "follow", "--until", "now", "--prefix", tailPrefix)
	for i := 0; i < groups && err == nil; i++ {
		key := tailPrefix + strconv.Itoa(i)
		var exists int64
		if exists, err = app.Exists(ctx, key).Result(); err == nil && int(exists) != strings.Count(stream, strconv.Quote(key)) {
			err = fmt.Errorf("EXISTS %s gives %d, and the stream is:\n%s", key, exists, stream)
		}
	}
	return err
}

// checkFiles fails if a node has taken a file for damaged. The other copies would hide that from the other checks.
func checkFiles(ctx context.Context, c *testcluster.Cluster) error {
	_, err := c.RunCLI(ctx, "scrub")
	for _, n := range c.Nodes() {
		log, logErr := n.Log()
		if err = errors.Join(err, logErr); strings.Contains(log, "a file is damaged") {
			err = errors.Join(err, fmt.Errorf("%s found a damaged file", n.Name))
		}
	}
	return err
}

func same[T comparable](what string, got, want []T) error {
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			return fmt.Errorf("%s: got %+v, want %+v", what, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("%s: got %d, want %d", what, len(got), len(want))
	}
	return nil
}

// readKeys returns a line for each key, with its type, deadline and value.
func readKeys(ctx context.Context, app *redis.ClusterClient) (string, error) {
	var mu sync.Mutex
	var keys []string
	err := app.ForEachMaster(ctx, func(ctx context.Context, node *redis.Client) error {
		scan := node.Scan(ctx, 0, prefix+"*", 10_000).Iterator()
		for key := range scan.Vals(ctx) {
			mu.Lock()
			keys = append(keys, key)
			mu.Unlock()
		}
		return scan.Err()
	})
	slices.Sort(keys)
	var lines strings.Builder
	for _, key := range slices.Compact(keys) {
		kind, typeErr := app.Type(ctx, key).Result()
		deadline, deadlineErr := app.Do(ctx, "PEXPIRETIME", key).Result()
		value, valueErr := readValue(ctx, app, kind, key)
		err = cmp.Or(err, typeErr, deadlineErr, valueErr)
		fmt.Fprintf(&lines, "%s %s %v %q\n", key, kind, deadline, fmt.Sprint(value))
	}
	return lines.String(), err
}

func readValue(ctx context.Context, app *redis.ClusterClient, kind, key string) (any, error) {
	switch kind {
	case "hash":
		return app.HGetAll(ctx, key).Result()
	case "set":
		return app.SMembersMap(ctx, key).Result()
	case "zset":
		return app.ZRangeWithScores(ctx, key, 0, -1).Result()
	case "list":
		return app.LRange(ctx, key, 0, -1).Result()
	}
	return app.Get(ctx, key).Result()
}

func following(flags ...string) []string {
	return append([]string{"follow", "--until", "now", "--json", "--prefix", prefix}, flags...)
}

// followFromFile reads on from a copy of the position file, which so stays where it is.
func followFromFile(ctx context.Context, c *testcluster.Cluster, notes string) (string, error) {
	path := filepath.Join(notes, positionFile)
	positions, err := os.ReadFile(path)
	if err = cmp.Or(err, os.WriteFile(path+"-copy", positions, 0o600)); err != nil {
		return "", err
	}
	defer os.Remove(path + "-copy")
	return c.RunCLI(ctx, following("--position-file", path+"-copy")...)
}

// change has the fields of a JSON line that the first release documented.
type change struct {
	Type, Branch, Op, Key, Encoding    string
	ValueType                          string `json:"value_type"`
	Value                              rawJSON
	Partition                          int
	Seq, Deadline, Time, Index, Remove int64
	Last                               bool
}

type rawJSON string

func (r *rawJSON) UnmarshalJSON(text []byte) error { *r = rawJSON(text); return nil }

// changesIn parses the output of baton follow, by partition. It keeps rollbacks and snapshots, which then match nothing.
func changesIn(output string, err error) (changes []change, _ error) {
	for line := range strings.Lines(output) {
		var c change
		if err = cmp.Or(err, json.Unmarshal([]byte(line), &c)); c.Type != "end" {
			changes = append(changes, c)
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return a.Partition - b.Partition })
	return changes, err
}
