package auth

import (
	"crypto/x509"
	"log/slog"
	"testing"
	"time"

	"example.com/baton/internal/front/auth/authtest"
)

func TestARenewalThatPeersWouldRefuseIsNotTaken(t *testing.T) {
	serverOnly := func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth} }
	for name, c := range map[string]struct {
		first, renew func(*authtest.Authority)
		want         string
	}{
		"another authority": {want: "node", renew: func(a *authtest.Authority) {
			other := authtest.New(t)
			other.CertFile, other.KeyFile = a.CertFile, a.KeyFile
			other.Issue("renewed")
		}},
		"no client use": {want: "node", renew: func(a *authtest.Authority) { a.Issue("renewed", serverOnly) }},
		"another host":  {want: "node", renew: func(a *authtest.Authority) { a.Issue("renewed", func(c *x509.Certificate) { c.IPAddresses = nil }) }},
		"no client use, as before": {
			want: "renewed", first: func(a *authtest.Authority) { a.Issue("node", serverOnly) }, renew: func(a *authtest.Authority) { a.Issue("renewed", serverOnly) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := authtest.New(t)
			if c.first != nil {
				c.first(a)
			}
			clients, peers, err := NodeTLS(a.CertFile, a.KeyFile, a.CAFile, slog.New(slog.DiscardHandler), "127.0.0.1")
			if err != nil {
				t.Fatal(err)
			}
			c.renew(a)
			time.Sleep(reloadEvery)
			if got, err := handshake(t, peers, clients); got != c.want || err != nil {
				t.Errorf("the node shows %q, want %q: %v", got, c.want, err)
			}
			_, reloaded := nodeTLS(t, a)
			if err := CheckRenewal(peers, reloaded, "127.0.0.1"); (err == nil) != (c.want == "renewed") {
				t.Errorf("a reload gives %v", err)
			}
		})
	}
}
