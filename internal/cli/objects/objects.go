// Package objects keeps named objects in a folder or in an S3-compatible bucket.
package objects

import (
	"context"
	"io"
	"iter"
	"regexp"
)

// A Store holds objects, whose names are paths with slashes.
type Store interface {
	// Put stores what write gives. The object appears whole or not at all, and is durable once Put returns nil.
	Put(ctx context.Context, name string, write func(io.Writer) error) error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) (io.ReadCloser, error)
	// List yields, in order, the names under a folder that sort after a name. The folder is empty or ends with a slash.
	List(ctx context.Context, folder, after string) iter.Seq2[string, error]
	// Delete also succeeds if there is no such object.
	Delete(ctx context.Context, name string) error
	// Path is what people call an object.
	Path(name string) string
}

var urlStart = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]*:/`)

// Open takes a folder's path or a bucket's URL. It reaches neither.
func Open(dest string) (Store, error) {
	if urlStart.MatchString(dest) {
		return openBucket(dest, longestStall)
	}
	return Folder(dest), nil
}

// Write stores an object that is in memory.
func Write(ctx context.Context, s Store, name string, content []byte) error {
	return s.Put(ctx, name, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

// Read returns all of an object.
func Read(ctx context.Context, s Store, name string) ([]byte, error) {
	r, err := s.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}
