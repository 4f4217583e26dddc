package peer

import (
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
)

// A connection that either end finds exposed starts TLS between the hellos and the proofs:
//
//	dialler    hello               "encrypt"   ┐ TLS   proof
//	listener          hello, offer             ┘              proof
//
// That TLS checks no certificate. Instead the proofs sign its binding with the cluster secret, so they fail if anybody
// sits between the ends. They sign the hellos too, so they also fail if the offer was taken out on the way.
//
// Only release 0.3 makes or takes up no offer. A node talks to that just to find out that it is running.

// The offers. A listener's hello has one in place of a purpose, since release 0.3 can sign no added field.
const (
	mayEncrypt Purpose = iota + 1
	mustEncrypt
)

func (c *Conn) offer() Purpose {
	if c.Exposed() {
		return mustEncrypt
	}
	return mayEncrypt
}

// takeOffer is the dialler's part.
func (c *Conn) takeOffer(offer Purpose) (err error) {
	wanted := offer == mustEncrypt || offer == mayEncrypt && c.Exposed()
	if !wanted {
		return nil
	}
	if err := c.SendValue(proof{Encrypt: true}); err != nil {
		return err
	}
	c.binding, err = c.Encrypt(host.Dialler)
	return err
}

// receiveProof is the listener's part.
func (c *Conn) receiveProof() (proof, error) {
	var first, encrypted proof
	err := c.ReceiveValue(&first)
	if err != nil || !first.Encrypt {
		return first, err
	}
	if c.binding, err = c.Encrypt(host.Acceptor); err == nil {
		err = c.ReceiveValue(&encrypted)
	}
	return encrypted, err
}

// transcript is what a proof signs.
func (c *Conn) transcript(said ...any) []any {
	if c.binding != nil {
		return append(said, c.binding)
	}
	return said
}

// over returns the levels that a peer has on this connection. One that is still exposed counts as of level 3,
// whatever its proof says, and so is refused by any node of a cluster.
func (l levels) over(c *Conn) levels {
	if c.Exposed() {
		l.Ceiling = format.Level3
	}
	return l
}
