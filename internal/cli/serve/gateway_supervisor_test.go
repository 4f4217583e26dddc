package serve

import (
	"os"
	"os/signal"
	"syscall"
	"testing"
)

func TestAHangupKillsNoGatewayThatIsStillStarting(t *testing.T) {
	defer func(own []string) { os.Args = own }(os.Args)
	os.Args = []string{"sh", "-c", "kill -HUP $$"}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)

	w, err := startWard(make(chan *ward, 1), hangups, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer w.socket.Close()
	if <-w.exited; !w.cmd.ProcessState.Success() {
		t.Errorf("it ended with %s", w.cmd.ProcessState)
	}
	if err := syscall.Kill(os.Getpid(), syscall.SIGHUP); err != nil {
		t.Fatal(err)
	}
	<-hangups // the supervisor hears them again
}
