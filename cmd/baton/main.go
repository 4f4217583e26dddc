// Command baton runs and operates a Baton cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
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
		Long: `Baton is a partitioned key-value server. Redis Cluster clients read and write it,
a write is acknowledged once it is on disk on every in-sync copy, and anyone can
follow each partition's changes in order.`,
		Example: `  baton up                              # start a local cluster of four nodes
  baton follow --from now               # watch changes arrive
  redis-cli -c -p 7000 set seat:12A held
  baton status`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return errors.Join(err, fmt.Errorf("see '%s --help'", cmd.CommandPath()))
	})
	return root
}
