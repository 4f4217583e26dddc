package wayback

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
)

// A look is what a locked primary said of itself. Two of them show whether the lock can have been off in between.
type look struct {
	// Stream and ForkedFrom are its replication ids. Both change at a promotion, but also when it frees its backlog,
	// which zeroes the second. The seals of earlier releases have no Stream.
	Stream     string `json:"stream"`
	ForkedFrom string `json:"forked_from"`
	Roles      string `json:"roles"` // its counts of all that can make it a primary again
	Edits      string `json:"edits"` // its counts of the commands that change users or reset counts
	Evicted    int64  `json:"evicted"`

	leaked bool // it has run a write that the lock lets through
}

// looks are by run id.
type looks map[string]look

// lookAt takes the reply to INFO all, and the writes that the lock lets through.
func lookAt(c *redisio.Conn, info redisio.Info, leaks []string) (_ look, err error) {
	now := look{Stream: info["master_replid"], ForkedFrom: info["master_replid2"], Evicted: info.Int("evicted_keys")}
	if info["cluster_enabled"] == "1" {
		now.Roles, err = elections(c)
	}
	for _, name := range [...]string{"replicaof", "slaveof", "failover", "cluster|failover"} {
		now.Roles += fmt.Sprint(";", info.Calls(name))
	}
	for _, name := range [...]string{"acl|setuser", "acl|load", "config|resetstat", "acl"} { // Redis 6 has only the last
		now.Edits += info["cmdstat_"+name] + ";"
	}
	now.leaked = slices.ContainsFunc(leaks, func(name string) bool { return info.Calls(name) > 0 })
	return now, err
}

// elections returns something that changes whenever a node of a cluster is elected. Its epoch does, but also when it gains slots.
func elections(c *redisio.Conn) (string, error) {
	reply, err := c.Call("CLUSTER", "INFO")
	if client.Code(err) != "NOPERM" {
		return redisio.ParseInfo(reply)["cluster_stats_messages_auth-req_sent"], err
	}
	epoch, err := c.Epoch()
	return fmt.Sprint("epoch ", epoch), err
}

// stayedPrimary reports whether a server has been a primary ever since an earlier look.
func (now look) stayedPrimary(then look) bool {
	if now.Stream == then.Stream || then.Stream == "" {
		return now.ForkedFrom == then.ForkedFrom
	}
	return now.Roles == then.Roles && strings.Trim(now.ForkedFrom, "0") == ""
}

func (now look) stayedLocked(then look) bool {
	return now.stayedPrimary(then) && now.Edits == then.Edits && now.Evicted == then.Evicted && !now.leaked
}

func (ls looks) ofEarlierRelease() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(ls)), func(l look) bool { return l.Stream == "" })
}
