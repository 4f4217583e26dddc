package e2e_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
	"example.com/baton/internal/testing/upgrade"
)

var writeFormat = flag.Bool("write-format", false, "add testdata/format-N.zip for the current format version")

// A format's archive holds a killed node's folder (n0/), a backup of it (backup/), and what its
// streams had delivered (changes).
func formatArchive(version int) string { return fmt.Sprintf("testdata/format-%d.zip", version) }

// The archives' data is written in three rounds, which end up in snapshots, segments and the journal.
var formatRounds = [3]string{`
	SET string text | SET counter 41 | SET gone x | SET held x PXAT 4102444800000
	HSET hash a 1 b 2 | SADD set a b | ZADD zset 1 a 2.5 b | RPUSH list a b c`, `
	INCR counter | DEL gone | HDEL hash a | SREM set a | ZINCRBY zset 9 a | LPOP list`, `
	APPEND string ! | PEXPIREAT hash 4102444800001 | HSET hash c 3 | SADD set c | ZADD zset -1 c | LINSERT list BEFORE c x`,
}

// What reads find in the end, and in the backup, which is taken after the first round.
var formatReads = map[string][2]string{
	"GET string": {"text!", "text"}, "GET counter": {"42", "41"}, "EXISTS gone": {"0", "1"},
	"PEXPIRETIME held": {"4102444800000", "4102444800000"}, "PEXPIRETIME hash": {"4102444800001", "-1"},
	"HGETALL hash": {"map[b:2 c:3]", "map[a:1 b:2]"}, "SMISMEMBER set a b c": {"[0 1 1]", "[1 1 0]"},
	"ZRANGE zset 0 -1 WITHSCORES": {"[[c -1] [b 2.5] [a 10]]", "[[a 1] [b 2.5]]"}, "LRANGE list 0 -1": {"[b x c]", "[a b c]"},
	"LLEN filler": {"600", "300"},
}

// What format 2 added is written to a database of its own, in each round, so that database 0 is alike in all archives.
func writeAdditions(t *testing.T, c *testcluster.Cluster, round int) {
	conn, n := wire.Dial(t, c.Node(0).Addr, 2), strconv.Itoa(round)
	conn.Want("+OK", "SELECT", "3")
	conn.Want(":0", "SETBIT", "bitmap", strconv.Itoa(8000-round), "1") // an overwrite, after the first round
	conn.Want(":1", "HSETEX", "fields", "PXAT", "410244480000"+n, "FIELDS", "1", n, "held")
	conn.Want(":1", "HSETEX", "fields", "PX", "1", "FIELDS", "1", "brief", "held")
	conn.Want(":0", "PUBLISH", "channel", n)
	const partition = "6" // of database 3
	id := conn.Call("ONCE.OPEN", "1", partition).Parts[2].Text
	conn.Call("ONCE.WRITE", "2", partition, "2", id, "1", "1", "2", "INCR", "tagged")
}

func checkAdditions(t *testing.T, c *testcluster.Cluster, rounds int) {
	conn, last := wire.Dial(t, c.Node(0).Addr, 2), strconv.Itoa(rounds-1)
	conn.Want("+OK", "SELECT", "3")
	conn.Want(fmt.Sprint(":", rounds), "BITCOUNT", "bitmap")
	conn.Want(fmt.Sprint(":", rounds), "INCRBY", "tagged", "0")
	conn.Want(":0", "HEXISTS", "fields", "brief")
	conn.Want("*[:410244480000"+last+"]", "HPEXPIRETIME", "fields", "FIELDS", "1", last)
}

// Format 4 added Redis streams. Each round logs every kind of row, a removal and a cut.
func writeTimeline(t *testing.T, c *testcluster.Cluster, round int) {
	conn, n := wire.Dial(t, c.Node(0).Addr, 2), strconv.Itoa(round+1)
	conn.Want("+OK", "SELECT", "3")
	conn.Want("+OK", "XGROUP", "CREATE", "jobs", "g"+n, "$", "MKSTREAM")
	for _, id := range []string{n + "-1", n + "-2", n + "-3", n + "-4"} {
		conn.Want(`$"`+id+`"`, "XADD", "jobs", "MAXLEN", "3", id, "n", n)
	}
	conn.Want("*[*[…", "XREADGROUP", "GROUP", "g"+n, "ann", "COUNT", "2", "STREAMS", "jobs", ">")
	conn.Want(":1", "XACK", "jobs", "g"+n, n+"-2")
	conn.Want(":1", "XDEL", "jobs", n+"-2")
}

