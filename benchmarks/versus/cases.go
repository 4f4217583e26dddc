package versus

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/baton/internal/cli/bench"
)

// A benchCase is one workload, and the ways in which it may be driven.
type benchCase struct {
	name      string
	workload  bench.Workload
	pipelined bool
	depth     int // of a pipeline that is fixed
	valueSize int // 0 for the usual
	consumers int
	// connections, if not 0, is fixed, and there is then no limit on latency.
	connections int
}

func kv(family string, writes float64) bench.KV { return bench.KV{Family: family, Writes: writes} }

// allCases lists the main cases, and then the wide ones, whose names start with "wide-".
func allCases() []benchCase {
	cases := []benchCase{
		{name: "mixed", workload: kv("string", 30)},
		{name: "mixed-pipelined", workload: kv("string", 30), pipelined: true},
		{name: "writes", workload: kv("string", 100)},
		{name: "writes-pipelined", workload: kv("string", 100), pipelined: true},
		{name: "hot-key", workload: bench.KV{Family: "string", Writes: 30, HotKey: true}},
		{name: "lone-writer", workload: kv("string", 100), connections: 1},
		{name: "hot-tag", workload: kv("hold", 100)},
		{name: "onsale-basic", workload: bench.Onsale{Mix: "basic"}, pipelined: true},
		{name: "onsale", workload: bench.Onsale{Mix: "full"}, pipelined: true},
		{name: "onsale-followed", workload: bench.Onsale{Mix: "full"}, pipelined: true, consumers: 2},
		{name: "onsale-hot", workload: bench.Onsale{Mix: "hot"}, pipelined: true},
		{name: "wide-connections-10000", workload: kv("string", 30), connections: 10_000},
		{name: "wide-scan", workload: kv("scan", 0)},
	}
	for _, family := range []string{"counter", "transaction", "script"} {
		cases = append(cases, benchCase{name: "wide-" + family, workload: kv(family, 30), pipelined: true})
	}
	for _, size := range []int{16, 4 << 10, 64 << 10, 1 << 20} {
		cases = append(cases, benchCase{name: fmt.Sprint("wide-value-", size), workload: kv("string", 30), valueSize: size})
	}
	for _, family := range []string{"hash", "set", "zset", "zrange", "list", "stream", "group"} {
		for _, members := range []int{10, 1000, 1_000_000} {
			workload := bench.KV{Family: family, Writes: 30, Members: members}
			cases = append(cases, benchCase{name: fmt.Sprintf("wide-%s-%d", family, members), workload: workload, pipelined: true})
		}
	}
	return cases
}

// giveConnections fixes the connections of the cases that would search for them.
func giveConnections(cases []benchCase, given map[string]int) error {
	for name, n := range given {
		if n < 1 || name != "all" && !slices.ContainsFunc(cases, func(c benchCase) bool { return c.name == name }) {
			return fmt.Errorf("--connections needs a chosen case and a positive number, not %s=%d", name, n)
		}
	}
	for i, c := range cases {
		cases[i].connections = cmp.Or(given[c.name], c.connections, given["all"])
		if cases[i].connections == 0 && *rate != 0 {
			return fmt.Errorf("--rate needs --connections for %s", c.name)
		}
	}
	return nil
}

// data is c without what can change between runs.
func (c benchCase) data() benchCase {
	if w, ok := c.workload.(bench.KV); ok {
		c.workload = bench.KV{Family: w.Family, Members: w.Members}
	}
	return benchCase{workload: c.workload, depth: c.depth, valueSize: c.valueSize, consumers: c.consumers}
}

// config keeps the data's size about the same, whatever the size of a value.
func (c benchCase) config(keys int) bench.Config {
	cfg := bench.Defaults()
	cfg.Workload, cfg.Keys, cfg.Consumers = c.workload, keys, c.consumers
	cfg.Threads = *threads
	if c.valueSize != 0 {
		cfg.Keys, cfg.ValueSize = max(1, min(keys, keys*cfg.ValueSize/c.valueSize)), c.valueSize
	}
	if w, ok := c.workload.(bench.KV); ok {
		cfg.Keys = max(cfg.Keys, w.Members)
	}
	return cfg
}
