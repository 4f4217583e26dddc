package auth

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
)

// minSecretBytes matters because whoever sees one handshake can try guesses at leisure.
const minSecretBytes = 16

// maxStandIns keeps a handshake small.
const maxStandIns = 16

// Credentials is all that a node asks of clients and peers. It never changes: a reload replaces it whole.
type Credentials struct {
	Users Users
	// PeerSecrets is what the node proves to its peers. Two nodes must have one in common.
	PeerSecrets []string
}

// NewCredentials joins the users to the cluster's secrets: none, one, or two during a rotation.
//
// A peer holds copies of the data, so it must guard them as well as this node does. Two rules see to that.
// A node without passwords proves its secret in another form, so it is no peer of one with passwords.
// And where there are passwords but no secret, which is allowed on loopback, passwords stand in for it.
func NewCredentials(users Users, secrets []string) (Credentials, error) {
	c := Credentials{Users: users}
	for _, secret := range secrets {
		if len(secret) < minSecretBytes {
			return c, fmt.Errorf("the cluster secret must be at least %d bytes long; `openssl rand -hex 32` makes a good one", minSecretBytes)
		}
		if users.Open() {
			secret = "open\n" + secret
		}
		c.PeerSecrets = append(c.PeerSecrets, secret)
	}
	if len(secrets) == 0 {
		if c.PeerSecrets = users.standIns(Admin); len(c.PeerSecrets) == 0 {
			c.PeerSecrets = users.standIns(0)
		}
	}
	return c, nil
}

// standIns makes a secret of each password of the first users that have these rights.
func (u Users) standIns(rights Rights) (secrets []string) {
	for _, name := range slices.Sorted(maps.Keys(u)) {
		for _, digest := range u[name].digests {
			if u[name].Rights&rights == rights && len(secrets) < maxStandIns {
				secrets = append(secrets, fmt.Sprintf("password\n%x", sha256.Sum256(digest[:])))
			}
		}
	}
	return secrets
}

// Admits reports whether a node with the other credentials can be this one's peer.
func (c Credentials) Admits(other Credentials) bool {
	return len(c.PeerSecrets)+len(other.PeerSecrets) == 0 ||
		slices.ContainsFunc(c.PeerSecrets, func(secret string) bool { return slices.Contains(other.PeerSecrets, secret) })
}
