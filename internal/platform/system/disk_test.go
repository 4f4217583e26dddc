package system

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/platform/host"
)

func TestASpentQuotaIsAFullDiskAndABadChecksumALostRead(t *testing.T) {
	for errno, want := range map[unix.Errno]error{unix.EDQUOT: unix.ENOSPC, unix.EBADMSG: unix.EIO} {
		if err := plain(&fs.PathError{Op: "write", Path: "f", Err: errno}); !errors.Is(err, want) || !errors.Is(err, errno) {
			t.Errorf("%v became %v", errno, err)
		}
	}
	if err := plain(unix.EACCES); errors.Is(err, unix.EIO) || errors.Is(err, unix.ENOSPC) {
		t.Errorf("a lack of permission became %v", err)
	}
}

func TestZerosStandInForFallocate(t *testing.T) {
	const size = 3<<20 + host.BlockBytes
	d, err := openDisk(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.folder.Close()
	f, err := d.Open("f", host.Direct)
	if err != nil {
		t.Fatal(err)
	}
	_, err = f.WriteAt(append(host.AlignedBuffer(1), "kept"...)[:host.BlockBytes], 0)
	err = errors.Join(err, f.(*file).writeZeros(size), f.Close())
	got, _ := os.ReadFile(d.path("f"))
	if err != nil || len(got) != size || string(bytes.TrimRight(got, "\x00")) != "kept" {
		t.Errorf("the file has %d bytes: %v", len(got), err)
	}
}
