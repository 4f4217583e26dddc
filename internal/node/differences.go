package node

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/agent"
)

// Each node reads its own settings, and nothing makes them agree. So a census carries their digest. Only where digests
// differ does a status fetch the settings themselves, from one node for each.

const (
	mostVariants    = 4  // whose settings a status fetches
	mostUsersListed = 10 // of those that differ
)

// sharedSettings is a node's, as of one reload.
type sharedSettings struct {
	agent.Shared
	digest uint64
	reload *Limits
}

// sharedSettings runs on the control loop.
func (m *member) sharedSettings() *sharedSettings {
	reload := m.reloaded.Load()
	if s := m.observer.settings; s != nil && s.reload == reload {
		return s
	}
	c := &m.cfg
	s := &sharedSettings{reload: reload, Shared: agent.Shared{Grants: map[string]string{}, Passwords: map[string]string{}, EachPassword: map[string][]string{}}}
	s.Values = map[string]string{
		"failure-timeout": c.FailureTimeout.String(), "rebuild-after": c.RebuildAfter.String(),
		"history-age": c.HistoryAge.String(), "hold-history": strconv.FormatBool(c.HoldHistory),
		"idle-timeout": m.limits().IdleTimeout.String(), "TLS for clients": strconv.FormatBool(c.TLS),
	}
	if c.Users != nil {
		users := c.Users()
		for name := range users {
			shown := admin.KeyName(name)
			s.Grants[shown], s.Passwords[shown] = users.Tags(name, m.endpoint.Cluster.String())
			if tags := users.PasswordTags(name, m.endpoint.Cluster.String()); tags != nil {
				s.EachPassword[shown] = tags
			}
		}
	}
	digest := fnv.New64a()
	fmt.Fprintf(digest, "{%q %q %q}", s.Values, s.Grants, s.Passwords) // which sorts the maps
	s.digest = digest.Sum64() | 1
	m.observer.settings = s
	return s
}

// variant is the nodes that have the same shared settings.
type variant struct {
	agent.Shared
	nodes []string
}

// addDifferences reports the settings that differ between nodes. A user that differs is refused by some, so that makes
// the cluster unhealthy, unless it only has a second password on some. It stays settled, so that a rolling restart can go on.
func (m *member) addDifferences(s *admin.Status, censuses []*agent.Census, userNames bool) {
	groups := sameSettings(censuses)
	if len(groups) < 2 {
		return
	}
	var variants []variant
	for _, ids := range groups[:min(len(groups), mostVariants)] {
		r := m.agent.Call(ids[0], agent.Request{Census: &agent.Question{Shared: true}})
		if r.Err() == nil && r.Censuses[0].Shared != nil {
			variants = append(variants, variant{*r.Censuses[0].Shared, m.view.Load().Names(ids)})
		}
	}
	s.Warnings = append(s.Warnings, differingValues(variants)...)
	if len(variants) < len(groups) {
		s.Warnings = append(s.Warnings, fmt.Sprintf("the nodes have %d different sets of settings and users, of which %d were compared", len(groups), len(variants)))
	}
	problems, rotations := differingUsers(variants, userNames)
	s.Warnings = append(s.Warnings, rotations...)
	s.Problems, s.Healthy = append(s.Problems, problems...), s.Healthy && len(problems) == 0
}

// sameSettings groups nodes by their digests, largest group first.
func sameSettings(censuses []*agent.Census) [][]partmap.NodeID {
	byDigest := map[uint64][]partmap.NodeID{}
	for _, c := range censuses {
		byDigest[c.SharedDigest] = append(byDigest[c.SharedDigest], c.Node)
	}
	return slices.SortedFunc(maps.Values(byDigest), func(a, b []partmap.NodeID) int {
		return cmp.Or(len(b)-len(a), cmp.Compare(slices.Min(a), slices.Min(b)))
	})
}

// spread says which nodes have each value of something.
type spread map[string][]string

// spreads returns the spread of each name in one of the variants' tables. Nodes that lack the name have the value "".
func spreads(variants []variant, table func(variant) map[string]string) map[string]spread {
	all := map[string]spread{}
	for _, v := range variants {
		for name := range table(v) {
			all[name] = spread{}
		}
	}
	for name, s := range all {
		for _, v := range variants {
			value := table(v)[name]
			s[value] = append(s[value], v.nodes...)
		}
	}
	return all
}

func listNodes(names []string) string { return admin.SomeOf(slices.Sorted(slices.Values(names))) }

// sides lists the nodes that agree with each other, and not what they agree on.
func (s spread) sides() string {
	var sides []string
	for _, nodes := range s {
		sides = append(sides, "("+listNodes(nodes)+")")
	}
	slices.Sort(sides)
	return strings.Join(sides, " and ")
}

func differingValues(variants []variant) (lines []string) {
	for name, s := range spreads(variants, func(v variant) map[string]string { return v.Values }) {
		var values []string
		for _, value := range slices.Sorted(maps.Keys(s)) {
			values = append(values, value+" on "+listNodes(s[value]))
		}
		if len(values) > 1 {
			lines = append(lines, fmt.Sprintf("%s differs between nodes: %s", name, strings.Join(values, "; ")))
		}
	}
	slices.Sort(lines)
	return lines
}

func differingUsers(variants []variant, names bool) (lines, rotations []string) {
	passwords := spreads(variants, func(v variant) map[string]string { return v.Passwords })
	for name, grants := range spreads(variants, func(v variant) map[string]string { return v.Grants }) {
		who := "a user"
		if names {
			who = "user " + name
		}
		switch {
		case grants[""] != nil:
			lines = append(lines, who+" is missing on "+listNodes(grants[""]))
		case len(grants) > 1:
			lines = append(lines, who+" has different rights or limits on "+grants.sides())
		case len(passwords[name]) > 1 && sharePassword(variants, name):
			rotations = append(rotations, who+" is changing its password, and is at different steps on "+passwords[name].sides())
		case len(passwords[name]) > 1:
			lines = append(lines, who+" has different passwords on "+passwords[name].sides())
		}
	}
	return someUsers(lines), someUsers(rotations)
}

// sharePassword reports whether a user has a password that every variant takes, as at each step of a rotation.
func sharePassword(variants []variant, user string) bool {
	takers := map[string]int{}
	for _, v := range variants {
		tags := v.EachPassword[user]
		if tags == nil {
			tags = []string{v.Passwords[user]}
		}
		for _, tag := range slices.Compact(slices.Clone(tags)) {
			if takers[tag]++; takers[tag] == len(variants) {
				return true
			}
		}
	}
	return false
}

func oldPasswords(censuses []*agent.Census) (all admin.OldPasswords) {
	for _, c := range censuses {
		for user, hosts := range c.OldPasswords {
			for _, host := range slices.Sorted(maps.Keys(hosts)) {
				all.Add(user, host, hosts[host])
			}
		}
	}
	return all
}

func someUsers(lines []string) []string {
	slices.Sort(lines)
	lines = slices.Compact(lines)
	if more := len(lines) - mostUsersListed; more > 0 {
		lines = append(lines[:mostUsersListed], fmt.Sprintf("%d more users differ between nodes", more))
	}
	return lines
}
