package rig

import (
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/testing/testcluster"
)

// BatonsOverTLS is Batons with TLS for clients and between nodes. The file holds a key, and a certificate for 127.0.0.1
// that is signed with it.
func (r *Rig) BatonsOverTLS(pem string) ([]System, error) {
	config, err := auth.ClientTLS(pem)
	if err != nil {
		return nil, err
	}
	return r.versions(" over TLS", r.serverCPUs, testcluster.Options{
		Nodes: r.nodes, Flags: []string{"--tls-cert", pem, "--tls-key", pem, "--tls-ca", pem}, Login: client.Options{TLS: config},
	}), nil
}
