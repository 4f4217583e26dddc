// Command baton-faults checks Baton's promises on real processes.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/baton/internal/testing/check"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // so that a second signal kills
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "baton-faults:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "baton-faults",
		Short:         "Record what clients and consumers get while nodes fail, and check it against Baton's promises",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRunCommand(), newRecordCommand(), newCheckCommand())
	return root
}

// judge checks records and prints the verdict.
type judge struct {
	check.Options
	waits bool
}

func (j *judge) declare(flags *pflag.FlagSet) {
	flags.DurationVar(&j.Timeout, "search-timeout", check.DefaultTimeout, "longest search for one group's order; running out fails the check")
	flags.DurationVar(&j.ExpirySlack, "expiry-slack", check.DefaultExpirySlack, "how much sooner than its deadline a key may expire")
	flags.BoolVar(&j.waits, "waits", false, "list each partition's longest waits")
}

func (j *judge) check(out io.Writer, events []check.Event) error {
	report := check.Check(events, j.Options)
	if j.waits {
		for _, w := range report.Waits {
			fmt.Fprintf(out, "partition %d: write %v, stream %v\n", w.Partition, w.Write.Round(time.Millisecond), w.Stream.Round(time.Millisecond))
		}
	}
	if fmt.Fprintln(out, report); !report.OK() {
		return errors.New("the record fails the check")
	}
	return nil
}

func newCheckCommand() *cobra.Command {
	var j judge
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check the records of one run, from any number of machines",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			var all []check.Event
			for _, path := range paths {
				events, err := readRecord(path)
				if err != nil {
					return fmt.Errorf("read %s: %w", path, err)
				}
				all = append(all, events...)
			}
			return j.check(cmd.OutOrStdout(), all)
		},
	}
	j.declare(cmd.Flags())
	return cmd
}

func readRecord(path string) ([]check.Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return check.Read(file)
}

// createRecord never replaces a file: a record of a failure may be the only one.
func createRecord(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

func writeRecord(file *os.File, events []check.Event) error {
	return errors.Join(check.Write(file, events), file.Close())
}
