package command

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/auth"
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
	memory, counts, keyspace := dataFigures(&in, c.Client)
	sections := []struct {
		title   string
		figures []figure
	}{
		{"Server", []figure{
			{"redis_version", resp.RedisVersion}, {"server_name", "baton"}, {"baton_version", in.Version}, {"redis_mode", c.ifCluster("cluster", "standalone")},
			{"process_id", in.ProcessID}, {"tcp_port", c.port()}, {"server_time_usec", c.Server.NowUs() - c.skewMs()*1000},
			{"uptime_in_seconds", in.UptimeMs / 1000}, {"uptime_in_days", in.UptimeMs / 86_400_000},
		}},
		{"Clients", []figure{{"connected_clients", in.Clients}, {"maxclients", in.MaxClients}, {"blocked_clients", in.Blocked}}},
		{"Memory", append(memory, figure{"maxmemory_policy", c.policy(&in)}, figure{"number_of_cached_scripts", c.scripts().Len()})},
		{"Persistence", []figure{{"loading", 0}, {"aof_enabled", 1}}},
		{"Stats", append([]figure{
			{"total_connections_received", in.Connections}, {"total_commands_processed", in.Traffic.Total()},
			{"total_net_input_bytes", in.Traffic.BytesIn}, {"total_net_output_bytes", in.Traffic.BytesOut},
		}, counts...)},
		{"Replication", []figure{{"role", "master"}}},
		{"Commandstats", commandFigures(in.Traffic.Commands)},
		{"Cluster", []figure{{"cluster_enabled", c.ifCluster("1", "0")}}},
		{"Keyspace", keyspace},
	}
	text := make([]byte, 0, 1024)
	for _, section := range sections {
		title := strings.ToLower(section.title)
		usual := title != "commandstats"
		if !(usual && len(c.Args) == 1 || slices.ContainsFunc(c.Args[1:], func(arg []byte) bool {
			return Is(arg, title) || usual && Is(arg, "default") || Is(arg, "all") || Is(arg, "everything")
		})) {
			continue
		}
		if len(text) > 0 {
			text = append(text, "\r\n"...)
		}
		text = fmt.Appendf(text, "# %s\r\n", section.title)
		for _, f := range section.figures {
			text = fmt.Appendf(text, "%s:%v\r\n", f.name, f.value)
		}
	}
	c.Out.Verbatim(string(text))
}

// policy is that of the client's database.
func (c *Call) policy(in *Info) string {
	return cmp.Or(in.Data, new(admin.Totals)).Evicts[c.Client.database].Name()
}

// keyFigures leaves out the databases in which the user may not see every key.
func keyFigures(databases []admin.KeyCount, limits *auth.Limits) (keyspace []figure) {
	for number, d := range databases {
		if d.Keys > 0 && limits.AllowsAllOf(number) {
			keyspace = append(keyspace, figure{fmt.Sprint("db", number), fmt.Sprintf("keys=%d,expires=%d,avg_ttl=0", d.Keys, d.Expiring)})
		}
	}
	return keyspace
}

func dataFigures(in *Info, cl *Client) (memory, counts, keyspace []figure) {
	var databases []admin.KeyCount
	data, limits, uncounted := in.Data, cl.Limits, 0
	if in.CountFor != nil {
		databases, uncounted = in.CountFor(cl.Labels().User, limits != nil)
	}
	if uncounted > 0 {
		counts = []figure{{"uncounted_partitions", uncounted}}
	}
	if databases == nil && data != nil {
		databases = data.Databases
	}
	if data == nil || limits != nil { // the other figures are everyone's
		return nil, counts, keyFigures(databases, limits)
	}
	memory = []figure{
		{"used_memory", data.MemoryBytes}, {"used_memory_human", humanBytes(data.MemoryBytes)},
		{"maxmemory", data.MemoryLimit}, {"maxmemory_human", humanBytes(data.MemoryLimit)},
	}
	counts = append(counts, figure{"expired_keys", data.Expired}, figure{"evicted_keys", data.Evicted},
		figure{"keyspace_hits", data.Hits}, figure{"keyspace_misses", data.Misses})
	return memory, counts, keyFigures(databases, limits)
}

// humanBytes writes a size as Redis does: 1.50M.
func humanBytes(bytes int64) string {
	if bytes < 1<<10 {
		return fmt.Sprint(bytes, "B")
	}
	power := (bits.Len64(uint64(bytes)) - 1) / 10
	return fmt.Sprintf("%.2f%c", float64(bytes)/float64(int64(1)<<(10*power)), "BKMGTPE"[power])
}

func commandFigures(commands []Calls) (figures []figure) {
	for _, c := range commands {
		us := c.Time.Microseconds()
		figures = append(figures, figure{"cmdstat_" + c.Name, fmt.Sprintf("calls=%d,usec=%d,usec_per_call=%.2f", c.Count, us, float64(us)/float64(c.Count))})
	}
	return figures
}

// configGet gives the Redis settings that describe what Baton does.
func configGet(c *Call) {
	wanted, ok := c.anyFolded(c.Args[2:])
	if !ok {
		return
	}
	in := c.Server.Info()
	settings := slices.DeleteFunc([]figure{
		{"appendfsync", "always"},
		{"appendonly", "yes"},
		{"cluster-enabled", c.ifCluster("yes", "no")},
		{"cluster-require-full-coverage", "no"},
		{"databases", partmap.Databases},
		{"maxclients", in.MaxClients},
		{"maxmemory", cmp.Or(in.Data, new(admin.Totals)).MemoryLimit},
		{"maxmemory-policy", c.policy(&in)},
		{"notify-keyspace-events", "AKE"},
		{"port", c.port()},
		{"proto-max-bulk-len", resp.MaxValueBytes},
		{"save", ""},
		{"slowlog-log-slower-than", in.SlowTime.Microseconds()},
		{"slowlog-max-len", SlowLogEntries},
	}, func(f figure) bool { return !wanted(f.name) })
	c.Out.Map(len(settings))
	for _, f := range settings {
		textField(c.Out, f.name, fmt.Sprint(f.value))
	}
}
