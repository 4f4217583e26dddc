package versus

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
)

// onsaleDefaults put the gateway on the nodes' cores, so that the rate is for the whole system's six.
var onsaleDefaults = map[string]string{
	"gateway": "3", "gateway-core": "0", "direct": "false", "keys": "200000", "repeats": "1", "duration": "4s",
}

// Onsale returns versus for just the main job: the on-sale through a gateway, with two consumers.
func Onsale() *cobra.Command {
	cmd := rig.Benchmark{Name: "onsale", Short: "Measure the on-sale through a gateway, with single commands and with pipelines", Flags: flags, Nodes: 3, Run: runOnsale}.Command()
	cmd.Long = fmt.Sprintf("%s. It is versus with the cases singles and pipelines, and these defaults: %v", cmd.Short, onsaleDefaults)
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error { return setDefaults(cmd.Flags(), onsaleDefaults) }
	return cmd
}

func runOnsale(ctx context.Context, r *rig.Rig) error {
	full := bench.Onsale{Mix: "full"}
	cases, err := chooseCases([]benchCase{
		{name: "singles", workload: full, consumers: 2, connections: 1000, depth: 1},
		{name: "pipelines", workload: full, consumers: 2, connections: 256, depth: 16},
	})
	if err != nil {
		return err
	}
	rows, err := tabulate(ctx, r, cases)
	fmt.Println()
	for _, e := range rows {
		all, _ := e.microseconds()
		fmt.Printf("%s: %.0f ops/s, %.2f us/op, write p99 %.2f ms (%s)\n",
			e.name, rig.Median(e.speeds()), all, e.median(func(r *bench.Report) float64 { return r.Write.P99 }), e.title())
	}
	return err
}
