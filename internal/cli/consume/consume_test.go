package consume

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.com/baton/client"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/changestest"
)

// A reader is a client of a Service.
type reader struct {
	mostHeld int // of a reply, at once
	t        *testing.T
	cluster  *changestest.Cluster
	service  *Service
	conn     base.Consumer
	user     string
	password string
	grant    auth.Grant
	dialTime time.Duration
	cursor   string
	tokens   map[uint64]bool
}

func newReader(t *testing.T) *reader {
	r := &reader{t: t, cluster: changestest.New(t, changestest.Options{Nodes: 2, Partitions: 1}), cursor: "0", tokens: map[uint64]bool{}}
	r.startGateway()
	return r
}

func (r *reader) startGateway() {
	r.service = New(func() *tls.Config { return nil }, slog.New(slog.DiscardHandler))
	r.t.Cleanup(r.service.Close)
	r.conn = r.service.NewConsumer()
}

func (r *reader) write(transactions ...string) {
	for _, keys := range transactions {
		first, second, two := strings.Cut(keys, " ")
		if two {
			r.cluster.Write(0, changestest.Put(first, ""), changestest.Put(second, ""))
		} else {
			r.cluster.Write(0, changestest.Put(first, ""))
		}
	}
}

// call returns the next cursor, and each line's key, or else its type and reason.
func (r *reader) call(words string) (cursor, lines string, refused error) {
	var out resp.Writer
	var sent bytes.Buffer
	flush := func() bool {
		sent.Write(out.Buf)
		r.mostHeld, out.Buf = max(r.mostHeld, len(out.Buf)), nil
		return true
	}
	r.conn.Consume(base.ConsumeCall{Args: bytes.Fields([]byte("CHANGES.CONSUME " + words)), User: r.user, Password: r.password, Grant: r.grant, Nodes: r.cluster.Addrs(), Flush: flush,
		DialTime: func() time.Duration { return r.dialTime }, Borrow: func(int) func() { return func() {} }}, &out)
	flush()
	in := client.NewReader(&sent, "gateway")
	if refused := in.Refusal(); refused != nil {
		return "", "", refused
	}
	reply := in.Value().([]any)
	for _, text := range reply[1].([]any) {
		var line struct {
			Type, Key, Reason string
			Token             uint64
		}
		if err := json.Unmarshal([]byte(text.(string)), &line); err != nil {
			r.t.Fatal(err)
		}
		if r.tokens[line.Token] = true; line.Key == "" {
			line.Key = strings.TrimSuffix(line.Type+":"+line.Reason, ":")
		}
		lines += " " + line.Key
	}
	return reply[0].(string), lines, nil
}

// expect reads on until it has as much as it wants. Only the last batch is then unacknowledged.
func (r *reader) expect(options, want string) {
	r.t.Helper()
	r.expectAfter(options, "", want)
}

// expectAfter lets something else come first.
func (r *reader) expectAfter(options, perhaps, want string) {
	r.t.Helper()
	got := ""
	for began := time.Now(); ; {
		cursor, lines, err := r.call("n " + r.cursor + " " + options)
		if err != nil {
			r.t.Fatal(err)
		}
		if r.cursor, got = cursor, got+lines; strings.HasPrefix(strings.TrimSpace(got), perhaps) {
			got = strings.Replace(got, perhaps, "", 1)
			perhaps = ""
		}
		if len(got) >= len(want) || time.Since(began) > 20*time.Second {
			break
		}
	}
	if got = strings.TrimSpace(got); got != want {
		r.t.Fatalf("got %q, want %q", got, want)
	}
}

func TestOnlyWhatWasAcknowledgedIsCommitted(t *testing.T) {
	r := newReader(t)
	r.write("a", "b c", "d", "e")
	r.expect("COUNT 2", "a b c") // a transaction stays whole
	r.expect("COUNT 1", "d")
	r.service.Close()
	r.startGateway()
	r.expect("", "rejoin d e")
	r.expect("COUNT 0", "")
	r.service.Close()
	r.startGateway()
	r.cursor = "0"
	r.write("f")
	r.expect("", "f")
	if delete(r.tokens, 0); len(r.tokens) != 3 {
		t.Errorf("three members had the tokens %v", r.tokens)
	}
}

