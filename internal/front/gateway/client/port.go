package client

import (
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/script"
)

// port is the gateway as the clients of one listener see it, and so as the table's local commands do.
type port struct {
	hall     *Hall
	addr     string
	shown    *partmap.Map // nil on the plain port
	topology command.Topology
}

// onlyNode is the gateway's id in the cluster that it shows.
const onlyNode partmap.NodeID = 1

func newPlainPort(g *Hall) *port {
	return &port{hall: g, addr: g.Config.Addr, topology: command.Topology{Standalone: true}}
}

func newClusterPort(g *Hall) *port {
	addr := g.Config.ClusterAddr
	p := &port{hall: g, addr: addr, topology: command.Topology{TLS: g.Config.TLS}, shown: &partmap.Map{
		Settings: partmap.Settings{Partitions: 1},
		Nodes:    []*partmap.Node{{ID: onlyNode, Profile: partmap.Profile{Addr: addr, PeerAddr: addr}}},
		Entries:  []*partmap.Entry{{Epoch: 1, Index: 1, Active: partmap.Member{Node: onlyNode}}},
	}}
	p.shown.AddDatabases()
	return p
}

func (p *port) Map() *partmap.Map           { return p.shown }
func (p *port) Self() partmap.NodeID        { return onlyNode }
func (p *port) Guide() *partmap.Node        { return nil }
func (p *port) NowMs() int64                { return p.hall.Host.Wall().UnixMilli() }
func (p *port) NowUs() int64                { return p.hall.Host.Wall().UnixMicro() }
func (p *port) Random() uint64              { return p.hall.Host.Random() }
func (p *port) Scripts() *script.Cache      { return p.hall.Scripts }
func (p *port) Topology() *command.Topology { return &p.topology }

func (p *port) Clients() (clients []*command.Client) {
	for _, c := range p.hall.Roster.All() {
		clients = append(clients, c.state)
	}
	return clients
}

func (p *port) Kill(victim *command.Client) {
	if c := p.hall.Roster.Find(victim.ID); c != nil {
		c.worker.Do(c.expel)
	}
}

// desk is a port as one client sees it. It keeps the password that the client last logged in with.
type desk struct {
	*port
	password string
}

// Authenticate asks no node. Nodes see all of a gateway's clients at one address,
// so one client's wrong guesses there would slow everybody's links.
func (d *desk) Authenticate(from, user, password string) (grant auth.Grant, slowed bool) {
	users := d.hall.Config.Users()
	if grant, slowed = d.hall.guard.Check(users, from, user, password, d.hall.Host.Now().Sub(0)); grant.Rights != 0 && !users.Open() {
		d.password = password
	}
	return grant, slowed
}
