package objects

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// longestStall is how long a request may move no bytes. The library bounds only the wait for a reply's headers, by as much.
const longestStall = time.Minute

func newTransport(secure bool, stall time.Duration) (*http.Transport, error) {
	t, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dial := t.DialContext
	t.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return movingConn{conn, stall}, nil
	}
	return t, nil
}

// A movingConn fails once no bytes have gone either way for some time.
type movingConn struct {
	net.Conn
	stall time.Duration
}

func (c movingConn) Read(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.stall)) // if it is closed, the read says so
	return c.Conn.Read(b)
}

func (c movingConn) Write(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.stall))
	return c.Conn.Write(b)
}

// wholeReplies fails a request unless its reply arrives whole, so that the library asks again. By itself it gives up at
// one that breaks off, and takes any other XML, such as a proxy's notice, for an empty listing. Only an object is passed
// on as it comes.
type wholeReplies struct{ http.RoundTripper }

func (t wholeReplies) RoundTrip(request *http.Request) (*http.Response, error) {
	if !request.URL.Query().Has("location") {
		return t.try(request)
	}
	return tryTenTimes(request.Context(), func() (*http.Response, bool, error) {
		reply, err := t.try(request)
		return reply, err != nil || reply.StatusCode >= http.StatusInternalServerError && reply.StatusCode != http.StatusNotImplemented, err
	})
}

func (t wholeReplies) try(request *http.Request) (*http.Response, error) {
	reply, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	listing := reply.StatusCode == http.StatusOK && request.URL.Query().Has("list-type")
	if request.Method == http.MethodGet && request.URL.RawQuery == "" && reply.StatusCode < http.StatusMultipleChoices {
		return reply, nil
	}
	defer reply.Body.Close()
	page, err := io.ReadAll(reply.Body)
	if err != nil {
		return nil, err
	}
	var root struct{ XMLName xml.Name }
	if listing && (xml.Unmarshal(page, &root) != nil || !strings.HasPrefix(root.XMLName.Local, "List")) {
		return nil, fmt.Errorf("the store's reply is no listing: %.100q", page)
	}
	reply.Body = io.NopCloser(bytes.NewReader(page))
	return reply, nil
}
