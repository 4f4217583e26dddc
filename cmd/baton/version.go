package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// nextRelease numbers the release that this source will become.
const nextRelease = "v0.5.1"

// release is set by the linker in a release's build.
var release string

func version() string {
	return cmp.Or(release, nextRelease+"-dev"+revision())
}

// revision returns a suffix that names the commit, if the program was built from one.
func revision() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("+%.8s", setting.Value)
			}
		}
	}
	return ""
}

func versionLine() string {
	return fmt.Sprintf("baton %s (%s, %s/%s)\n", version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { fmt.Fprint(cmd.OutOrStdout(), versionLine()) },
	}
}
