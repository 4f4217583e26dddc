package system

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// anonymousTLS serves both ends. Its certificate is made up at each start, and proves nothing. One that was derived from
// the cluster secret would let any caller test guesses at the secret.
var anonymousTLS = sync.OnceValues(func() (*tls.Config, error) {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	blank := new(x509.Certificate)
	der, err := x509.CreateCertificate(rand.Reader, blank, blank, public, private)
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		InsecureSkipVerify:          true, // the caller of Encrypt checks the binding instead
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, err
})

// Exposed implements host.Conn.
func (c *conn) Exposed() bool { return c.transport == nil && c.sealed == nil && !c.overLoopback() }

// Encrypt implements host.Conn. The binding is that of RFC 9266.
func (c *conn) Encrypt(end host.End) (binding []byte, err error) {
	rank.AssertNoneHeld()
	if c.transport != nil {
		return nil, errors.New("the connection has TLS already")
	}
	config, err := anonymousTLS()
	if err != nil {
		return nil, err
	}
	side := tls.Server
	if end == host.Dialler {
		side = tls.Client
	}
	if err := c.tcp.SetDeadline(c.deadline()); err != nil {
		return nil, err
	}
	if err := c.secure(context.Background(), side, config); err != nil {
		return nil, err
	}
	state := c.stream.(*tls.Conn).ConnectionState()
	return state.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, 32)
}
