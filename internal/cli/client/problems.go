package client

import "example.com/baton/internal/cluster/admin"

// addProblems gives the nodes that status could not reach the problems that they told another node's status. A node that
// waits for an operator may talk to no peer, so that only its own status says why.
func addProblems(status, other *admin.Status) {
	if other.Cluster != status.Cluster {
		return
	}
	told := map[string]string{}
	for _, n := range other.Nodes {
		if n.Up {
			told[n.Name] = n.Problem
		}
	}
	for i, n := range status.Nodes {
		if !n.Up && told[n.Name] != "" {
			status.Nodes[i].Problem = told[n.Name]
		}
	}
}
