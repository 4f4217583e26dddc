// Package upgrade checks that a cluster keeps all that it had when it moves to a later release.
//
// Write runs on the earlier release. It fills the cluster, and leaves in a folder of notes what that release itself
// answered. Check runs on the later one, and needs only the notes. So the benchmark can run both releases in turn,
// and a test can start from an archive.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/client"
	"example.com/baton/internal/testing/testcluster"
)

// The files of the notes.
const (
	backupFolder  = "backup"
	backupKeys    = "backup-keys" // what reads gave when the backup was taken
	finalKeys     = "keys"        // and at the end
	positionFile  = "positions"
	unreadChanges = "unread" // all that follows the positions of that file, and of the named consumer
)

const (
	prefix     = "kept:"
	tailPrefix = "tail:"
	consumer   = "reader"
	groups     = 32
)

// Each round is run once for each group of keys, whose prefix stands in for the @.
var rounds = [3]string{`
	SET @string text | SET @counter 41 | SET @gone x | SET @held x PXAT 4102444800000 | HSET @hash a 1 b 2
	SADD @set a b | ZADD @zset 1 a 2.5 b | RPUSH @list a b c | SET @binary ` + "\x00\xff\xfe", `
	INCR @counter | DEL @gone | HDEL @hash a | SREM @set a | ZINCRBY @zset 9 a | LPOP @list | SETRANGE @string 6 x`, `
	APPEND @string ! | PEXPIREAT @hash 4102444800001 | HSET @hash c 3 | SADD @set c | ZADD @zset -inf c
	LINSERT @list BEFORE c x | PERSIST @held | PEXPIREAT @list 4102444800002 | RENAME @binary @renamed`,
}

// Write fills a running cluster. fill is called once the backup has been taken, to add bulk or to have history trimmed.
func Write(ctx context.Context, c *testcluster.Cluster, notes string, fill func() error) error {
	app := connect(c)
	defer app.Close()
	at := func(name string) string { return filepath.Join(notes, name) }
	cli := func(args ...string) func() error {
		return func() error { _, err := c.RunCLI(ctx, args...); return err }
	}
	note := func(name string, read func() (string, error)) func() error {
		return func() error {
			text, err := read()
			return errors.Join(err, os.WriteFile(at(name), []byte(text), 0o600))
		}
	}
	keys := func() (string, error) { return readKeys(ctx, app) }
	round := func(i int) func() error { return func() error { return writeRound(ctx, app, rounds[i]) } }
	for _, step := range []func() error{
		func() error { return os.MkdirAll(notes, 0o700) },
		round(0), cli("backup", at(backupFolder)), note(backupKeys, keys), fill,
		cli(following("--name", consumer)...), cli(following("--position-file", at(positionFile))...),
		round(1), func() error { return Pad(ctx, c, 400<<10) }, // so that some unread changes are in history files
		round(2), note(finalKeys, keys),
		note(unreadChanges, func() (string, error) { return followFromFile(ctx, c, notes) }),
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func connect(c *testcluster.Cluster) *redis.ClusterClient {
	return redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs(), ReadTimeout: 20 * time.Second})
}

func writeRound(ctx context.Context, app *redis.ClusterClient, commands string) error {
	for group := range groups {
		for command := range strings.FieldsFuncSeq(commands, func(r rune) bool { return r == '|' || r == '\n' }) {
			var args []any
			for word := range strings.FieldsSeq(command) {
				args = append(args, strings.Replace(word, "@", fmt.Sprintf("%s{%d}", prefix, group*group*37), 1))
			}
			if err := app.Do(ctx, args...).Err(); err != nil {
				return fmt.Errorf("%q: %w", args, err)
			}
		}
	}
	return nil
}

// Pad adds that many bytes to the history, and little to the keys.
func Pad(ctx context.Context, c *testcluster.Cluster, bytes int) error {
	app, value := connect(c), strings.Repeat("x", 4<<10)
	defer app.Close()
	for i := range bytes / len(value) {
		if err := app.Set(ctx, "pad:"+strconv.Itoa(i%groups), value, 0).Err(); err != nil {
			return err
		}
	}
	return nil
}

// Crash kills all nodes while the first has writes in its journal that the others have not saved.
func Crash(ctx context.Context, c *testcluster.Cluster) error {
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", c.Node(0).Addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	var pipeline []byte
	for i := range groups {
		pipeline = client.AppendCommand(pipeline, "INCR", tailPrefix+strconv.Itoa(i))
	}
	for _, n := range c.Except(c.Node(0)) {
		n.Freeze()
	}
	_, err = conn.Write(pipeline)
	time.Sleep(100 * time.Millisecond) // no reply can say that they have reached the disk
	testcluster.KillAtOnce(c.Nodes()...)
	return err
}
