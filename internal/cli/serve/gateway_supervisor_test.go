package serve

import (
	"os"
	"testing"

	"example.com/baton/internal/cli/handover"
)

func TestAHangupKillsNoGatewayThatIsStillStarting(t *testing.T) {
	defer func(own []string) { os.Args = own }(os.Args)
	os.Args = []string{"sh", "-c", `sleep 0.2; trap "exit 0" HUP; echo >&0; for i in $(seq 500); do sleep 0.01; done; exit 1`}
	w, err := startWard(make(chan quitting, 1), handover.NewStores(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer w.socket.Close()
	w.reload()
	if <-w.exited; !w.cmd.ProcessState.Success() {
		t.Errorf("it ended with %s", w.cmd.ProcessState)
	}
}
