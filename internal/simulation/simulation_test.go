package simulation

import (
	"fmt"
	"io"
	"testing"
)

func TestSample(t *testing.T) {
	for family, seeds := range map[Family]uint64{Cluster: 40} {
		for seed := range seeds {
			t.Run(fmt.Sprint(family, seed), func(t *testing.T) {
				t.Parallel()
				if err := Run(family, seed, nil).Err; err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

func TestReplay(t *testing.T) {
	for seed := range uint64(20) {
		if first, second := Run(Cluster, seed, nil), Run(Cluster, seed, io.Discard); first.Hash != second.Hash {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}
