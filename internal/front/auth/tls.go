package auth

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// reloadEvery is how old a loaded certificate may be when a handshake uses it.
const reloadEvery = time.Second

// ClientTLS trusts the authorities in a PEM file, or the system's if caFile is empty.
func ClientTLS(caFile string) (*tls.Config, error) {
	text, err := ReadAuthorities(caFile)
	if err != nil {
		return nil, err
	}
	return Trusting(text), nil
}

// ReadAuthorities returns the text of such a file, or nil if caFile is empty.
func ReadAuthorities(caFile string) ([]byte, error) {
	if caFile == "" {
		return nil, nil
	}
	text, err := readPEM(caFile)
	if err != nil {
		return nil, fmt.Errorf("tls-ca: %w", err)
	}
	if !x509.NewCertPool().AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("tls-ca: %s holds no certificate in PEM form", caFile)
	}
	return text, nil
}

// Trusting is ClientTLS for what ReadAuthorities has returned.
func Trusting(authorities []byte) *tls.Config {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if authorities != nil {
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM(authorities)
	}
	return config
}

// NamedClientTLS is ClientTLS for servers whose certificates have this name, whatever their addresses. With "", each
// must name the host by which it is reached.
func NamedClientTLS(caFile, serverName string) (*tls.Config, error) {
	config, err := ClientTLS(caFile)
	if err == nil {
		config.ServerName = serverName
	}
	return config, err
}

// readPEM takes a file as editors save it, or several such joined. The library would
// pass over a block that follows a byte order mark, or that is cut short, without a word.
func readPEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	text = bytes.ReplaceAll(text, []byte("\uFEFF"), nil)
	unread := bytes.Count(text, []byte("-----BEGIN "))
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		unread--
	}
	if unread > 0 {
		return nil, fmt.Errorf("%s has a PEM block that is damaged or cut short", path)
	}
	return text, nil
}

// NodeTLS returns a node's configuration for its client and HTTP ports, and the one for both ends of its peer connections.
// New connections get the certificate that is in the files at the time, unless peers or clients that reach the node at hosts would refuse it.
func NodeTLS(certFile, keyFile, caFile string, log *slog.Logger, hosts ...string) (clients, peers *tls.Config, err error) {
	if peers, err = ClientTLS(caFile); err != nil {
		return nil, nil, err
	}
	pair := &keyPair{certFile: certFile, keyFile: keyFile, log: log, check: func(old, next *tls.Certificate) error {
		return newRefusal(refusals(old, peers.RootCAs, hosts), refusals(next, peers.RootCAs, hosts))
	}}
	if clients, err = pair.serve(); err != nil {
		return nil, nil, err
	}
	peers.MinVersion = tls.VersionTLS13
	peers.GetCertificate = clients.GetCertificate
	peers.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return pair.current(), nil }
	peers.ClientAuth, peers.ClientCAs = tls.RequireAndVerifyClientCert, peers.RootCAs
	return clients, peers, nil
}

// ServerTLS returns the configuration for ports that only clients use. It cannot know whom its clients trust, so it takes any renewal.
func ServerTLS(certFile, keyFile string, log *slog.Logger) (*tls.Config, error) {
	return ResumeServerTLS(certFile, keyFile, log, KeyPair{}, nil)
}

// KeyPair is a certificate and its key, in PEM.
type KeyPair struct{ Cert, Key []byte }

// ResumeServerTLS is ServerTLS that begins with the last pair, unless that is empty. It gives each new one to accepted, if set.
func ResumeServerTLS(certFile, keyFile string, log *slog.Logger, last KeyPair, accepted func(KeyPair)) (*tls.Config, error) {
	p := &keyPair{certFile: certFile, keyFile: keyFile, log: log, check: func(_, _ *tls.Certificate) error { return nil }, accepted: accepted}
	if last.Cert != nil {
		cert, err := tls.X509KeyPair(last.Cert, last.Key)
		if err != nil {
			return nil, err
		}
		p.cert = &cert
	}
	return p.serve()
}

type keyPair struct {
	certFile, keyFile string
	log               *slog.Logger
	check             func(old, next *tls.Certificate) error // of a renewal
	accepted          func(KeyPair)                          // or nil

	mu     sync.Mutex
	cert   *tls.Certificate
	read   time.Time
	broken bool // the last reload failed, and that has been logged
}

func (p *keyPair) serve() (*tls.Config, error) {
	if p.cert == nil {
		if err := p.load(); err != nil {
			return nil, err
		}
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return p.current(), nil },
	}, nil
}

func (p *keyPair) load() error {
	p.read = time.Now()
	certText, certErr := readPEM(p.certFile)
	keyText, keyErr := readPEM(p.keyFile)
	cert, err := tls.X509KeyPair(certText, keyText)
	err = cmp.Or(certErr, keyErr, err)
	if err != nil {
		return fmt.Errorf("tls-cert and tls-key: %w", err)
	}
	if p.cert != nil && slices.EqualFunc(p.cert.Certificate, cert.Certificate, bytes.Equal) {
		return nil
	}
	if p.cert != nil {
		if err := p.check(p.cert, &cert); err != nil {
			return err
		}
		p.log.Info("certificate reloaded", "expires", cert.Leaf.NotAfter)
	}
	if p.cert = &cert; p.accepted != nil {
		p.accepted(KeyPair{certText, keyText})
	}
	return nil
}

// current keeps the last good pair while the files are missing, half replaced or refused.
func (p *keyPair) current() *tls.Certificate {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.read) >= reloadEvery {
		err := p.load()
		if err != nil && !p.broken {
			p.log.Warn("keeping the old certificate", "error", err)
		}
		p.broken = err != nil
	}
	return p.cert
}
