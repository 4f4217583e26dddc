package drill

import (
	"errors"
	"io"
	"math"
	"os"

	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/faults"
)

// record is what the checker is told of one load.
type record struct {
	*check.Recorder
	file   *os.File // nil if it is kept in memory
	finish func() error
}

func newRecord(onDisk bool) (r record, err error) {
	if r.Recorder = faults.NewRecorder("drill", 0); onDisk {
		if r.file, err = unnamedFile(); err == nil {
			r.finish = r.Divert(r.file)
		}
	}
	return r, err
}

func (r record) close() {
	if r.file != nil {
		r.file.Close()
	}
}

func (r record) check() (check.Report, error) {
	if r.file == nil {
		return check.Check(r.Events(), check.Options{}), nil
	}
	if err := r.finish(); err != nil {
		return check.Report{}, err
	}
	scratch, err := unnamedFile()
	if err != nil {
		return check.Report{}, err
	}
	defer scratch.Close()
	return check.Spooled(check.Read(io.NewSectionReader(r.file, 0, math.MaxInt64)), scratch, check.Options{})
}

// unnamedFile makes a temporary file that even a kill does not leave behind.
func unnamedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "baton-drill-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
