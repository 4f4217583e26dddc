package peer

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
)

// Version is that of the handshake. What follows it goes by the cluster's format level.
const Version = 3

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
	Client                         // the dialler speaks as a client with every right, to forward a sweep
	Find                           // a node asks any other where the rest are
	Tunnel                         // as Client, but of a third node that the dialler cannot reach
	endOfPurposes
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
	Host host.Host
	// Secrets returns the cluster's secret, or both while it is being changed. Nil, or none, means the empty one.
	Secrets func() []string
	Log     *slog.Logger // may be nil
	Folder  Folder       // may be nil
	Identity
	Book Book
	// Held is set until the node has loaded its data and is sure of its address. Meanwhile it only joins and finds.
	Held atomic.Bool
	// Disowned, if set, is told of each address whose node says that this process has been replaced, or has a twin.
	// That proves nothing.
	Disowned func(addr string)

	complaints complaints
	callers    callers
	voters     atomic.Int32
}

// SetVoters says how many voters the cluster has.
func (e *Endpoint) SetVoters(n int) { e.voters.Store(int32(n)) }

// patience is the timeout for each step of a handshake. A node may be in one with every voter at once, and any that
// it gave up would only be begun again.
func (e *Endpoint) patience() time.Duration {
	return timing.BySize(handshakeTimeout, int(e.voters.Load()))
}

// The handshake is hello, hello, proof, proof. The dialler proves the secret first, so a stranger
// learns nothing from the listener but its version. The listener speaks last, so a connection
// that carries anything was accepted while the process that dialled it was alive.
type hello struct {
	Version uint32
	Nonce   [2]uint64
	Purpose Purpose // the listener's is its offer to encrypt
	From    Identity
	To      partmap.NodeID
	Claim   Claim // the dialler's latest
}

type proof struct {
	MACs    [][]byte // the dialler's has one for each of its secrets
	From    Identity
	Refusal string
	Twin    bool `cbor:",omitempty"` // the dialler takes turns with another process of its node
	Encrypt bool `cbor:",omitempty"` // TLS starts after this frame, and the real proof follows
	levels
}

// ErrRefused reports that a node answered, and is not the one wanted or will not talk.
var ErrRefused = errors.New("refused")

// ErrNoCluster is the refusal of a node that has no place in a cluster.
var ErrNoCluster = fmt.Errorf("%w: %q", ErrRefused, noClusterRefusal)

func otherVersion(theirs uint32) error {
	return fmt.Errorf("%w: the peer speaks version %d of the peer protocol, and this node %d: stop all nodes, and start them with one release", ErrRefused, theirs, Version)
}

func (e *Endpoint) newHello() hello {
	return hello{Version: Version, Nonce: [2]uint64{e.Host.Random(), e.Host.Random()}}
}

func (e *Endpoint) secrets() []string {
	if e.Secrets != nil {
		if secrets := e.Secrets(); len(secrets) > 0 {
			return secrets
		}
	}
	return noSecret
}

var noSecret = []string{""}

// trust is the secrets that a peer proved, and its levels. Its connection lasts only while this node still has one of
// those secrets, and can run at one of those levels.
type trust struct {
	endpoint *Endpoint // nil until the handshake has ended
	secrets  []string
	levels   levels
}

var errSecretRemoved = errors.New("the secret that the peer proved has been removed")

// Check returns an error once the peer is no longer trusted.
func (t trust) Check() error {
	if t.endpoint == nil {
		return nil
	}
	for _, secret := range t.endpoint.secrets() {
		if slices.Contains(t.secrets, secret) {
			return t.endpoint.levels().meet(t.levels)
		}
	}
	return errSecretRemoved
}

func sign(secrets []string, transcript ...any) (macs [][]byte) {
	for _, secret := range secrets {
		h := hmac.New(sha256.New, []byte(secret))
		h.Write(Encode(transcript))
		macs = append(macs, h.Sum(nil))
	}
	return macs
}

// proven returns those of the secrets under which the proof signs the transcript.
func (p *proof) proven(secrets []string, transcript ...any) (shared []string) {
	for i, want := range sign(secrets, transcript...) {
		if slices.ContainsFunc(p.MACs, func(got []byte) bool { return hmac.Equal(got, want) }) {
			shared = append(shared, secrets[i])
		}
	}
	return shared
}

// forMembers reports whether only a node that has its place in the cluster may have such a connection.
func (p Purpose) forMembers() bool { return p != Join && p != Find }

var errHeld = errors.New("this node is not sure of its address yet")

// Dial connects to node to, at the address that it has claimed or else at addr. With Join or Find, to is 0 and any node will do.
func (e *Endpoint) Dial(addr string, to partmap.NodeID, purpose Purpose) (c *Conn, err error) {
	if purpose.forMembers() && e.Held.Load() {
		return nil, errHeld
	}
	addr = e.Book.Addr(to, addr)
	timeout := handshakeTimeout
	if purpose == Control || purpose == Replication { // any other has a caller that waits for it
		timeout = e.patience()
	}
	raw, err := e.Host.Dial(addr, timeout)
	if err == nil {
		mine := e.newHello()
		mine.Purpose, mine.From, mine.To, mine.Claim = purpose, e.Identity, to, e.Book.Latest(e.Member.Node)
		c, err = shake(raw, timeout, func(c *Conn) error { return e.introduce(c, addr, mine) })
	}
	e.complaints.note(e.Log, addr, err, e.Host)
	return c, err
}

