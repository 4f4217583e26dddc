package serve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"example.com/baton/internal/cli/handover"
	"example.com/baton/internal/cli/web"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
)

// A gateway gets its ports from the system or from its predecessor, and may give them to a successor.

// reception is what takes connections from the ports.
type reception struct {
	clients    []*system.Listener
	http       net.Listener
	site       *web.Server
	successors net.Listener // nil unless one is awaited
	briefed    chan *handover.Successor
}

func (p *gatewayProcess) openPorts() (err error) {
	if p.Handover != "" && !p.held.Has(handover.Successors) {
		if p.predecessor, err = p.family.Dial(p.Handover, &p.held); err != nil {
			return fmt.Errorf("--handover: %w", err)
		}
	}
	open := func(role handover.Role, addr *net.TCPAddr) error {
		if addr == nil {
			return p.held.Open(role, "")
		}
		return p.held.Open(role, addr.String())
	}
	if err := cmp.Or(open(handover.Plain, p.ports.plain), open(handover.Cluster, p.ports.cluster), open(handover.HTTP, p.ports.http)); err != nil {
		return err
	}
	return p.held.Open(handover.Successors, p.Handover)
}

// receive begins to serve the ports for clients and for HTTP.
func (p *gatewayProcess) receive() error {
	var served [2]host.Listener
	p.reception = reception{}
	for i, role := range []handover.Role{handover.Plain, handover.Cluster} {
		tcp, err := p.held.Listen(role)
		if err != nil {
			return err
		} else if tcp != nil {
			l := p.port.On(tcp)
			served[i], p.clients = l, append(p.clients, l)
		}
	}
	p.gateway.Serve(served[0], served[1])
	http, err := p.held.Listen(handover.HTTP)
	if err != nil {
		return err
	}
	p.http = http
	name, _ := cmp.Or(p.HTTPListen, p.Listen).Split()
	p.site = web.New(web.Config{Users: p.currentUsers, Hosts: []string{name}, NoStatusPage: true, Version: p.version, Log: p.log, Audit: p.audit})
	if err := p.site.Attach(p.gateway); err != nil {
		return err
	}
	go p.site.Serve(http, p.port.TLS) //nolint:errcheck // it retries failed accepts, and ends when closed
	return nil
}

// awaitSuccessor briefs those that dial, one at a time, until one is ready.
func (p *gatewayProcess) awaitSuccessor() (err error) {
	if p.successors, err = p.held.Listen(handover.Successors); p.successors == nil {
		return err
	}
	p.briefed = make(chan *handover.Successor, 1)
	go func(r reception) {
		defer r.successors.Close()
		for {
			conn, err := r.successors.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			var next *handover.Successor
			if err == nil {
				next, err = p.family.Brief(conn, &p.held)
			}
			if err == nil {
				r.briefed <- next
				return
			}
			p.log.Warn("a successor did not start, so this gateway stays", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}(p.reception)
	return nil
}

// handOver fails if the successor does. The ports are then still held, but nothing takes connections from them.
func (p *gatewayProcess) handOver(next *handover.Successor) error {
	p.log.Info("handing over", "successor", next.Pid)
	for _, l := range p.clients {
		l.Yield()
	}
	_ = p.http.Close()
	p.site.KeepNoConnections()
	p.consumers.HasSuccessor.Store(true)
	err := next.HandOver(p.consumers)
	p.consumers.HasSuccessor.Store(err == nil)
	return err
}

// retire serves the connections that could not move yet, until they have or are closed.
func (p *gatewayProcess) retire(ctx context.Context, next *handover.Successor) {
	const firstPause, longestPause = 5 * time.Millisecond, 500 * time.Millisecond
	p.held.Close()
	p.serves.Store(false)
	p.leaveSupervisor(next)
	p.log.Info(GatewayRetired, "successor", next.Pid)
	// The successor has read the users afresh, and those that stay here must not keep what it would refuse them.
	othersMoved := time.After(longestPause)
	for pause := firstPause; ctx.Err() == nil || pause < longestPause; pause = min(2*pause, longestPause) {
		_, last := next.Done()
		if last {
			last = p.predecessor.PassOn(next) // which may have sent one more
		}
		if moved, done := next.Done(); last && done && p.consumers.Vacant() {
			p.log.Info("handed over", "connections", moved)
			return
		}
		select {
		case <-p.hangups:
			p.reloadAll()
		case <-othersMoved:
			p.reloadAll()
		case <-time.After(pause):
			next.Invite()
		}
	}
}

// stop leaves the ports closed for as short a time as it can, since a gateway that is to follow must wait for its end.
// If it has failed, the supervisor keeps them for the next.
func (p *gatewayProcess) stop(cause error, asked bool) {
	p.log.Info("draining", "cause", cause)
	p.predecessor.Close()
	if p.successors != nil {
		_ = p.successors.Close()
	}
	p.gateway.WindDown()
	if asked {
		p.family.Keeper.DropPorts()
	}
	p.held.Close()
	p.gateway.Drain()
	_ = p.site.Close()
	p.log.Info("stopped")
}

// GatewayRetired is what a gateway logs once its ports are its successor's alone.
const GatewayRetired = "retired"
