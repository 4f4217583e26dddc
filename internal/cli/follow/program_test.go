package follow

import (
	"io"
	"path/filepath"
	"testing"
	"time"
)

func TestASilentProgramIsStartedAgainWithMoreTime(t *testing.T) {
	// It hangs at its first start, and later needs more time than it was given then.
	const script = `[ -e "$0" ] || { : > "$0"; cat > /dev/null; exit; }; read -r line; sleep 0.3; echo ack 1`
	sink := must(NewProgram([]string{"sh", "-c", script, filepath.Join(t.TempDir(), "hung")}, io.Discard, io.Discard))
	defer sink.Close()
	sink.(*programSink).patience = 100 * time.Millisecond
	wantError(t, sink.Send(t.Context(), Batch{Number: 1}), "gave no ack")
	for tries := 0; sink.Send(t.Context(), Batch{Number: 1}) != nil; tries++ {
		if tries == 8 {
			t.Fatal("it never gets enough time")
		}
	}
}
