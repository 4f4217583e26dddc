package objects

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/minio/minio-go/v7"
)

// mostBreaks is how many replies in a row may break off without bringing anything new.
const mostBreaks = 10

// A download reads an object, and asks for the rest whenever a reply breaks off.
type download struct {
	io.ReadCloser
	from   func(offset int64) (io.ReadCloser, error)
	offset int64
}

func (b *bucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	from := func(offset int64) (io.ReadCloser, error) {
		var options minio.GetObjectOptions
		if offset > 0 {
			options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
		}
		var body io.ReadCloser
		err := b.persist(ctx, func(c *minio.Client) (err error) {
			body, _, _, err = minio.Core{Client: c}.GetObject(ctx, b.name, b.prefix+name, options)
			return err
		})
		return body, b.explain(name, err)
	}
	body, err := from(0)
	if err != nil {
		return nil, err
	}
	return &download{ReadCloser: body, from: from}, nil
}

func (d *download) Read(b []byte) (int, error) {
	for breaks := 1; ; breaks++ {
		n, err := d.ReadCloser.Read(b)
		d.offset += int64(n)
		switch {
		case err == nil, errors.Is(err, io.EOF):
			return n, err
		case n > 0:
			return n, nil // the next read meets the error again
		case breaks == mostBreaks:
			// It is not wrapped, since io.ErrUnexpectedEOF would pass for an object that ends early.
			return 0, errors.New("its download keeps breaking off: " + err.Error())
		}
		rest, err := d.from(d.offset)
		if err != nil {
			return 0, errors.New("its download broke off: " + err.Error())
		}
		_ = d.Close()
		d.ReadCloser = rest
	}
}