func checkTimeline(t *testing.T, c *testcluster.Cluster, rounds int) {
	conn, last := wire.Dial(t, c.Node(0).Addr, 2), strconv.Itoa(rounds)
	conn.Want("+OK", "SELECT", "3")
	for round := 1; round <= rounds; round++ {
		conn.Want(fmt.Sprintf(`*[:1 $"%d-3" $"%[1]d-3" *[*[$"ann" $"1"]]]`, round), "XPENDING", "jobs", fmt.Sprint("g", round))
	}
	conn.Want(":2", "XLEN", "jobs")
	conn.Want(fmt.Sprintf(`*[*[$"jobs" *[*[$"%s-4" *[$"n" $"%[1]s"]]]]]`, last), "XREADGROUP", "GROUP", "g"+last, "bo", "STREAMS", "jobs", ">")
	conn.Want(`$"`+last+`-5"`, "XADD", "jobs", last+"-*", "n", "0")
}

// Format 4 also added transactions across partitions. Each round logs a loan, a commit, a return and a settlement.
func writeTransaction(t *testing.T, c *testcluster.Cluster) {
	gateway := succeeds(c.StartGateway(t.Context()))(t)
	defer gateway.Kill()
	wire.Dial(t, gateway.Addr, 2).Want(":…", "EVAL", "redis.call('INCR', KEYS[1]) return redis.call('INCR', KEYS[2])", "2", "b", "a")
	conn := wire.Dial(t, c.Node(0).Addr, 2)
	soon(t, "the debt is settled", func() bool { return len(formatTies(t, conn, "0").Open) == 0 })
}

func formatTies(t *testing.T, conn *wire.Conn, partition string) (ties history.Ties) {
	noError(t, blockfile.Decode([]byte(conn.Call("BATON", "BACKUP", partition, "TIES", "0", "0").Text), &ties))
	return ties
}

func checkTransactions(t *testing.T, c *testcluster.Cluster, rounds int) {
	conn := wire.Dial(t, c.Node(0).Addr, 2)
	for key, partition := range map[string]string{"b": "0", "a": "3"} {
		conn.Want(fmt.Sprintf(`$"%d"`, rounds), "GET", key)
		if ties := formatTies(t, conn, partition); len(ties.Needs) != 1 || len(ties.Open) != 0 {
			t.Errorf("after %d transactions, partition %s has %+v", rounds, partition, ties)
		}
	}
}

// Format 5 added caches. This one's limit is so low that it evicts every key.
func writeEviction(t *testing.T, c *testcluster.Cluster) {
	operate(t, c).cli("limit", "4", "1B", "--evict", "allkeys-lfu")
	conn := wire.Dial(t, c.Node(0).Addr, 2)
	conn.Want("+OK", "SELECT", "4")
	conn.Want("+OK", "SET", "page", "x")
	soon(t, "the eviction", func() bool { return conn.Call("DBSIZE").Text == "0" })
}

// commandsTo returns a func that runs a command, given as words, and prints its reply.
func commandsTo(t *testing.T, c *testcluster.Cluster) func(string) string {
	app := appOf(t, c)
	return func(command string) string {
		var args []any
		for word := range strings.FieldsSeq(command) {
			args = append(args, word)
		}
		return fmt.Sprint(succeeds(app.Do(t.Context(), args...).Result())(t))
	}
}

func writeFormatRound(t *testing.T, c *testcluster.Cluster, round int) {
	do := commandsTo(t, c)
	for _, command := range strings.FieldsFunc(formatRounds[round], func(r rune) bool { return r == '|' || r == '\n' }) {
		do(command)
	}
	writeTimeline(t, c, round)
	writeTransaction(t, c)
	writeEviction(t, c)
	if writeAdditions(t, c, round); round < 2 {
		do("RPUSH filler " + strings.Repeat(strings.Repeat("x", 900)+" ", 300)) // a quarter of the budget makes a segment
	}
}

