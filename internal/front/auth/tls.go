package auth

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
)

// reloadEvery is how old a loaded certificate may be when a handshake uses it.
const reloadEvery = time.Second

// ClientTLS trusts the authorities in a PEM file, or the system's if caFile is empty.
func ClientTLS(caFile string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if caFile == "" {
		return config, nil
	}
	pem, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("tls-ca: %w", err)
	}
	config.RootCAs = x509.NewCertPool()
	if !config.RootCAs.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("tls-ca: %s holds no certificate in PEM form", caFile)
	}
	return config, nil
}

// NodeTLS returns a node's configuration for its client and HTTP ports, and the
// one for both ends of its peer connections. New connections get the certificate
// that is in the files at the time.
func NodeTLS(certFile, keyFile, caFile string, log *slog.Logger) (clients, peers *tls.Config, err error) {
	if peers, err = ClientTLS(caFile); err != nil {
		return nil, nil, err
	}
	pair := &keyPair{certFile: certFile, keyFile: keyFile, log: log}
	if err := pair.load(); err != nil {
		return nil, nil, err
	}
	clients = &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return pair.current(), nil },
	}
	peers.MinVersion = tls.VersionTLS13
	peers.GetCertificate = clients.GetCertificate
	peers.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return pair.current(), nil }
	peers.ClientAuth, peers.ClientCAs = tls.RequireAndVerifyClientCert, peers.RootCAs
	return clients, peers, nil
}

type keyPair struct {
	certFile, keyFile string
	log               *slog.Logger

	mu     sync.Mutex
	cert   *tls.Certificate
	read   time.Time
	broken bool // the last reload failed, and that has been logged
}

func (p *keyPair) load() error {
	p.read = time.Now()
	cert, err := tls.LoadX509KeyPair(p.certFile, p.keyFile)
	if err != nil {
		return fmt.Errorf("tls-cert and tls-key: %w", err)
	}
	if p.cert != nil && !p.cert.Leaf.Equal(cert.Leaf) {
		p.log.Info("certificate reloaded", "expires", cert.Leaf.NotAfter)
	}
	p.cert = &cert
	return nil
}

// current keeps the last good pair while the files are missing or half replaced.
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
