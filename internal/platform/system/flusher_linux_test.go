package system

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/platform/host"
)

// An asynchronous write holds its open file until it ends, even if its process has died. A second descriptor stands in for one.
func TestAFileIsNotOpenedWhileADeadProcessCanStillWriteToIt(t *testing.T) {
	dir := t.TempDir()
	open := func() (*disk, host.File, error) {
		d, err := openDisk(dir)
		if err != nil {
			return nil, nil, err
		}
		f, err := d.Open("journal", host.Direct)
		return d, f, err
	}
	dead, journal, err := open()
	if err != nil {
		t.Fatal(err)
	}
	flusher := journal.NewFlusher()
	if flusher == nil {
		t.Skip("this file system takes no asynchronous writes")
	}
	var stat unix.Stat_t
	write, err := unix.Dup(int(journal.(*file).Fd()))
	if err != nil || unix.Fstat(write, &stat) != nil {
		t.Fatal(err)
	}
	flusher.Close()
	journal.Close()
	dead.folder.Close()

	opened := make(chan error, 1)
	go func() {
		d, f, err := open()
		if err == nil {
			f.Close()
			d.folder.Close()
		}
		opened <- err
	}()
	waiter := regexp.MustCompile(fmt.Sprintf(`-> FLOCK .*:%d `, stat.Ino))
	for waits := false; !waits; time.Sleep(time.Millisecond) {
		if len(opened) > 0 {
			t.Fatalf("the open ended before the write did, with the error %v", <-opened)
		}
		locks, err := os.ReadFile("/proc/locks")
		if err != nil {
			t.Fatal(err)
		}
		waits = waiter.Match(locks)
	}
	unix.Close(write)
	if err := <-opened; err != nil {
		t.Error(err)
	}
}
