package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/lines"
	"example.com/baton/internal/cli/orphans"
)

func newOrphansCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "orphans PATH...",
		Short: "Read the changes that a recovery gave up",
		Long: `Read the changes that a recovery gave up.

A node that returns after baton recover sets each copy with such changes aside,
as a file in its folder. Give this command those folders or files. It lists the
copies, or prints what they hold in the lines of baton follow.

A node that was removed or replaced cannot return. Stop it, and give --compare
with its folder: the cluster is then asked which of its changes it lacks.

A promotion, damage or a restart of a whole set can cut off a partition's last
changes. Read those with --tails. After a plain power cut none was acknowledged.`,
		Example: `  baton orphans /var/lib/baton
  baton orphans /var/lib/baton --changes --json
  baton orphans /var/lib/baton --compare --addr db1:7000`,
		Args: cobra.MinimumNArgs(1),
	}
	changes := cmd.Flags().Bool("changes", false, "print the changes that were given up")
	keys := cmd.Flags().Bool("keys", false, "print all the keys of each copy")
	asJSON := cmd.Flags().Bool("json", false, "print them as JSON lines; by itself it means --changes")
	compare := cmd.Flags().Bool("compare", false, "first compare these stopped nodes' folders with the cluster, and set aside what it lacks")
	tails := cmd.Flags().Bool("tails", false, "read the folders' tails instead")
	cmd.MarkFlagsMutuallyExclusive("changes", "keys")
	cmd.MarkFlagsMutuallyExclusive("tails", "keys")
	cmd.MarkFlagsMutuallyExclusive("tails", "compare")
	conn := addConnectionFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if *compare {
			if err := compareFolders(cmd, conn, paths); err != nil {
				return err
			}
		}
		files, err := orphans.Find(paths, *tails)
		if err != nil {
			return err
		}
		format := lines.AppendText
		if *asJSON {
			format = lines.AppendJSON
		}
		switch {
		case *keys:
			return orphans.Print(cmd.OutOrStdout(), files, (*orphans.File).Keys, format)
		case *changes || *asJSON:
			return orphans.Print(cmd.OutOrStdout(), files, (*orphans.File).Changes, format)
		}
		if err := orphans.List(cmd.OutOrStdout(), files); err != nil || *tails {
			return err
		}
		return orphans.MentionTails(cmd.OutOrStdout(), paths)
	}
	return cmd
}

func compareFolders(cmd *cobra.Command, conn *connection, dirs []string) error {
	options, err := conn.options()
	if err != nil {
		return err
	}
	c, err := client.New(options).OneCluster(cmd.Context(), client.IdentityPatience)
	if err != nil {
		return err
	}
	log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	for _, dir := range dirs {
		if err := orphans.Compare(cmd.Context(), c, dir, log); err != nil {
			return err
		}
	}
	return nil
}
