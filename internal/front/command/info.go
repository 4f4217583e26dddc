package command

import (
	"fmt"
	"slices"
	"strings"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/resp"
)

// figure is a line of INFO or a setting of CONFIG GET.
type figure struct {
	name  string
	value any
}

func (c *Call) port() int {
	_, port := splitAddr(c.Client.LocalAddr)
	return port
}

// info leaves out each of Redis's figures that has no true counterpart here.
func info(c *Call) {
	in := c.Server.Info()
	var keyspace []figure
	if in.Keys > 0 {
		keyspace = []figure{{"db0", fmt.Sprintf("keys=%d,expires=%d,avg_ttl=0", in.Keys, in.KeysWithDeadline)}}
	}
	sections := []struct {
		title   string
		figures []figure
	}{
		{"Server", []figure{
			{"redis_version", resp.RedisVersion}, {"server_name", "baton"}, {"baton_version", in.Version}, {"redis_mode", c.ifCluster("cluster", "standalone")},
			{"process_id", in.ProcessID}, {"tcp_port", c.port()}, {"server_time_usec", c.Server.NowUs() - c.skewMs()*1000},
			{"uptime_in_seconds", in.UptimeMs / 1000}, {"uptime_in_days", in.UptimeMs / 86_400_000},
		}},
		{"Clients", []figure{{"connected_clients", in.Clients}, {"maxclients", in.MaxClients}}},
		{"Memory", []figure{
			{"used_memory", in.MemoryBytes}, {"maxmemory", in.MaxMemoryBytes}, {"maxmemory_policy", "noeviction"},
			{"number_of_cached_scripts", c.Server.Scripts().Len()},
		}},
		{"Persistence", []figure{{"loading", 0}, {"aof_enabled", 1}}},
		{"Stats", []figure{{"total_connections_received", in.Connections}, {"total_commands_processed", in.Commands}, {"evicted_keys", 0}}},
		{"Replication", []figure{{"role", "master"}}},
		{"Cluster", []figure{{"cluster_enabled", c.ifCluster("1", "0")}}},
		{"Keyspace", keyspace},
	}
	var parts []string
	for _, section := range sections {
		title := strings.ToLower(section.title)
		if len(c.Args) > 1 && !slices.ContainsFunc(c.Args[1:], func(arg []byte) bool {
			return Is(arg, title) || Is(arg, "default") || Is(arg, "all") || Is(arg, "everything")
		}) {
			continue
		}
		text := "# " + section.title + "\r\n"
		for _, f := range section.figures {
			text += fmt.Sprintf("%s:%v\r\n", f.name, f.value)
		}
		parts = append(parts, text)
	}
	c.Out.Verbatim(strings.Join(parts, "\r\n"))
}

// configGet gives the Redis settings that describe what Baton does.
func configGet(c *Call) {
	in := c.Server.Info()
	settings := slices.DeleteFunc([]figure{
		{"appendfsync", "always"},
		{"appendonly", "yes"},
		{"cluster-enabled", c.ifCluster("yes", "no")},
		{"cluster-require-full-coverage", "no"},
		{"databases", partmap.Databases},
		{"maxclients", in.MaxClients},
		{"maxmemory", in.MaxMemoryBytes},
		{"maxmemory-policy", "noeviction"},
		{"notify-keyspace-events", ""},
		{"port", c.port()},
		{"proto-max-bulk-len", resp.MaxValueBytes},
		{"save", ""},
	}, func(f figure) bool {
		return !slices.ContainsFunc(c.Args[2:], func(pattern []byte) bool { return matchesFolded(pattern, f.name) })
	})
	c.Out.Map(len(settings))
	for _, f := range settings {
		textField(c.Out, f.name, fmt.Sprint(f.value))
	}
}
