package keeper

import (
	"bytes"
	"regexp"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/upkeep"
)

func TestTheSpareRoomKeepsNoStrayBytes(t *testing.T) {
	r := newRig(t, 1)
	defer r.close()
	r.boot(false)
	k := r.keeper
	k.Env.HistoryAge, k.NowMs = upkeep.Age(10*time.Second), func() int64 { return 1 + r.world.Now().Milliseconds() }
	k.Host.Go(k.runUpkeep)
	check(r.world.Run(2 * time.Second))
	disk := r.machine.Process().Disk()
	names := must(disk.List())
	name := names[slices.IndexFunc(names, regexp.MustCompile(`^spare-\d+$`).MatchString)]
	must(must(disk.Open(name, host.Buffered)).WriteAt([]byte("stray"), 100))
	check(r.world.Run(5 * time.Second))
	file := must(disk.Open(name, host.ReadOnly))
	b := make([]byte, must(file.Size()))
	if must(file.ReadAt(b, 0)); len(b) == 0 || len(bytes.Trim(b, "\x00")) > 0 {
		t.Errorf("its %d bytes are not all zeros", len(b))
	}
}
