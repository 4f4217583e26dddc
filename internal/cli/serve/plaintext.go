package serve

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/pflag"

	"example.com/baton/internal/cli/settings"
)

func declareAllowPlaintext(flags *pflag.FlagSet, allow *bool) {
	flags.BoolVar(allow, "allow-plaintext", false, "serve clients on other machines without TLS, for a network that is encrypted itself")
}

// offLoopback returns the first address that other machines can reach, or nil.
func offLoopback(listens ...*net.TCPAddr) *net.TCPAddr {
	for _, addr := range listens {
		if addr != nil && !addr.IP.IsLoopback() {
			return addr
		}
	}
	return nil
}

// plaintext is how a process stands towards clients without TLS.
type plaintext struct {
	allowed bool
	bare    *net.TCPAddr // a port that other machines can reach, and that has no certificate; or nil
}

func plaintextOf(certificate settings.Path, allowed bool, listens ...*net.TCPAddr) plaintext {
	if certificate != "" {
		return plaintext{allowed: allowed}
	}
	return plaintext{allowed: allowed, bare: offLoopback(listens...)}
}

// exposure fails if other machines can reach a port without TLS, and the operator has not allowed that.
func (p plaintext) exposure() error {
	if p.allowed || p.bare == nil {
		return nil
	}
	return fmt.Errorf("other machines can reach %s, so it needs a certificate (--tls-cert and --tls-key), "+
		"or --allow-plaintext if the network is encrypted itself", p.bare)
}

// mayBecome refuses a reload that would change which connections are taken or kept.
func (p plaintext) mayBecome(next plaintext) error {
	if p.allowed != next.allowed {
		return errors.New("changing allow-plaintext takes a restart")
	}
	return nil
}
