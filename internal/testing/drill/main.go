package drill

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/pflag"
)

// Case is a drill at one size.
type Case struct {
	Name string
	Options
	Script Script
}

// Main runs the cases that the command line names, or all of them, and exits with 1 if any fails.
func Main(cases []Case) {
	rate := pflag.Float64("rate", 0, "operations a second (default: each drill's own)")
	binary := pflag.String("baton", "", "Baton program, for drills that need no special build (default: build this one)")
	dir := pflag.String("keep", "", "folder in which to leave the nodes' files and logs")
	pflag.Parse()
	var names []string
	for _, c := range cases {
		names = append(names, c.Name)
	}
	chosen := pflag.Args()
	if len(chosen) == 0 {
		chosen = names
	}
	if slices.ContainsFunc(chosen, func(name string) bool { return !slices.Contains(names, name) }) {
		fmt.Fprintln(os.Stderr, "the drills are", names)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := 0
	for _, name := range chosen {
		c := cases[slices.Index(names, name)]
		if c.Rate = cmp.Or(*rate, c.Rate); !c.Race {
			c.Binary = *binary
		}
		if *dir != "" {
			c.Dir = *dir + "/" + name
		}
		c.Logf = func(format string, args ...any) { fmt.Printf("  "+format+"\n", args...) }
		fmt.Printf("%s: %d nodes, %d keys\n", name, c.Nodes, c.Keys)
		if err := Run(ctx, c.Options, c.Script); err != nil {
			fmt.Println("  FAILED:", err)
			code = 1
		}
	}
	stop()
	os.Exit(code)
}
