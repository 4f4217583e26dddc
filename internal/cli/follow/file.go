package follow

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"regexp"
)

// A regularFile is written by one run after another, or by several processes of a name at once.
// Any of them may be killed inside a write. So each write first removes a torn last line, whose
// change comes again since no position past it was saved. A lock keeps the others out meanwhile.
type regularFile struct {
	file *os.File
	// twin is the same file opened for reading, with a lock of its own. It is nil if that is not allowed.
	twin *os.File
	log  *slog.Logger
}

func openRegularFile(ctx context.Context, file *os.File, log *slog.Logger) regularFile {
	f := regularFile{file: file, log: log}
	_ = control(file, func(fd int) (err error) {
		path := fmt.Sprint("/dev/fd/", fd)
		if f.twin, err = os.OpenFile(path, os.O_RDWR, 0); err != nil { // NFS locks only what may be written
			f.twin, err = openToLock(ctx, path, log)
		}
		return err
	})
	return f
}

// openToLock is for a file that another user has opened for this process to write.
func openToLock(ctx context.Context, path string, log *slog.Logger) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	unlock, err := lock(ctx, file, "the output", log)
	if unlock(); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func (f regularFile) Close() error { return f.twin.Close() }

// untaken syncs, or a power cut could keep a position and lose the lines before it.
func (f regularFile) untaken() (int, error) { return 0, f.file.Sync() }

func (f regularFile) writeSome(ctx context.Context, lines []byte) (int, error) {
	if f.twin != nil {
		unlock, err := lock(ctx, f.twin, "the output", f.log)
		if err != nil {
			return 0, err
		}
		defer unlock()
		if err := f.endLastLine(); err != nil {
			return 0, err
		}
	}
	return f.file.Write(lines)
}

// ownLine matches a line of either format that was cut anywhere.
var ownLine = regexp.MustCompile(`^(\{"type":"(change|part|rollback|snapshot|end)|\{"?[a-z]*"?:?"?[a-z]*$|(db[0-9]+ )?(p[0-9]+ #|p[0-9]* ?$)|d(b[0-9]* ?)?$)`)

// endLastLine makes the file end in a newline. Text that this command did not write is kept.
func (f regularFile) endLastLine() error {
	size, err := f.twin.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	start, err := f.lineStart(size)
	if err != nil || start == size {
		return err
	}
	torn := make([]byte, min(size-start, 64))
	if _, err := f.twin.ReadAt(torn, start); err != nil {
		return err
	}
	removed := ownLine.Match(torn) && f.file.Truncate(start) == nil
	_, err = f.file.Seek(0, io.SeekEnd) // unless it appends, its offset is the old end
	if err == nil && !removed {
		_, err = f.file.Write([]byte{'\n'})
	}
	return err
}

// lineStart returns the offset after the last newline before end.
func (f regularFile) lineStart(end int64) (int64, error) {
	for size := int64(1); end > 0; size = 64 << 10 {
		chunk := make([]byte, min(end, size))
		end -= int64(len(chunk))
		if _, err := f.twin.ReadAt(chunk, end); err != nil {
			return 0, err
		}
		if i := bytes.LastIndexByte(chunk, '\n'); i >= 0 {
			return end + int64(i) + 1, nil
		}
	}
	return 0, nil
}
