package auth

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"example.com/baton/internal/front/auth/authtest"
)

func nodeTLS(t *testing.T, a *authtest.Authority) (clients, peers *tls.Config) {
	clients, peers, err := NodeTLS(a.CertFile, a.KeyFile, a.CAFile, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return clients, peers
}

// handshake returns the name on the server's certificate, or the failure of either end.
func handshake(t *testing.T, client, server *tls.Config) (string, error) {
	l, err := tls.Listen("tcp", "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	accepted := make(chan error, 1)
	go func() {
		conn, err := l.Accept()
		if err == nil {
			defer conn.Close()
			err = conn.(*tls.Conn).Handshake()
		}
		accepted <- err
	}()
	conn, err := tls.Dial("tcp", l.Addr().String(), client)
	if err != nil {
		return "", errors.Join(err, <-accepted)
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].Subject.CommonName, <-accepted
}

func TestPeersProveThemselvesBothWays(t *testing.T) {
	ours := authtest.New(t)
	clients, peers := nodeTLS(t, ours)
	_, stranger := nodeTLS(t, authtest.New(t))
	stranger.RootCAs, stranger.ClientCAs = peers.RootCAs, peers.RootCAs // it trusts us, so any refusal is ours
	plain, err := ClientTLS(ours.CAFile)
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		client, server *tls.Config
		ok             bool
	}{
		"peer to peer":        {peers, peers, true},
		"client to node":      {plain, clients, true},
		"client to peer port": {plain, peers, false},
		"stranger to peer":    {stranger, peers, false},
		"peer to stranger":    {peers, stranger, false},
	} {
		if _, err := handshake(t, c.client, c.server); (err == nil) != c.ok {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestCertificateReloadsAndOutlivesABrokenFile(t *testing.T) {
	a := authtest.New(t)
	_, peers := nodeTLS(t, a)
	a.Issue("renewed")
	for _, then := range []string{"renewal", "a broken key file"} {
		time.Sleep(reloadEvery)
		if name, err := handshake(t, peers, peers); name != "renewed" || err != nil {
			t.Fatalf("after %s: got %q, %v", then, name, err)
		}
		if err := os.WriteFile(a.KeyFile, []byte("half"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func edit(t *testing.T, path string, change func(text string) string) {
	text, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, []byte(change(string(text))), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestPEMFilesAsEditorsSaveThem(t *testing.T) {
	other, err := os.ReadFile(authtest.New(t).CAFile)
	if err != nil {
		t.Fatal(err)
	}
	for name, save := range map[string]func(string) string{
		"a byte order mark": func(text string) string { return "\uFEFF" + strings.ReplaceAll(text, "\n", "\r\n") },
		"UTF-16": func(text string) string {
			wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			return wide
		},
		"two files joined": func(text string) string { return "\uFEFF" + text + "\uFEFF" + text },
	} {
		a := authtest.New(t)
		for _, path := range []string{a.CertFile, a.KeyFile, a.CAFile} {
			edit(t, path, save)
		}
		if name == "two files joined" {
			edit(t, a.CAFile, func(text string) string { return string(other) + text })
		}
		_, peers := nodeTLS(t, a)
		if _, err := handshake(t, peers, peers); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	a := authtest.New(t)
	edit(t, a.CAFile, func(text string) string { return text + string(other[:len(other)/2]) })
	if _, err := ClientTLS(a.CAFile); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("half an authority gave %v", err)
	}
}
