package simhost

import (
	"errors"
	"syscall"

	"example.com/baton/internal/platform/host"
)

// flusher does the kernel's part on a thread. Like a real one it sometimes declines a write.
type flusher struct {
	file  *file
	ended bool
	err   error
}

func (f *file) NewFlusher() host.Flusher {
	if f.folder.process.world.chance(0.25) {
		return nil
	}
	return &flusher{file: f}
}

func (fl *flusher) Start(p []byte, offset int64, own host.Poller) bool {
	process := fl.file.folder.process
	if process.world.chance(0.02) {
		return false
	}
	process.Go(func() {
		if _, fl.err = fl.file.WriteAt(p, offset); fl.err == nil {
			fl.err = fl.file.Sync()
		}
		fl.ended = true
		own.Wake()
	})
	return true
}

func (fl *flusher) Ended() bool { return fl.ended }

func (fl *flusher) Result() (durable bool, err error) {
	if fl.ended = false; errors.Is(fl.err, syscall.ENOSPC) {
		return false, nil
	}
	return fl.err == nil, fl.err
}

func (fl *flusher) Close() {}
