package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"reflect"
	"strings"
	"testing"
)

// node sends replies to its one connection, and then nothing more.
func node(t *testing.T, replies string) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		if conn, err := l.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.WriteString(conn, replies)
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	return l.Addr().String()
}

func TestConnOutlastsRefusalsAndItsDialsContext(t *testing.T) {
	dialling, cancel := context.WithCancel(t.Context())
	conn, err := Dial(dialling, node(t, "+OK\r\n-TRYAGAIN later\r\n-UNKNOWN maybe\r\n*3\r\n:-1\r\n$1\r\na\r\n$-1\r\n"), Login{Password: "p"})
	if cancel(); err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for _, code := range []string{"TRYAGAIN", "UNKNOWN"} {
		if _, err := conn.Call(t.Context(), "INCR", "k"); Code(err) != code || Busy(err) != (code == "TRYAGAIN") {
			t.Errorf("want %s, got %v", code, err)
		}
	}
	if reply, err := conn.Call(t.Context(), "EXEC"); err != nil || !reflect.DeepEqual(reply, []any{int64(-1), "a", nil}) {
		t.Errorf("got %v and %v", reply, err)
	}
	if _, err := conn.Call(dialling, "PING"); !errors.Is(err, context.Canceled) {
		t.Errorf("from a silent node, got %v", err)
	}
}

func TestDialSaysWhyItFailed(t *testing.T) {
	if _, err := Dial(t.Context(), node(t, "-WRONGPASS no\r\n"), Login{User: "u"}); !errors.As(err, new(*AuthError)) {
		t.Errorf("got %v", err)
	}
	if _, err := Dial(t.Context(), node(t, "-ERR Protocol error\r\n"), Login{TLS: &tls.Config{}}); err == nil || !strings.Contains(err.Error(), "does not use TLS") {
		t.Errorf("got %v", err)
	}
}

func TestAReplyMayHoldErrorsAndNestDeeply(t *testing.T) {
	conn, err := Dial(t.Context(), node(t, "*2\r\n:1\r\n-ERR no number\r\n"+strings.Repeat("*1\r\n", 1000)+":1\r\n"), Login{})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	want := []any{int64(1), &ServerError{conn.in.addr, "ERR no number"}}
	if reply, err := conn.Call(t.Context(), "EXEC"); err != nil || !reflect.DeepEqual(reply, want) {
		t.Errorf("got %v and %v", reply, err)
	}
	if _, err := conn.Call(t.Context(), "EVAL"); err != nil {
		t.Error(err)
	}
}
