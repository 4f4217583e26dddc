package serve

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"

	"example.com/baton/internal/cli/handover"
)

// A supervised gateway's side of gateway_supervisor.go.

func unixConn(f *os.File) (*net.UnixConn, error) {
	defer f.Close()
	conn, err := net.FileConn(f)
	own, isUnix := conn.(*net.UnixConn)
	if !isUnix {
		return nil, cmp.Or(err, errors.New("its socket is of the wrong kind"))
	}
	return own, nil
}

// joinSupervisor comes once the gateway listens for hangups.
func (p *gatewayProcess) joinSupervisor() (err error) {
	if !p.supervised {
		return nil
	}
	_, _ = os.Stdin.Write([]byte{0}) // an earlier release's supervisor gives no pipe
	p.supervisor, err = unixConn(os.NewFile(supervisorSocket, "supervisor"))
	if err == nil && runtime.GOOS == "linux" {
		p.family.Keeper, err = handover.NewKeeper(p.supervisor, &p.held)
	}
	return err
}

// whileSupervised returns a context that also ends with the supervisor, if there is one.
func (p *gatewayProcess) whileSupervised(ctx context.Context) context.Context {
	if p.supervisor == nil {
		return ctx
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		if p.family.Keeper != nil {
			<-p.family.Keeper.Stopping
		} else {
			_, _ = io.Copy(io.Discard, p.supervisor)
		}
		cancel(errors.New("the supervisor is stopping"))
	}()
	return ctx
}

func (p *gatewayProcess) leaveSupervisor(next *handover.Successor) {
	if said := p.family.Keeper.Retire(next); !said && p.supervisor != nil {
		_ = p.supervisor.CloseWrite()
	}
}

// salvageLeftOver sees to what other gateways had left when this one started, unless it has done so.
func (p *gatewayProcess) salvageLeftOver() {
	if p.family.Keeper != nil {
		p.salvage(p.family.Keeper.Left)
		p.family.Keeper.Left = nil
	}
}

// salvageOffers sees to that, and to whatever they leave later. A successor calls it only once it is sure to stay.
func (p *gatewayProcess) salvageOffers() {
	if p.family.Keeper == nil {
		return
	}
	p.salvageLeftOver()
	for left := range p.family.Keeper.Offers {
		go p.salvage(left)
	}
}

func (p *gatewayProcess) salvage(left handover.Leavings) {
	nodes := handover.Nodes{Addrs: slices.Concat(p.Nodes, p.Peers), TLS: p.trusted.Load()}
	switch count, err := p.family.Salvage(left, nodes); {
	case err != nil:
		p.log.Error("cannot keep the connections of the gateway that crashed", "error", err)
	case count != handover.Salvaged{}:
		p.log.Warn(GatewaySalvaged, "kept", count.Kept, "closed", count.Closed, "waiting", count.Waiting)
	}
}

// GatewaySalvaged is what a gateway logs once it has the connections of one that crashed.
const GatewaySalvaged = "took the connections of a gateway that crashed"
