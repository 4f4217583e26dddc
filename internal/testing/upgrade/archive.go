package upgrade

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
)

// Pack returns a zip archive of stopped nodes' folders and whatever else is in dir. Most of a small
// folder is zeros, so files are stored without their trailing ones, and the comment of each is its true size.
func Pack(dir string) ([]byte, error) {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name() == "log" || entry.Name() == "pid" {
			return err
		}
		content, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		w, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Comment: strconv.Itoa(len(content))})
		if err == nil {
			_, err = w.Write(bytes.TrimRight(content, "\x00"))
		}
		return err
	})
	if err == nil {
		err = archive.Close()
	}
	return packed.Bytes(), err
}

// File is a file of an archive. Zeros follow its Content, up to its Size.
type File struct {
	Name    string
	Content []byte
	Size    int64
}

// Files returns what Pack was given.
func Files(packed []byte) (files []File, _ error) {
	archive, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	if err != nil {
		return nil, err
	}
	for _, entry := range archive.File {
		f := File{Name: entry.Name}
		if f.Content, err = fs.ReadFile(archive, entry.Name); err != nil {
			return nil, err
		}
		if f.Size, err = strconv.ParseInt(entry.Comment, 10, 64); err != nil {
			return nil, err
		}
		files = append(files, f)
	}
	return files, nil
}
