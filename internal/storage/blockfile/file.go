package blockfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/poison"
)

const (
	tempSuffix  = ".tmp"
	bufferBytes = 1 << 20 // small enough that a write does not hold up the journal's
)

// buffers spares the collector: a trim may write a thousand snapshots in a row.
var buffers = sync.Pool{New: func() any { return (*[bufferBytes]byte)(host.AlignedBuffer(bufferBytes)[:bufferBytes]) }}

// Writer builds a file aside, so that it appears whole or not at all.
// Its first error is kept, and returned by Finish.
type Writer struct {
	disk    host.Disk
	temp    string
	inPlace bool // temp is the file's own name
	file    host.File
	encoder Encoder
	buf     []byte
	written int64
	err     error
}

// Create starts a file under a temporary name. End with Rename or Discard.
func Create(disk host.Disk, temp string, l Label) *Writer { return Current.Create(disk, temp, l) }

// Create starts a file with this stamp.
func (s Stamp) Create(disk host.Disk, temp string, l Label) *Writer {
	return (&Writer{disk: disk, temp: temp + tempSuffix}).start(l, s, s)
}

// CreateAs is Create for blocks that are copied from a file with that Stamp.
func CreateAs(disk host.Disk, temp string, l Label, contents Stamp) *Writer {
	return (&Writer{disk: disk, temp: temp + tempSuffix}).start(l, Current, contents)
}

// Overwrite is Create in the room of the file itself, which a crash can then tear. The new one must be no shorter.
func (s Stamp) Overwrite(disk host.Disk, name string, l Label) *Writer {
	return (&Writer{disk: disk, temp: name, inPlace: true}).start(l, s, s)
}

func (w *Writer) start(l Label, stamp, contents Stamp) *Writer {
	w.file, w.err = w.disk.Open(w.temp, host.Direct)
	w.buf = w.encoder.start(host.AlignedBuffer(host.BlockBytes), l, stamp, contents)
	return w
}

// Size is the number of bytes so far.
func (w *Writer) Size() int64 { return w.written + int64(len(w.buf)) }

// Encoder returns the state from which blocks can be appended to the finished file.
func (w *Writer) Encoder() Encoder { return w.encoder }

// Block adds a block that is not empty.
func (w *Writer) Block(b []byte) {
	var header [headerBytes]byte
	w.Raw(w.encoder.Header(header[:0], b))
	w.Raw(b)
}

// Value adds a block that holds v as CBOR.
func (w *Writer) Value(v any) {
	b, err := cbor.Marshal(v)
	w.err = errors.Join(w.err, err)
	w.Block(b)
}

// Raw adds bytes outside any block. They belong after the end block, and need a checksum of their own.
func (w *Writer) Raw(b []byte) {
	for len(b) > 0 {
		if len(w.buf) == cap(w.buf) {
			w.makeRoom()
		}
		n := min(len(b), cap(w.buf)-len(w.buf))
		w.buf, b = append(w.buf, b[:n]...), b[n:]
	}
}

// CopyRaw adds a file's bytes from an offset on, like Raw. Those that the disk has lost
// become zeros, which their own checksums will show, so they cost no more than they did.
func (w *Writer) CopyRaw(from host.File, offset int64) {
	size, err := from.Size()
	for buf := make([]byte, 16*host.BlockBytes); err == nil && w.err == nil && offset < size; offset += int64(len(buf)) {
		stretch := buf[:min(int64(len(buf)), size-offset)]
		if _, err = from.ReadAt(stretch, offset); Damaged(Classify(err)) {
			clear(stretch)
			err = nil
		}
		w.Raw(stretch)
	}
	w.err = errors.Join(w.err, err)
}

func (w *Writer) makeRoom() {
	if cap(w.buf) < bufferBytes {
		w.buf = append(buffers.Get().(*[bufferBytes]byte)[:0], w.buf...)
		return
	}
	w.flush()
}

func (w *Writer) flush() {
	padded := w.buf[:host.RoundUp(len(w.buf))]
	clear(padded[len(w.buf):])
	if w.err == nil {
		_, w.err = w.file.WriteAt(padded, w.written)
	}
	w.written, w.buf = w.written+int64(len(padded)), w.buf[:0]
}

