package rig

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"example.com/baton/internal/testing/faults"
	"example.com/baton/internal/testing/testcluster"
)

// Batons returns the versions of Baton to measure, with the settings that `baton up` gives.
func (r *Rig) Batons() []System { return r.versions("", r.nodes, r.serverCPUs, false) }

// WiredBatons is Batons with a proxy, on the load's cores, in every link between nodes.
func (r *Rig) WiredBatons() []System {
	return r.versions(", behind proxies", r.nodes, r.serverCPUs, true)
}

// LoneBatons is Batons as one node on some cores.
func (r *Rig) LoneBatons(cpus string) []System {
	return r.versions(", one node on cores "+cpus, 1, cpus, false)
}

func (r *Rig) versions(suffix string, nodes int, cpus string, wired bool) (systems []System) {
	for _, program := range r.batons {
		if program == "none" {
			continue
		}
		name := "Baton"
		if len(r.batons) > 1 {
			name += " `" + program + "`"
		}
		systems = append(systems, System{Name: name + suffix, IsBaton: true, start: func(ctx context.Context, dir string) (_ Cluster, err error) {
			b := Baton{wiring: faults.NewWiring()}
			b.Cluster, err = testcluster.Start(ctx, testcluster.Options{
				Nodes: nodes, Binary: program, Dir: dir, Flags: []string{"--nodes-per-machine", strconv.Itoa(nodes)},
				Prepare: func(n *testcluster.Node) {
					if n.CPUs = cpus; wired {
						b.wiring.Prepare(n)
					}
				},
			})
			if err != nil {
				return nil, errors.Join(err, b.wiring.Close())
			}
			return b, nil
		}})
	}
	return systems
}

// Baton is the Cluster of a System that IsBaton.
type Baton struct {
	*testcluster.Cluster
	wiring *faults.Wiring
}

// Processes implements Cluster.
func (b Baton) Processes() (nodes []Node) {
	for _, n := range b.Nodes() {
		nodes = append(nodes, n)
	}
	return nodes
}

// Actives implements Cluster.
func (b Baton) Actives(ctx context.Context) (nodes []Node, controller Node, err error) {
	status, err := b.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	if n := b.Named(status.Controller); n != nil {
		controller = n
	}
	return b.Processes(), controller, nil
}

// Isolate cuts a node of a wired cluster off from the others, both ways. Clients still reach it.
func (b Baton) Isolate(n Node) (heal func(), err error) {
	victim := []*testcluster.Node{n.(*testcluster.Node)}
	others := slices.DeleteFunc(b.Nodes(), func(other *testcluster.Node) bool { return other == n })
	healOut, err := b.wiring.Cut(victim, others)
	if err != nil {
		return nil, err
	}
	healIn, err := b.wiring.Cut(others, victim)
	if err != nil {
		healOut()
		return nil, err
	}
	return func() { healOut(); healIn() }, nil
}

// Close implements Cluster.
func (b Baton) Close() error { return errors.Join(b.Cluster.Close(), b.wiring.Close()) }