// checkFormatRounds wants what a program of that format wrote in the first round, or in all three.
func checkFormatRounds(t *testing.T, c *testcluster.Cluster, version, rounds int) {
	do := commandsTo(t, c)
	for command, replies := range formatReads {
		want := replies[0]
		if rounds == 1 {
			want = replies[1]
		}
		if got := do(command); got != want {
			t.Errorf("format %d: %s gives %s, want %s", version, command, got, want)
		}
	}
	if version >= 2 {
		checkAdditions(t, c, rounds)
	}
	if version >= 4 {
		checkTimeline(t, c, rounds)
		checkTransactions(t, c, rounds)
	}
	if version >= 5 {
		operate(t, c).says(`(?m)^4 .* allkeys-lfu`, "status")
	}
}

// keep adds a file to the test data. It replaces none, since a release's files must stay as it wrote them.
func keep(t *testing.T, path string, content []byte) {
	file := succeeds(os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))(t)
	succeeds(file.Write(content))(t)
	noError(t, file.Close())
}

func makeFormatArchive(t *testing.T) []byte {
	ctx, dir := t.Context(), t.TempDir()
	c := testcluster.New(t, testcluster.Options{
		Nodes: 1, Partitions: 4, Dir: dir, Flags: []string{"--machine", "m", "--history-budget", "1MiB", "--journal-size", "128MiB"},
	})
	for round := range formatRounds {
		if writeFormatRound(t, c, round); round == 2 {
			break
		}
		soon(t, "a segment", func() bool { return len(succeeds(filepath.Glob(dir+"/n0/history-*[0-9]"))(t)) > round })
		succeeds(c.RunCLI(ctx, "follow", "--until", "now", "--name", fmt.Sprint("reader", round)))(t)
		if round == 0 {
			succeeds(c.RunCLI(ctx, "backup", filepath.Join(dir, "backup")))(t) // which also leaves snapshots on the node
		}
		noError(t, c.Node(0).Restart(ctx))
		noError(t, c.WaitSettled(ctx))
	}
	noError(t, os.WriteFile(filepath.Join(dir, "changes"), []byte(succeeds(c.RunCLI(ctx, "follow", "--until", "now", "--json"))(t)), 0o600))
	c.Node(0).Kill()
	return succeeds(upgrade.Pack(dir))(t)
}

func unpackFormat(t *testing.T, version int) (dir string) {
	return unpack(t, succeeds(os.ReadFile(formatArchive(version)))(t))
}

func unpack(t *testing.T, packed []byte) (dir string) {
	dir = t.TempDir()
	for _, file := range succeeds(upgrade.Files(packed))(t) {
		path := filepath.Join(dir, file.Name)
		noError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		noError(t, os.WriteFile(path, file.Content, 0o600))
		noError(t, os.Truncate(path, file.Size))
	}
	return dir
}

func TestFoldersAndBackupsOfEveryFormatOpen(t *testing.T) {
	if *writeFormat {
		keep(t, formatArchive(blockfile.Version), makeFormatArchive(t))
	}
	for version := 1; version <= blockfile.Version; version++ {
		ctx, dir := t.Context(), unpackFormat(t, version)
		opened := testcluster.New(t, testcluster.Options{Nodes: 1, Dir: dir, NoInit: true})
		noError(t, opened.WaitSettled(ctx))
		level := max(format.Level(version), format.Oldest)
		for _, name := range []string{"identity", "identity-twin"} {
			if stamp := binary.LittleEndian.Uint32(succeeds(os.ReadFile(filepath.Join(dir, "n0", name)))(t)[8:]); stamp != uint32(level) {
				t.Errorf("format %d: %s has version %#x, want that of level %d", version, name, stamp, level)
			}
		}
		operate(t, opened).cli("upgrade", "--finish")
		operate(t, opened).bounce(0)
		restored := testcluster.New(t, testcluster.Options{Nodes: 1, NoInit: true})
		succeeds(restored.RunCLI(ctx, "restore", filepath.Join(dir, "backup")))(t)
		for i, c := range []*testcluster.Cluster{opened, restored} {
			checkFormatRounds(t, c, version, []int{3, 1}[i])
			cache := wire.Dial(t, c.Node(0).Addr, 2)
			cache.Want("+OK", "SELECT", "15")
			cache.Want(":0", "DBSIZE")
			cache.Want(":1", "MSETNX", "string", "1", "counter", "2")
			if log := c.Logs(1000); strings.Contains(log, "level=ERROR") {
				t.Errorf("format %d was not read cleanly", version)
			}
		}
		for _, partition := range []string{"0", "3"} {
			if version >= 4 && len(formatTies(t, wire.Dial(t, opened.Node(0).Addr, 2), partition).Records) < 2 {
				t.Errorf("format %d: the history of partition %s lacks its transactions", version, partition)
			}
		}
		if version >= 5 { // what is restored has no history
			operate(t, opened).says(`(?s)( evict "page".*){3}`, "follow", "--until", "now", "--database", "4", "--accept", "evict")
		}
		inOrder := func(text string) []printedLine {
			lines := printedLines(t, text)
			slices.SortStableFunc(lines, func(a, b printedLine) int { return a.Partition - b.Partition })
			return lines
		}
		want := inOrder(string(succeeds(os.ReadFile(filepath.Join(dir, "changes")))(t)))
		if got := inOrder(succeeds(opened.RunCLI(ctx, "follow", "--until", "now", "--json"))(t)); len(want) < 22 || !reflect.DeepEqual(got, want) {
			t.Errorf("format %d: the %d changes streamed differ from the %d of before", version, len(got), len(want))
		}
		backlogs := map[string]int{"reader0": 13, "reader1": 6}
		if version >= 4 {
			backlogs = map[string]int{"reader0": 17, "reader1": 8}
		}
		for name, unread := range backlogs {
			if got := printedLines(t, succeeds(opened.RunCLI(ctx, "follow", "--until", "now", "--json", "--name", name))(t)); len(got) != unread {
				t.Errorf("format %d: %s had %d changes to read, want %d", version, name, len(got), unread)
			}
		}
	}
}

