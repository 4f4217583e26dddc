// Package inside runs the two gateways inside a node: the courier, with the mail that it is given, and the forwarder.
package inside

import (
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/forwarder"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/partition"
)

// Gateways is a node's courier and forwarder. It is safe for concurrent use.
type Gateways struct {
	env       *exec.Env
	addr      string
	users     func() auth.Users
	workers   int
	courier   seat[*forwarder.Courier]
	forwarder seat[*forwarder.Forwarder]
	mailer    mailer
	replies   recent[letterName, homeReply]
}

// New returns those of the node that has these workers, and serves clients at addr.
func New(env *exec.Env, addr string, users func() auth.Users, workers []*loop.Loop) *Gateways {
	g := &Gateways{env: env, addr: addr, users: users, workers: len(workers)}
	g.mailer.init(g, workers[0])
	return g
}

// Courier starts it if need be.
func (g *Gateways) Courier() (*forwarder.Courier, error) {
	return g.courier.get(func() (*forwarder.Courier, error) {
		return forwarder.StartCourier(peerDialler{g.env.Host, g.env, g.env.DialAnyWay}, g.addr, partition.Deadline)
	})
}

// Forwarder starts it if need be.
func (g *Gateways) Forwarder() (*forwarder.Forwarder, error) {
	return g.forwarder.get(func() (*forwarder.Forwarder, error) {
		const workersEach = 4 // of the node's, for each of its own
		return forwarder.StartForwarder(peerDialler{g.env.Host, g.env, g.env.DialPeer}, gateway.Config{
			Nodes: []string{g.addr}, Users: g.users, Workers: g.workers / workersEach,
			Timeout: gateway.DefaultTimeout, BufferBytes: g.env.Allowance.Bytes() / 2,
		}, g.env.Commands.Scripts())
	})
}

// Stop ends their threads.
func (g *Gateways) Stop() {
	g.courier.stop()
	g.forwarder.stop()
}

// PostHome gives mail to the courier.
func (g *Gateways) PostHome(mail pubsub.Mail, owed bool, done func(outcome []byte)) {
	if c, err := g.Courier(); err != nil {
		done([]byte("-ERR " + err.Error() + "\r\n"))
	} else {
		c.Post(mail, owed, done)
	}
}

// Inquire has the courier call done once the mail of a gate's record is settled. It asks whichever node is then the active.
func (g *Gateways) Inquire(gate *partition.Gate, counted pubsub.Publications, done func(outcome []byte)) {
	receipt, _ := gate.Receipt()
	if c, err := g.Courier(); err != nil {
		done([]byte("-ERR " + err.Error() + "\r\n"))
	} else {
		c.Inquire(gate.Partition(), receipt.Format(), counted, done)
	}
}
