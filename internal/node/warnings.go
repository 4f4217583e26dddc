package node

import (
	"fmt"
	"strings"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/agent"
)

// warnings lists what puts a healthy cluster at risk.
func warnings(m *partmap.Map) []string {
	if m.Copies >= partmap.SafeCopies {
		return []string{}
	}
	risk := "each partition has only two copies, so it stops while either of its nodes is down"
	if m.Copies == 1 {
		risk = "each partition has only one copy, so the loss of a disk loses data"
	}
	if m.Goal.Copies >= partmap.SafeCopies {
		return []string{risk + ": add nodes, and it grows to three by itself"}
	}
	return []string{risk + ": with three nodes or more, run baton copies 3"}
}

// zoneProblems stay after a lost zone's copies are rebuilt, since the loss of another could then stop the cluster.
func zoneProblems(m *partmap.Map) (problems []string) {
	for _, zone := range m.LostZones() {
		problems = append(problems, fmt.Sprintf("every node of zone %q is down: bring them back, or drain or remove them", zone))
	}
	return problems
}

// blockedElection explains a cluster that has a majority of its voters up, but too few that may vote.
func blockedElection(m *partmap.Map, leader partmap.NodeID, censuses []*agent.Census) []string {
	up := map[partmap.NodeID]*agent.Census{}
	for _, c := range censuses {
		up[c.Node] = c
	}
	var abstaining, absent []string
	voters := m.Voters()
	for _, id := range voters {
		if c := up[id]; c == nil {
			absent = append(absent, m.Name(id))
		} else if c.Abstains {
			abstaining = append(abstaining, m.Name(id))
		}
	}
	present, majority := len(voters)-len(absent), len(voters)/2+1
	if leader != 0 || present < majority || present-len(abstaining) >= majority {
		return nil
	}
	problem := fmt.Sprintf("%d of the %d voters are up, but those that have restarted (%s) may not vote until enough others have reported to them",
		present, len(voters), strings.Join(abstaining, ", "))
	if len(absent) > 0 {
		problem += fmt.Sprintf(": start one more of %s, or run baton recover", strings.Join(absent, ", "))
	}
	return []string{problem}
}