// raiseVersion makes a file look as a later release would have written it.
func raiseVersion(file []byte) {
	le := binary.LittleEndian
	if string(file[:8]) != "batonjnl" {
		le.PutUint32(file[8:], blockfile.Version+1)
		le.PutUint32(file[16:], blockfile.Checksum(blockfile.Checksum(0, file[:16]), file[20:][:le.Uint32(file[12:])]))
		return
	}
	for _, anchor := range [][]byte{file, file[host.BlockBytes:]} {
		le.PutUint32(anchor[8:], blockfile.Version+1)
		le.PutUint32(anchor[12:], blockfile.Checksum(blockfile.Checksum(0, anchor[:12]), anchor[16:56]))
	}
}

func TestAFileOfAnUnknownVersionIsRefusedAndLeftAlone(t *testing.T) {
	for _, kind := range []string{"identity", "raft", "journal", "history", "snapshot"} {
		dir := filepath.Join(unpackFormat(t, blockfile.Version), "n0")
		path := succeeds(filepath.Glob(filepath.Join(dir, kind+"*")))(t)[0]
		file := succeeds(os.ReadFile(path))(t)
		raiseVersion(file)
		noError(t, os.WriteFile(path, file, 0o600))
		log := serveUntil(t, "baton: ", nil, "--dir", dir, "--join", "")
		if want := fmt.Sprintf("%s: format version %d is unknown", filepath.Base(path), blockfile.Version+1); !strings.Contains(log, want) {
			t.Errorf("want %q in:\n%s", want, log)
		}
		if !bytes.Equal(succeeds(os.ReadFile(path))(t), file) {
			t.Errorf("%s was changed", path)
		}
	}
}

func TestAPeerOfAnUnknownVersionIsRefused(t *testing.T) {
	hello := peer.Encode(map[string]any{"Version": peer.Version + 1, "NewField": true})
	le := binary.LittleEndian
	hello = append(le.AppendUint32(le.AppendUint32(nil, uint32(len(hello))), blockfile.Checksum(0, hello)), hello...)
	want := fmt.Sprintf("the peer speaks version %d of the peer protocol, and this node %d", peer.Version+1, peer.Version)

	later := succeeds(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer later.Close()
	go func() {
		for conn, err := later.Accept(); err == nil; conn, err = later.Accept() {
			_, _ = conn.Write(hello)
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	serveUntil(t, want, nil, "--peer-join", later.Addr().String())

	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: []string{"--log-level", "debug"}})
	succeeds(dialRaw(t, c.Node(0).PeerAddr, nil).Write(hello))(t)
	soon(t, "the refusal to be logged", func() bool { return strings.Contains(c.Logs(100), want) })
}
