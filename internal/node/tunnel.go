package node

import (
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/platform/host"
)

// A connection for peer.Tunnel begins with the id of a third node. The listener sends that back once it is the third's
// client, and from then on only passes bytes. Each of the two legs has its own handshake and encryption.

// DialPeerThrough is DialPeer by way of another node.
func (n *Node) DialPeerThrough(via, to *partmap.Node) (host.Conn, error) {
	c, err := n.member.Load().endpoint.Dial(via.PeerAddr, via.ID, peer.Tunnel)
	if err != nil {
		return nil, err
	}
	if err = c.SendValue(to.ID); err == nil {
		err = c.ReceiveValue(new(partmap.NodeID))
	}
	if err != nil {
		_ = c.Close()
		return nil, err
	}
	return c.Conn, nil
}

func (n *Node) serveTunnel(near *peer.Conn) {
	var to partmap.NodeID
	m := n.Map()
	if near.ReceiveValue(&to) != nil || m == nil || m.Node(to) == nil {
		return
	}
	far, err := n.DialPeer(m.Node(to))
	if err != nil {
		return
	}
	defer far.Close()
	if near.SendValue(to) == nil {
		near.SetTimeout(host.Forever)
		far.SetTimeout(host.Forever)
		n.host.Go(func() { passBytes(far, near.Conn, near.Check) })
		passBytes(near.Conn, far, near.Check)
	}
}

// passBytes goes on for as long as check gives no error. It then closes both connections.
func passBytes(from, to host.Conn, check func() error) {
	defer from.Close()
	defer to.Close()
	to.LimitSilence(time.Minute) // while a write is stuck, nobody sees that the sender has gone
	for block := make([]byte, 32<<10); ; {
		n, readErr := from.Read(block)
		if check() != nil {
			return
		}
		if _, err := to.Write(block[:n]); err != nil || readErr != nil {
			return
		}
	}
}
