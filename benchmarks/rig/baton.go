package rig

import (
	"cmp"
	"context"
	"crypto/tls"
	"slices"
	"strconv"

	"example.com/baton/internal/testing/testcluster"
)

// Batons returns the versions of Baton to measure, with the settings that `baton up` gives.
func (r *Rig) Batons() []System { return r.BatonsWith(testcluster.Options{}) }

// BatonsWith is Batons with other options, which the command line's --nodes and --serve override.
// A wired cluster's proxies run on the load's cores.
func (r *Rig) BatonsWith(options testcluster.Options) []System {
	options.Nodes = cmp.Or(r.nodes, options.Nodes)
	return r.versions("", r.serverCPUs, options)
}

// LoneBatons is Batons as one node on some cores.
func (r *Rig) LoneBatons(cpus string) []System {
	return r.versions(", one node on cores "+cpus, cpus, testcluster.Options{Nodes: 1})
}

func (r *Rig) versions(suffix, cpus string, options testcluster.Options) (systems []System) {
	options.Flags = slices.Concat([]string{"--nodes-per-machine", strconv.Itoa(options.Nodes)}, options.Flags, r.serveFlags)
	options.Prepare = func(n *testcluster.Node) { n.CPUs = cpus }
	for _, program := range r.batons {
		if program == "none" {
			continue
		}
		name := "Baton"
		if len(r.batons) > 1 && program != "" {
			name += " `" + program + "`"
		}
		systems = append(systems, System{Name: name + suffix, IsBaton: true, tls: options.Login.TLS, start: func(ctx context.Context, dir string) (Cluster, error) {
			options := options
			options.Binary, options.Dir = program, dir
			c, err := testcluster.Start(ctx, options)
			return Baton{Cluster: c, tls: options.Login.TLS}, err
		}})
	}
	return systems
}

// Baton is the Cluster of a System that IsBaton.
type Baton struct {
	*testcluster.Cluster
	tls     *tls.Config          // for its clients, or nil
	gateway *testcluster.Gateway // that gets the load, or nil
}

// Processes implements Cluster.
func (b Baton) Processes() []Node { return asNodes(b.Nodes()) }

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

func asNodes[N Node](processes []N) (nodes []Node) {
	for _, n := range processes {
		nodes = append(nodes, n)
	}
	return nodes
}