// End adds the end block.
func (w *Writer) End() { w.Block(nil) }

// Err returns the first error so far.
func (w *Writer) Err() error { return w.err }

// Finish syncs the file, and leaves room for it to grow to reserve bytes.
func (w *Writer) Finish(reserve int64) error {
	if w.flush(); cap(w.buf) == bufferBytes {
		poison.Fill(w.buf[:bufferBytes])
		buffers.Put((*[bufferBytes]byte)(w.buf[:bufferBytes]))
		w.buf = nil
	}
	if w.err == nil && reserve > w.written {
		w.err = w.file.Allocate(reserve)
	}
	if w.err == nil {
		w.err = w.file.Sync()
	}
	if w.err != nil {
		return fmt.Errorf("write %s: %w", w.temp, w.err)
	}
	return nil
}

// Rename gives a finished file its name. That is durable once the disk is synced.
func (w *Writer) Rename(name string) error {
	if !w.inPlace {
		if err := w.disk.Rename(w.temp, name); err != nil {
			return fmt.Errorf("rename %s: %w", w.temp, err)
		}
	}
	file := w.file
	w.file = nil
	return file.Close()
}

// Commit finishes the file and renames it durably.
func (w *Writer) Commit(name string, reserve int64) error {
	defer w.Discard()
	if err := w.Finish(reserve); err != nil {
		return err
	}
	if err := w.Rename(name); err != nil {
		return err
	}
	return w.disk.Sync()
}

// Discard removes the file, unless it has been renamed.
func (w *Writer) Discard() {
	if w.file == nil {
		return
	}
	if _, w.file = w.file.Close(), nil; !w.inPlace {
		_ = w.disk.Remove(w.temp)
	}
}

// NotForEarlier ends the name of a file that must not stay with a node that goes back. Earlier releases take it for a temporary.
const NotForEarlier = ".kept" + tempSuffix

// IsTemporary reports whether a name is that of a file which is being built.
func IsTemporary(name string) bool {
	return strings.HasSuffix(name, tempSuffix) && !strings.HasSuffix(name, NotForEarlier)
}

// RemoveTemporaries removes the files that a crash left unfinished.
func RemoveTemporaries(disk host.Disk) error {
	names, err := disk.List()
	for _, name := range names {
		if IsTemporary(name) {
			err = errors.Join(err, disk.Remove(name))
		}
	}
	return err
}

// File is a Reader of a file on a disk.
type File struct {
	*Reader
	file host.File
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// Size is the file's.
func (f *File) Size() (int64, error) { return f.file.Size() }

// EndZeros is how much unwritten room EndsInZeros needs.
const EndZeros = 16 * host.BlockBytes

// EndsInZeros reports whether what follows the last good block is room that was never written:
// one that is too short to tell, or that cannot be read, is not.
func (f *File) EndsInZeros() bool {
	b := make([]byte, EndZeros)
	_, err := f.file.ReadAt(b, f.Offset)
	return err == nil && len(bytes.TrimLeft(b, "\x00")) == 0
}

// Open opens a file that must have that label.
func Open(disk host.Disk, name string, l Label) (*File, error) {
	f, err := Inspect(disk, name, l.Format)
	if err != nil {
		return nil, err
	}
	if err := f.Expect(l); err != nil {
		_ = f.Close()
		return nil, err
	}
	return f, nil
}

// Inspect opens a file of format f, whatever its label.
func Inspect(disk host.Disk, name string, f Format) (*File, error) {
	file, err := disk.Open(name, host.ReadOnly)
	if err != nil {
		return nil, Classify(err)
	}
	r, err := NewReader(bufio.NewReader(io.NewSectionReader(file, 0, math.MaxInt64)), f)
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return &File{r, file}, nil
}

var decoder, _ = cbor.DecOptions{MaxArrayElements: 1 << 24, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// Decode decodes CBOR, whose strings may hold any bytes.
func Decode(b []byte, v any) error { return decoder.Unmarshal(b, v) }

// Value decodes the next block, which Writer.Value wrote.
func (r *Reader) Value(v any) error {
	b, err := r.Next()
	if err != nil {
		return err
	}
	if err := Decode(b, v); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}
