package audit

import (
	"fmt"
	"log/slog"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/baton/internal/front/auth"
)

// transcript is a log's text, to which its timers write too.
type transcript struct {
	mu   sync.Mutex
	text strings.Builder
}

func (t *transcript) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(p)
}

func (t *transcript) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

func newLog(t *testing.T) (*Log, *transcript) {
	users, err := auth.ParseUsers("shop data a\nops all b")
	if err != nil {
		t.Fatal(err)
	}
	text := new(transcript)
	to := slog.New(slog.NewTextHandler(text, nil))
	return New(func() auth.Users { return users }, to, to), text
}

func TestAFloodIsCountedInFewLinesAndHidesNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 30_000
		l, text := newLog(t)
		for i := range flood {
			addr := fmt.Sprintf("10.0.%d.%d:%d", i%7, i%251, i)
			l.Note(Event{Kind: FailedLogin, User: fmt.Sprint("hush", i), Addr: addr, Command: "auth"})
			l.Note(Event{Kind: Refusal, User: "shop", Addr: addr, Command: "get", Reason: "key", Object: fmt.Sprint(i, strings.Repeat("hush", 100))})
			l.Note(Event{Kind: Operation, User: "shop", Addr: addr, Command: "script|flush"})
		}
		l.Note(Event{Kind: FailedLogin, User: "ops", Addr: "10.0.0.1:5", Command: "auth"})
		l.Note(Event{Kind: Operation, User: "ops", Addr: "10.0.0.1:5", Command: "flushall"})
		if got := strings.Count(text.String(), "user=ops addr=10.0.0.1:5 "); got != 2 {
			t.Errorf("%d of another user's 2 events have lines", got)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		lines, told := strings.Count(text.String(), "\n"), 0
		for _, m := range regexp.MustCompile(`(?m)(?: more=(\d+))?\n`).FindAllStringSubmatch(text.String(), -1) {
			n, _ := strconv.Atoi(m[1])
			told += max(n, 1)
		}
		if lines > 300 || told != 3*flood+2 || l.Count(FailedLogin) != flood+1 || strings.Contains(text.String(), "hush") {
			t.Errorf("%d lines tell of %d events, and %d failed logins were counted:\n%.2000s", lines, told, l.Count(FailedLogin), text)
		}
		if entries := l.Entries(); len(entries) != MaxEntries || len(l.books) != 0 || len(entries[1].Object) > 2*maxTextBytes {
			t.Errorf("it keeps %d entries and %d books", len(entries), len(l.books))
		}
	})
}

func TestEachSourceHasALineInEachPeriodOfAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, text := newLog(t)
		for range 2 {
			for i := range 1000 {
				l.Note(Event{Kind: FailedLogin, User: "shop", Addr: fmt.Sprint("10.0.0.1:", i)})
			}
			l.Note(Event{Kind: FailedLogin, User: "shop", Addr: "10.0.0.2:7"})
			time.Sleep(time.Minute)
			synctest.Wait()
		}
		if strings.Count(text.String(), "addr=10.0.0.2:7\n") != 2 || strings.Count(text.String(), "addr=10.0.0.1 more=980\n") != 2 {
			t.Error(text)
		}
	})
}

func TestEqualDenialsWithinAMinuteShareAnEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := newLog(t)
		for _, key := range strings.Fields("a b a - a") {
			if key == "-" {
				time.Sleep(time.Minute + time.Second)
			} else {
				l.Note(Event{Kind: Refusal, User: "shop", Reason: "key", Object: key})
			}
		}
		l.Note(Event{Kind: Refusal, Reason: NotLoggedIn})
		l.Flush()
		got := ""
		for _, e := range l.Entries() {
			got += fmt.Sprintf("%d:%s*%d ", e.ID, e.Object, e.Count)
		}
		if got != "2:a*1 0:a*2 1:b*1 " {
			t.Error(got)
		}
	})
}
