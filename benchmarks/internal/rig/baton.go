package rig

import (
	"context"
	"strconv"

	"example.com/baton/internal/testcluster"
)

// Batons returns the versions of Baton to measure, with the settings that `baton up` gives.
func (r *Rig) Batons() (systems []System) {
	for _, program := range r.batons {
		if program == "none" {
			continue
		}
		name := "Baton"
		if len(r.batons) > 1 {
			name += " `" + program + "`"
		}
		systems = append(systems, System{Name: name, IsBaton: true, start: func(ctx context.Context, dir string) (Cluster, error) {
			c, err := testcluster.Start(ctx, testcluster.Options{
				Nodes: r.nodes, Binary: program, Dir: dir,
				Flags:   []string{"--nodes-per-machine", strconv.Itoa(r.nodes)},
				Prepare: func(n *testcluster.Node) { n.CPUs = r.serverCPUs },
			})
			return baton{c}, err
		}})
	}
	return systems
}

type baton struct{ *testcluster.Cluster }

func (b baton) Actives(ctx context.Context) (nodes []Node, controller Node, err error) {
	status, err := b.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, n := range b.Nodes() {
		if nodes = append(nodes, n); n.Name == status.Controller {
			controller = n
		}
	}
	return nodes, controller, nil
}
