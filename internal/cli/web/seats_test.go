package web

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestWaitingConnectionsKeepNoProbeOut(t *testing.T) {
	const probe = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n"
	for name, sent := range map[string]string{"silent": "", "kept alive": probe + "\r\n", "owing a body": probe + "Content-Length: 9\r\n\r\n"} {
		t.Run(name, func(t *testing.T) {
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			s := running(t, nil)
			s.http.ReadHeaderTimeout = time.Minute
			go func() { _ = s.Serve(l, nil) }()
			defer s.Close()
			send := func(text string) {
				c, err := net.Dial("tcp", l.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { c.Close() })
				_ = c.SetDeadline(time.Now().Add(20 * time.Second))
				if _, err = io.WriteString(c, text); err == nil && text == probe+"\r\n" {
					var reply *http.Response
					if reply, err = http.ReadResponse(bufio.NewReader(c), nil); err == nil {
						err = reply.Body.Close()
					}
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			for range maxConnections {
				send(sent)
			}
			send(probe + "\r\n")
		})
	}
}
