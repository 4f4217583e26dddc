package admin

import (
	"fmt"
	"maps"
	"slices"
)

// OldPasswords counts the connections that logged in with the older of two passwords, by user and then by host.
type OldPasswords map[string]map[string]int

// otherHosts stands for those beyond mostHosts, which keeps a census small.
const otherHosts, mostHosts = "other hosts", 16

// Add counts some more.
func (o *OldPasswords) Add(user, host string, connections int) {
	if *o == nil {
		*o = OldPasswords{}
	}
	hosts := (*o)[user]
	if hosts == nil {
		hosts = map[string]int{}
		(*o)[user] = hosts
	}
	if hosts[host] == 0 && len(hosts) >= mostHosts {
		host = otherHosts
	}
	hosts[host] += connections
}

// Warnings has a line for each user, or without names one for all.
func (o OldPasswords) Warnings(names bool) (lines []string) {
	if len(o) > 0 && !names {
		return []string{"an old password is still in use"}
	}
	for _, user := range slices.Sorted(maps.Keys(o)) {
		line, next := "user "+KeyName(user)+" still uses its old password", ", from"
		for _, host := range slices.Sorted(maps.Keys(o[user])) {
			line, next = line+fmt.Sprintf("%s %s (%d)", next, host, o[user][host]), ","
		}
		lines = append(lines, line)
	}
	return lines
}
