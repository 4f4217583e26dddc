// Package clienttest is a scripted node for testing operators' tools.
package clienttest

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
)

// Handler answers a request. An error's text is the whole reply, such as "ERR no such node".
type Handler func(admin.Request) (any, error)

// Listen starts a node that wants this password, if it is not empty, and returns its address.
func Listen(t testing.TB, password string, handle Handler) string {
	return accept(t, func(conn net.Conn) { Serve(conn, password, handle) })
}

// Transfer answers BATON BACKUP and BATON LOAD, as a Handler does.
type Transfer func(args []string) ([]byte, error)

// ListenWithTransfers starts a node that has partitions too.
func ListenWithTransfers(t testing.TB, handle Handler, transfer Transfer) string {
	return accept(t, func(conn net.Conn) { serve(conn, "", handle, transfer) })
}

func accept(t testing.TB, serve func(net.Conn)) string {
	l := listen(t)
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go serve(conn)
		}
	}()
	return l.Addr().String()
}

// Frozen returns an address that takes connections and never answers.
func Frozen(t testing.TB) string { return listen(t).Addr().String() }

func listen(t testing.TB) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// Serve answers one connection. A handler that returns io.EOF hangs up.
func Serve(conn io.ReadWriteCloser, password string, handle Handler) {
	serve(conn, password, handle, nil)
}

func serve(conn io.ReadWriteCloser, password string, handle Handler, transfer Transfer) {
	defer conn.Close()
	in, allowed := bufio.NewReader(conn), password == ""
	for args := read(in); len(args) > 0; args = read(in) {
		reply := "+OK"
		switch name, last := strings.ToUpper(args[0]), args[len(args)-1]; {
		case name == "AUTH":
			if allowed = last == password; !allowed {
				reply = "-WRONGPASS invalid username-password pair"
			}
		case !allowed:
			reply = "-NOAUTH Authentication required."
		case name == "CLUSTER":
			reply = "-ERR this node does not say which cluster it is in"
		case name == "BATON" && len(args) > 3 && args[3] == "TIES": // its logs have no transactions
			body, _ := cbor.Marshal(history.Ties{Next: 1})
			reply = fmt.Sprintf("$%d\r\n%s", len(body), body)
		case name == "BATON":
			var body []byte
			var err error
			if transfer != nil && args[1] != "ADMIN" {
				body, err = transfer(args)
			} else {
				body, err = answer(last, handle)
			}
			if errors.Is(err, io.EOF) {
				return
			}
			if reply = fmt.Sprintf("$%d\r\n%s", len(body), body); err != nil {
				reply = "-" + err.Error()
			}
		}
		fmt.Fprint(conn, reply, "\r\n")
	}
}

func answer(request string, handle Handler) ([]byte, error) {
	var req admin.Request
	if err := json.Unmarshal([]byte(request), &req); err != nil {
		return nil, err
	}
	result, err := handle(req)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

// read returns a command from a well-behaved client, or nil at the end.
func read(in *bufio.Reader) (args []string) {
	var count, size int
	if _, err := fmt.Fscanf(in, "*%d\n", &count); err != nil {
		return nil
	}
	for range count {
		if _, err := fmt.Fscanf(in, "$%d\n", &size); err != nil {
			return nil
		}
		arg := make([]byte, size+2)
		if _, err := io.ReadFull(in, arg); err != nil {
			return nil
		}
		args = append(args, string(arg[:size]))
	}
	return args
}
