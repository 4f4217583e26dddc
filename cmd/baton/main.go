// Command baton runs and operates a Baton cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/baton/internal/cli/settings"
)

func main() {
	cobra.EnableCommandSorting = false
	// Garbage must not take a tool past its container's memory. Servers replace this limit, and outside a container there is none.
	_, _ = memlimit.Set()

	// Every command's context ends on a signal. Later signals are ignored: a
	// terminal's Ctrl-C reaches a node both directly and through `baton up`.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "baton:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "baton",
		Short: "A partitioned key-value server with ordered change streams",
		Long: `Baton is a partitioned key-value server. Redis clients read and write it,
a write is acknowledged once it is on disk on every in-sync copy, and anyone can
follow each partition's changes in order.`,
		Example: `  baton up                              # start a local cluster of four nodes
  baton follow --from now               # watch changes arrive
  redis-cli -p 6999 set seat:12A held
  baton status`,
		SilenceUsage:  true,
		SilenceErrors: true,
		Version:       version(),
		PersistentPreRun: func(cmd *cobra.Command, _ []string) {
			for _, name := range unknownVariables(cmd.Root(), os.Environ()) {
				cmd.PrintErrf("baton: %q is no setting, and is ignored\n", name)
			}
		},
	}
	root.SetVersionTemplate(versionLine())
	addGroup(root, "Running:", newUpCommand(), newServeCommand(), newGatewayCommand(), newInitCommand())
	addGroup(root, "Watching:", newStatusCommand(), newFollowCommand(), newForgetCommand())
	addGroup(root, "Operating:", newDrainCommand(), newUndrainCommand(), newRemoveCommand(), newMoveCommand(), newRebalanceCommand(), newCopiesCommand(), newLimitCommand(),
		newRecoverCommand(), newOrphansCommand(), newScrubCommand(), newUpgradeCommand())
	addGroup(root, "Backing up:", newArchiveCommand(), newBackupCommand(), newRestoreCommand())
	addGroup(root, "A second region:", newStandbyCommand(), newPromoteCommand(), newLostCommand())
	addGroup(root, "Moving in:", newImportCommand())
	root.AddCommand(newBenchCommand(), newVersionCommand())
	useDecimal(root)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return errors.Join(err, fmt.Errorf("see '%s --help'", cmd.CommandPath()))
	})
	return root
}

func useDecimal(cmd *cobra.Command) {
	settings.UseDecimal(cmd.Flags())
	for _, sub := range cmd.Commands() {
		useDecimal(sub)
	}
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID, cmd.Flags().SortFlags = title, false
		root.AddCommand(cmd)
	}
}

// unknownVariables returns the BATON_* variables that no command reads. They are
// not errors, because container platforms set some of their own.
func unknownVariables(root *cobra.Command, environ []string) (unknown []string) {
	known := map[string]bool{}
	for _, name := range slices.Concat(settings.Secrets, connectionSettings, sinkSecrets) {
		known[settings.EnvName(name)] = true
	}
	for _, cmd := range root.Commands() {
		if cmd.Flags().Lookup("config") != nil {
			cmd.Flags().VisitAll(func(f *pflag.Flag) { known[settings.EnvName(f.Name)] = true })
		}
	}
	for _, entry := range environ {
		if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(name, settings.EnvPrefix) && !known[name] {
			unknown = append(unknown, name)
		}
	}
	return unknown
}
