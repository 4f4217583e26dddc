package auth

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// CheckRenewal fails if a node at hosts would cut itself off by going from one peer configuration of NodeTLS to the next.
func CheckRenewal(old, next *tls.Config, hosts ...string) error {
	of := func(peers *tls.Config) []error {
		cert, _ := peers.GetCertificate(nil) // NodeTLS's always has one
		return refusals(cert, peers.RootCAs, hosts)
	}
	is := of(next)
	return cmp.Or(is[0], newRefusal(of(old), is))
}

// refusals has an entry for each thing that others ask of a certificate, which is nil if it passes. The first is its use by a server.
func refusals(cert *tls.Certificate, roots *x509.CertPool, hosts []string) (all []error) {
	note := func(what string, err error) {
		if err != nil {
			err = fmt.Errorf("%s: %w", what, err)
		}
		all = append(all, err)
	}
	intermediates := x509.NewCertPool()
	for _, der := range cert.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(der); err == nil {
			intermediates.AddCert(intermediate)
		}
	}
	verify := func(use x509.ExtKeyUsage) error {
		_, err := cert.Leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{use}})
		return err
	}
	note("tls-ca does not accept tls-cert", verify(x509.ExtKeyUsageServerAuth))
	note("tls-cert does not allow client use, which peers need", verify(x509.ExtKeyUsageClientAuth))
	for _, host := range hosts {
		note("tls-cert does not name an advertised host", cert.Leaf.VerifyHostname(host))
	}
	return all
}

// newRefusal passes over what the old certificate failed too. A lone node needs no client use, and must still be able to renew.
func newRefusal(old, next []error) error {
	for i, err := range next {
		if err != nil && old[i] == nil {
			return err
		}
	}
	return nil
}
