// Command baton-faults checks Baton's promises on real processes.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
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

// checkFiles keeps the records in a temporary file meanwhile, since together they may not fit in memory.
func (j *judge) checkFiles(out io.Writer, paths []string) error {
	scratch, err := os.CreateTemp("", "baton-faults-")
	if err != nil {
		return err
	}
	defer scratch.Close()
	if err := os.Remove(scratch.Name()); err != nil { // so that even a kill leaves nothing
		return err
	}
	report, err := check.Spooled(readRecords(paths), scratch, j.Options)
	if err != nil {
		return err
	}
	return j.print(out, report)
}

func (j *judge) print(out io.Writer, report check.Report) error {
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
		Long: `Check judges the records of one run, from any number of machines. It holds one
partition in memory at a time. The rest waits in TMPDIR, which needs room for
twice the records, and should be on a disk.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			return j.checkFiles(cmd.OutOrStdout(), paths)
		},
	}
	j.declare(cmd.Flags())
	return cmd
}

func readRecords(paths []string) iter.Seq2[check.Event, error] {
	return func(yield func(check.Event, error) bool) {
		for _, path := range paths {
			if !readRecord(path, yield) {
				return
			}
		}
	}
}

func readRecord(path string, yield func(check.Event, error) bool) (more bool) {
	file, err := os.Open(path)
	if err != nil {
		return yield(check.Event{}, fmt.Errorf("read %s: %w", path, err))
	}
	defer file.Close()
	for e, err := range check.Read(file) {
		if err != nil {
			err = fmt.Errorf("read %s: %w", path, err)
		}
		if !yield(e, err) {
			return false
		}
	}
	return true
}

// createRecord never replaces a file: a record of a failure may be the only one.
func createRecord(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

func writeRecord(file *os.File, events []check.Event) error {
	return errors.Join(check.Write(file, events), file.Close())
}
