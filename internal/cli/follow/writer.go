package follow

import (
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

// writerName is the name under which this program only copies its input to its output. An image may have no other that can.
const writerName = "baton-line-writer"

func init() {
	if len(os.Args) != 1 || os.Args[0] != writerName {
		return
	}
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM) // a service manager signals every process
	if _, err := io.Copy(os.Stdout, os.Stdin); err != nil {
		os.Exit(1)
	}
	os.Exit(0)
}

// startWriter starts a process that writes a line, and holds a lock, which may be nil, until it has.
func startWriter(line []byte, to, lock *os.File) (*exec.Cmd, error) {
	spool, err := os.CreateTemp("", "baton-line-")
	if err != nil {
		return nil, err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return nil, err
	}
	if _, err := spool.WriteAt(line, 0); err != nil {
		return nil, err
	}
	writer := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{writerName}, SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
		Stdin: spool, Stdout: to, ExtraFiles: []*os.File{lock},
	}
	return writer, writer.Start()
}