func shake(raw host.Conn, timeout time.Duration, steps func(*Conn) error) (*Conn, error) {
	raw.SetTimeout(timeout)
	c := &Conn{Conn: raw, limit: handshakeBytes}
	if err := steps(c); err != nil {
		_ = raw.Close()
		return nil, err
	}
	c.SetTimeout(handshakeTimeout)
	c.limit = maxFrameBytes
	return c, nil
}

func (e *Endpoint) introduce(c *Conn, addr string, mine hello) error {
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
	if err := c.takeOffer(theirs.Purpose); err != nil {
		return err
	}
	secrets := e.secrets()
	macs := sign(secrets, c.transcript("dialler", mine, theirs)...)
	if err := c.SendValue(proof{MACs: macs, levels: e.levels()}); err != nil {
		return err
	}
	switch err := c.ReceiveValue(&answer); {
	case err != nil:
		return err
	case answer.Refusal == noClusterRefusal:
		return ErrNoCluster
	case answer.Refusal != "":
		if e.Disowned != nil && strings.HasPrefix(answer.Refusal, replacedRefusal) {
			e.Disowned(addr)
		}
		return fmt.Errorf("%w: %q", ErrRefused, answer.Refusal)
	}
	shared := answer.proven(secrets, c.transcript("listener", mine, theirs, answer.From)...)
	if len(shared) == 0 {
		return fmt.Errorf("%w: the peer does not know the cluster secret", ErrRefused)
	}
	if e.Disowned != nil && answer.Twin {
		e.Disowned(addr)
	}
	answer.levels = answer.over(c)
	if err := e.levels().meet(answer.levels); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	c.Remote, c.Floor, c.trust = answer.From, answer.Floor.Stated(), trust{e, shared, answer.levels}
	return e.keepUp(answer.levels, mine.Purpose)
}

// Accept answers a dialler. It calls admitted just before it tells the dialler so.
func (e *Endpoint) Accept(raw host.Conn, admitted func()) (c *Conn, purpose Purpose, err error) {
	c, err = shake(raw, e.patience(), func(c *Conn) error {
		mine := e.newHello()
		mine.Purpose = c.offer()
		var theirs hello
		if err := c.ReceiveValue(&theirs); err != nil {
			return err
		}
		if err := c.SendValue(mine); err != nil {
			return err
		}
		if theirs.Version != Version {
			return otherVersion(theirs.Version)
		}
		offered, err := c.receiveProof()
		if err != nil {
			return err
		}
		offered.levels = offered.over(c)
		shared := offered.proven(e.secrets(), c.transcript("dialler", theirs, mine)...)
		if why := e.refusal(&theirs, offered.levels, len(shared) > 0); why != "" {
			_ = c.SendValue(proof{Refusal: why})
			return fmt.Errorf("%w: %s", ErrRefused, why)
		}
		purpose = theirs.Purpose
		if err := e.keepUp(offered.levels, purpose); err != nil {
			return err
		}
		admitted()
		c.Remote, c.Floor, c.trust = theirs.From, offered.Floor.Stated(), trust{e, shared, offered.levels}
		twin := purpose == Control && e.callers.returns(theirs.From.Member)
		macs := sign(shared, c.transcript("listener", theirs, mine, e.Identity)...)
		return c.SendValue(proof{MACs: macs, From: e.Identity, Twin: twin, levels: e.levels()})
	})
	return c, purpose, err
}

const (
	replacedRefusal  = "the caller's node has since claimed the address "
	noClusterRefusal = "this node is in no cluster yet"
)

func (e *Endpoint) refusal(h *hello, theirs levels, proved bool) string {
	switch apart := e.levels().meet(theirs); {
	case !proved:
		return "wrong cluster secret"
	case e.Cluster == 0:
		return noClusterRefusal
	case apart != nil:
		return apart.Error()
	case h.Purpose < Control || h.Purpose >= endOfPurposes:
		return "this node knows no such kind of connection"
	case h.Purpose == Join:
		return ""
	case h.From.Cluster != e.Cluster:
		return "this node is in another cluster"
	case h.Purpose == Find:
		return ""
	case h.To != e.Member.Node || h.From.Member.Node == e.Member.Node && (h.Purpose != Client || h.From.Member != e.Member): // a node may be its own client
		return "another node has this address now"
	case e.Held.Load():
		return "this node is still starting"
	case h.Claim.after(e.Book.Latest(h.Claim.Node)) && e.Book.contested(h.Claim):
		return "the caller's node is running at another address"
	}
	if e.Book.Learn(h.Claim); e.Book.Replaced(&h.From) {
		return replacedRefusal + e.Book.Latest(h.From.Member.Node).Addr
	}
	return ""
}
