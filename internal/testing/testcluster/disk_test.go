package testcluster

import (
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestCorruptFlipsOneBitOfData(t *testing.T) {
	dir := t.TempDir()
	journal := make([]byte, 1<<20)
	copy(journal[8192:], "some records")
	for seed := range uint64(20) {
		files := map[string][]byte{"journal": journal, "empty": {}, logName: []byte("text"), "settings.json": []byte("{}")}
		for name, content := range files {
			if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		must(FlipBit(dir, rand.New(rand.NewPCG(seed, 0))))
		flips := 0
		for name, before := range files {
			for i, b := range must(os.ReadFile(filepath.Join(dir, name))) {
				if flips += bits.OnesCount8(b ^ before[i]); b != before[i] && (name != "journal" || before[i] == 0) {
					t.Fatalf("byte %d of %s changed", i, name)
				}
			}
		}
		if flips != 1 {
			t.Fatalf("%d bits changed", flips)
		}
	}
}
