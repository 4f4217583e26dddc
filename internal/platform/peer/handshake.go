package peer

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
)

// Version is the version of everything that peers send each other.
const Version = 2

const (
	handshakeTimeout = time.Second
	handshakeBytes   = 2 << 10 // all that a stranger can make a node hold
)

// Purpose says what a connection is for. Each has its own, so that none waits behind another.
type Purpose uint8

// The purposes.
const (
	Control     Purpose = iota + 1 // heartbeats, Raft and reports, from the dialler only
	Replication                    // records from the dialler, and acknowledgements back
	Bulk                           // snapshots and old records, which the dialler asks for
	Join                           // a node that is in no cluster asks to enter this one
)

// Identity is who a node is. Cluster and Node are zero until it has joined a cluster.
type Identity struct {
	Cluster  partmap.ID
	Member   partmap.Member
	Name     string
	PeerAddr string
}

// Endpoint is this node's end of its connections.
type Endpoint struct {
	Host   host.Host
	Secret string
	Identity
}

// The handshake is hello, hello, proof, proof. The dialler proves the secret first, so a stranger
// learns nothing from the listener but its version. The listener speaks last, so a connection
// that carries anything was accepted while the process that dialled it was alive.
type hello struct {
	Version uint32
	Nonce   [2]uint64
	Purpose Purpose
	From    Identity
	To      partmap.NodeID
}

type proof struct {
	MAC     []byte
	From    Identity
	Refusal string
}

// ErrRefused reports that a node answered, and is not the one wanted or will not talk.
var ErrRefused = errors.New("refused")

func otherVersion(theirs uint32) error {
	return fmt.Errorf("%w: the peer speaks version %d of the peer protocol, and this node %d: stop all nodes, and start them with one release", ErrRefused, theirs, Version)
}

func (e *Endpoint) newHello() hello {
	return hello{Version: Version, Nonce: [2]uint64{e.Host.Random(), e.Host.Random()}}
}

func (e *Endpoint) mac(transcript ...any) []byte {
	h := hmac.New(sha256.New, []byte(e.Secret))
	h.Write(Encode(transcript))
	return h.Sum(nil)
}

// Dial connects to node to, or with Join to any node.
func (e *Endpoint) Dial(addr string, to partmap.NodeID, purpose Purpose) (*Conn, error) {
	raw, err := e.Host.Dial(addr, handshakeTimeout)
	if err != nil {
		return nil, err
	}
	mine := e.newHello()
	mine.Purpose, mine.From, mine.To = purpose, e.Identity, to
	return shake(raw, func(c *Conn) error { return e.introduce(c, mine) })
}

func shake(raw host.Conn, steps func(*Conn) error) (*Conn, error) {
	raw.SetTimeout(handshakeTimeout)
	c := &Conn{Conn: raw, limit: handshakeBytes}
	if err := steps(c); err != nil {
		_ = raw.Close()
		return nil, err
	}
	c.limit = maxFrameBytes
	return c, nil
}

func (e *Endpoint) introduce(c *Conn, mine hello) error {
	var theirs hello
	var answer proof
	if err := c.SendValue(mine); err != nil {
		return err
	}
	if err := c.ReceiveValue(&theirs); err != nil {
		return err
	}
	if theirs.Version != Version {
		return otherVersion(theirs.Version)
	}
	if err := c.SendValue(proof{MAC: e.mac("dialler", mine, theirs)}); err != nil {
		return err
	}
	switch err := c.ReceiveValue(&answer); {
	case err != nil:
		return err
	case answer.Refusal != "":
		return fmt.Errorf("%w: %q", ErrRefused, answer.Refusal)
	case !hmac.Equal(answer.MAC, e.mac("listener", mine, theirs, answer.From)):
		return fmt.Errorf("%w: the peer does not know the cluster secret", ErrRefused)
	}
	c.Remote = answer.From
	return nil
}

// Accept answers a dialler. It calls admitted just before it tells the dialler so.
func (e *Endpoint) Accept(raw host.Conn, admitted func()) (c *Conn, purpose Purpose, err error) {
	c, err = shake(raw, func(c *Conn) error {
		mine := e.newHello()
		var theirs hello
		var claim proof
		if err := c.ReceiveValue(&theirs); err != nil {
			return err
		}
		if err := c.SendValue(mine); err != nil {
			return err
		}
		if theirs.Version != Version {
			return otherVersion(theirs.Version)
		}
		if err := c.ReceiveValue(&claim); err != nil {
			return err
		}
		if why := e.refusal(&theirs, hmac.Equal(claim.MAC, e.mac("dialler", theirs, mine))); why != "" {
			_ = c.SendValue(proof{Refusal: why})
			return fmt.Errorf("%w: %s", ErrRefused, why)
		}
		admitted()
		c.Remote, purpose = theirs.From, theirs.Purpose
		return c.SendValue(proof{MAC: e.mac("listener", theirs, mine, e.Identity), From: e.Identity})
	})
	return c, purpose, err
}

func (e *Endpoint) refusal(h *hello, proved bool) string {
	switch {
	case !proved:
		return "wrong cluster secret"
	case e.Cluster == 0:
		return "this node is in no cluster yet"
	case h.Purpose == Join:
		return ""
	case h.From.Cluster != e.Cluster:
		return "this node is in another cluster"
	case h.To != e.Member.Node || h.From.Member.Node == e.Member.Node:
		return "another node has this address now"
	}
	return ""
}
