package follow

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"time"
)

func TestAWriterWaitsForAnotherUsersLine(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	defer lockByName(t.Context(), w).Close() // the only lock that another user can take
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if n, err := (&pipe{w, slog.Default()}).writeSome(ctx, []byte("a\n")); n != 0 || err == nil {
		t.Errorf("it wrote %d bytes, and got %v", n, err)
	}
}

func TestALongLineOutlivesARunThatHasNoShell(t *testing.T) {
	defer func(was string) { shell = was }(shell)
	shell = "/missing"
	outliveARun(t, os.Getuid())
}
