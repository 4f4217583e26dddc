// Package authtest makes certificates for tests.
package authtest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Authority signs certificates. Its files last as long as the test.
type Authority struct {
	CAFile string
	// CertFile and KeyFile hold the last certificate issued.
	CertFile, KeyFile string

	t    testing.TB
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// New returns an authority that has issued one certificate, named "node".
func New(t testing.TB) *Authority {
	dir := t.TempDir()
	a := &Authority{t: t, CAFile: filepath.Join(dir, "ca.pem"), CertFile: filepath.Join(dir, "cert.pem"), KeyFile: filepath.Join(dir, "key.pem")}
	a.cert = &x509.Certificate{
		Subject: pkix.Name{CommonName: "test authority"}, NotAfter: time.Now().Add(time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	a.key = a.newKey()
	a.sign(a.cert, a.key, a.CAFile)
	a.Issue("node")
	return a
}

// Issue replaces CertFile and KeyFile with a new pair, good for both ends of a connection to 127.0.0.1 unless edits change that.
func (a *Authority) Issue(name string, edits ...func(*x509.Certificate)) {
	key := a.newKey()
	der, err := x509.MarshalPKCS8PrivateKey(key)
	a.write(a.KeyFile, "PRIVATE KEY", der, err)
	cert := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotAfter: a.cert.NotAfter, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, edit := range edits {
		edit(cert)
	}
	a.sign(cert, key, a.CertFile)
}

func (a *Authority) newKey() *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		a.t.Fatal(err)
	}
	return key
}

func (a *Authority) sign(cert *x509.Certificate, key *ecdsa.PrivateKey, path string) {
	der, err := x509.CreateCertificate(rand.Reader, cert, a.cert, key.Public(), a.key)
	a.write(path, "CERTIFICATE", der, err)
}

func (a *Authority) write(path, kind string, der []byte, err error) {
	if err == nil {
		err = os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)
	}
	if err != nil {
		a.t.Fatal(err)
	}
}
