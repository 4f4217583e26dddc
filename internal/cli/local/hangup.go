package local

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// hangups is the SIGHUPs that ask for a reload. A closed terminal sends one
// too, and that ends the context instead, so that no cluster is left behind.
func hangups(ctx context.Context) (context.Context, <-chan struct{}) {
	atTerminal := func() bool {
		_, err := unix.IoctlGetWinsize(syscall.Stdout, unix.TIOCGWINSZ)
		return err == nil
	}
	ctx, stop := context.WithCancel(ctx)
	signals, reloads, began := make(chan os.Signal, 1), make(chan struct{}, 1), atTerminal()
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		defer stop()
		for range signals {
			if began && !atTerminal() {
				return
			}
			select {
			case reloads <- struct{}{}:
			default:
			}
		}
	}()
	return ctx, reloads
}
