package importer

import (
	"fmt"
	"io"
	"net"
	"slices"
	"testing"

	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// refuseSets serves one connection, and returns the names of its commands.
func refuseSets(port net.Listener) (names []string) {
	conn, err := port.Accept()
	if err != nil {
		return nil
	}
	defer conn.Close()
	for in := client.NewReader(conn, "the import"); ; {
		n := in.Array()
		name, reply := string(in.Bytes()), "+OK\r\n"
		for range n - 1 {
			in.Bytes()
		}
		if in.Err() != nil {
			return names
		}
		if names = append(names, name); name == "SET" {
			reply = "-OOM the disk is full\r\n"
		}
		_, _ = io.WriteString(conn, reply)
	}
}

func dialRefuser(t *testing.T) (*redisio.Conn, <-chan []string) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { port.Close() })
	got := make(chan []string, 1)
	go func() { got <- refuseSets(port) }()
	conn, err := redisio.Dial(t.Context(), port.Addr().String(), client.Login{}, redisio.DefaultPatience)
	if err != nil {
		t.Fatal(err)
	}
	return conn, got
}

func TestARefusedCopyLeavesNoTransactionOpen(t *testing.T) {
	conn, got := dialRefuser(t)
	l := &lane{Conn: conn}
	want := []string{"SET", "MULTI", "DEL", "RPUSH", "EXEC"}
	for _, name := range append(want, "PEXPIREAT") {
		l.Add(name, make([]byte, 3*laneBytes))
	}
	conn.Close()
	if names := <-got; client.Code(l.err) != "OOM" || !slices.Equal(names, want) {
		t.Errorf("the lane sent %v, and ended with %v", names, l.err)
	}
}

// copyThenTouch returns a batch in which each of some keys gets a command just after its copy has fallen due.
func copyThenTouch(t *testing.T, types ...record.Type) (*batch, <-chan []string) {
	conn, got := dialRefuser(t)
	b := &batch{shard: &shard{job: new(job), slots: new(redisio.SlotSet), marks: new(marks), written: map[int]bool{}, to: conn}}
	for i, typ := range types {
		value := rdb.Build(nil, typ, 1, false)
		value.Add(rdb.Item{Name: []byte("a")})
		b.stale.add(keyID{0, fmt.Sprint(i)}, 0)
		b.stale.hold(redisio.Held{Payload: value.Finish(), Offset: int64(i)})
	}
	for i := range types {
		key := fmt.Append(nil, i)
		b.offset, b.slots[resp.Slot(key)] = int64(i+1), true
		if err := b.add([][]byte{[]byte("PERSIST"), key}); err != nil {
			t.Fatal(err)
		}
	}
	return b, got
}

func TestCopiesThatFallDueInOneBatchShareItsWait(t *testing.T) {
	const keys = 100
	b, got := copyThenTouch(t, slices.Repeat([]record.Type{record.List}, keys)...)
	if waited := b.copied.Load(); waited > 0 {
		t.Errorf("it has waited for %d copies, one by one", waited)
	}
	if err := b.collect(); err != nil || b.stale.wholeUpTo(b.offset) != b.offset {
		t.Errorf("%d keys are stale: %v", len(b.stale.queue), err)
	}
	b.to.Close()
	if names := <-got; !slices.Equal(names, slices.Repeat([]string{"RESTORE", "persist"}, keys)) {
		t.Errorf("it sent %v", names)
	}
}

func TestACopyThatIsRefusedInABatchIsReadAgain(t *testing.T) {
	b, _ := copyThenTouch(t, record.List, record.String, record.List)
	err := b.collect()
	if unread := b.stale.unread(3); err != nil || !slices.Equal(unread, []keyID{{0, "1"}, {0, "2"}}) || b.stale.wholeUpTo(b.offset) != 0 || !b.copyRefused {
		t.Errorf("%v are to be read: %v", unread, err)
	}
}
