package local

import (
	"os/exec"
	"syscall"
	"testing"
)

func TestAProcessThatEndsTakesNoOtherWithIt(t *testing.T) {
	other := exec.Command("cat")
	other.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	input, err := other.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := other.Start(); err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	for range 100 { // enough for one of them to get the thread that started the other
		p, err := Start(exec.Command("true"), dir)
		if err != nil {
			t.Fatal(err)
		}
		<-p.Exited()
	}
	_ = input.Close()
	if err := other.Wait(); err != nil {
		t.Error(err)
	}
}
