// Package drills runs the drills at full size, for their figures.
package drills

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/testing/drill"
)

// sized is a drill at one size.
type sized struct {
	name string
	drill.Options
	script drill.Script
}

// command runs the drills that its arguments name, or all of them, and fails if a promise is broken or a target missed.
func command(name, short string, drills []sized) *cobra.Command {
	cmd := &cobra.Command{Use: name + " [DRILL...]", Short: short, Args: cobra.OnlyValidArgs}
	for _, d := range drills {
		cmd.ValidArgs = append(cmd.ValidArgs, d.name)
	}
	cmd.Long = short + ".\nThe drills are " + strings.Join(cmd.ValidArgs, ", ") + "."
	rate := cmd.Flags().Float64("rate", 0, "operations a second (default: each drill's own)")
	nodes := cmd.Flags().Int("nodes", 0, "nodes in the cluster (default: each drill's own)")
	binary := cmd.Flags().String("baton", "", "Baton program, for drills that need no special build (default: build this one)")
	dir := cmd.Flags().String("keep", "", "folder in which to leave the nodes' files and logs")
	serverCPUs := cmd.Flags().String("server-cpus", "", "cores for all the nodes, as for taskset (default: the load's)")
	loadCPUs := cmd.Flags().String("load-cpus", "", "cores for the load and its checks (default: any)")
	cmd.RunE = func(cmd *cobra.Command, chosen []string) (failed error) {
		if len(chosen) == 0 {
			chosen = cmd.ValidArgs
		}
		if *loadCPUs != "" {
			if err := rig.MoveTo(*loadCPUs); err != nil {
				return err
			}
		}
		for _, name := range chosen {
			d := drills[slices.Index(cmd.ValidArgs, name)]
			d.Rate, d.Nodes = cmp.Or(*rate, d.Rate), cmp.Or(*nodes, d.Nodes)
			d.CPUs, d.Long = *serverCPUs, true
			if !d.Race {
				d.Binary = *binary
			}
			if *dir != "" {
				d.Dir = filepath.Join(*dir, name)
			}
			d.Logf = func(format string, args ...any) { fmt.Printf("  "+format+"\n", args...) }
			fmt.Printf("%s: %d nodes, %d keys\n", name, d.Nodes, d.Keys)
			if err := drill.Run(cmd.Context(), d.Options, d.script); err != nil {
				fmt.Println("  FAILED:", err)
				failed = fmt.Errorf("%s failed", name)
			}
		}
		return failed
	}
	return cmd
}
