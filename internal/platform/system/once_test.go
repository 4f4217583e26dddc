package system

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"example.com/baton/internal/platform/host"
)

func TestAFileThatIsReadOnceReadsLikeAnyOther(t *testing.T) {
	d, err := openDisk(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.folder.Close()
	dice := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{0, 100, host.BlockBytes, 3*windowBytes + 17} {
		contents := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
		if err := os.WriteFile(d.path("f"), contents, 0o600); err != nil {
			t.Fatal(err)
		}
		for range 20 {
			f, err := d.Open("f", host.Once)
			if err != nil {
				t.Fatal(err)
			}
			for range 4 {
				offset, got := dice.IntN(size+2), make([]byte, 1+dice.IntN(2*windowBytes>>dice.IntN(20)))
				want := contents[min(offset, size):min(offset+len(got), size)]
				n, err := f.ReadAt(got, int64(offset))
				if short := len(want) < len(got); !bytes.Equal(got[:n], want) || short && !errors.Is(err, io.EOF) || !short && err != nil {
					t.Fatalf("%d bytes at %d of %d: got %d, or the wrong ones: %v", len(got), offset, size, n, err)
				}
			}
			_ = f.Close()
		}
	}
}