func TestACallIsSafeToRepeatOnAnotherConnection(t *testing.T) {
	r := newReader(t)
	r.write("a", "b", "c")
	r.expect("COUNT 1", "a")
	first, old := r.cursor, r.conn
	r.expect("COUNT 1", "b")
	r.cursor, r.conn = first, r.service.NewConsumer()
	r.expect("COUNT 1", "b")
	old.HangUp()
	time.Sleep(reconnectTime + 100*time.Millisecond)
	r.expect("COUNT 1", "c")
	if _, _, err := r.call("n " + first); err == nil || !strings.Contains(err.Error(), "has been used already") {
		t.Errorf("an old cursor got %v", err)
	}

	// Once its connection has gone, the member makes way for another.
	r.conn.HangUp()
	for began, present := time.Now(), true; present; time.Sleep(10 * time.Millisecond) {
		present = false
		if r.service.dismiss(func(*member) bool { present = true; return false }); time.Since(began) > 20*time.Second {
			t.Fatal("the member has not left")
		}
	}
	r.service.leaving.Wait()
	r.cursor, r.conn = "0", r.service.NewConsumer()
	r.expect("", "c")
}

func TestACursorIsNoUseToAnotherUser(t *testing.T) {
	r := newReader(t)
	r.expect("BLOCK 0", "")
	r.user, r.conn = "other", r.service.NewConsumer()
	r.expect("BLOCK 0", "rejoin")
}

func TestEndsRollbacksAndSnapshotsReachTheClient(t *testing.T) {
	r := newReader(t)
	const options = "resync PREFIX k COUNT 1"
	r.write("k1", "other", "k2")
	r.expect(options, "k1 k2")
	r.cluster.Move(0, 1)
	r.write("k3")
	r.expect(options, "end:epoch-changed k3")
	r.cluster.Rewind(0, 1)
	// The stream's end races with the refusal of the commit of k3.
	r.expectAfter(options, "end:epoch-changed", "end:deposed rollback:rewound rollback:requested snapshot-begin k1 snapshot-end")
}

func TestRefusals(t *testing.T) {
	r := newReader(t)
	for words, want := range map[string]string{
		"n x": "ERR invalid cursor", "n -1": "ERR invalid cursor", "n 0 BLOCK": "ERR syntax", "n 0 FROM then": "ERR syntax", "n 0 WAIT 1": "ERR syntax", "n 0 ACCEPT all": "ERR syntax",
		"n 0 BLOCK 60001": "ERR BLOCK takes a number from 0 to 60000", "n 0 COUNT -1": "ERR COUNT takes", "n 0 STALL 0": "ERR STALL takes",
		strings.Repeat("n", 129) + " 0": "ERR the consumer's name has 129 bytes", "n 0" + strings.Repeat(" PREFIX p", 65): "ERR 65 prefixes",
	} {
		if _, _, err := r.call(words); !strings.HasPrefix(client.Message(err), want) {
			t.Errorf("%.40s got %v", words, err)
		}
	}
	for i := range maxMembers + 2 { // joining a name again replaces the connection's member
		if _, _, err := r.call(strings.Repeat("n", max(i, 1)) + " 0 COUNT 0"); (err != nil) != (i > maxMembers) {
			t.Fatalf("join %d got %v", i, err)
		}
	}
}

func TestStalledReadersMakeWayAtTheLimit(t *testing.T) {
	r := newReader(t)
	r.expect("BLOCK 0", "")
	for i := range maxMembers + 1 {
		if _, _, err := r.call(fmt.Sprint("job", i, " 0 COUNT 0 BLOCK 0 STALL 1")); err != nil {
			t.Fatalf("join %d got %v", i, err)
		}
	}
	r.write("a")
	r.expect("", "a") // and no rejoin
}

func TestAUserWhoHasBeenLimitedGetsNothingThatWasReadAhead(t *testing.T) {
	for _, limit := range []string{"prefix=cart:", "databases=1"} {
		r := newReader(t)
		r.user, r.grant = "n", auth.Grant{Rights: auth.Streams}
		r.write("card:1", "card:2")
		r.expect("COUNT 1", "card:1")
		users, err := auth.ParseUsers("idx streams password " + limit)
		if err != nil {
			t.Fatal(err)
		}
		r.grant = users.GrantOf("idx")
		if _, lines, err := r.call("n " + r.cursor + " COUNT 1"); client.Code(err) != "NOPERM" {
			t.Errorf("with %s, the old cursor gave %q, %v", limit, lines, err)
		}
	}
}

func TestALimitedUserGetsNoNameOfAnother(t *testing.T) {
	users, err := auth.ParseUsers("n streams password prefix=cart:")
	if err != nil {
		t.Fatal(err)
	}
	r := newReader(t)
	r.user, r.grant = "n", users.GrantOf("n")
	for name, want := range map[string]string{"audit": "NOPERM", "n:own": ""} {
		if _, _, err := r.call(name + " 0 COUNT 0 BLOCK 0 PREFIX cart:"); client.Code(err) != want {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
