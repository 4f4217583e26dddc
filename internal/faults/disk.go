package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"example.com/baton/internal/host"
	"example.com/baton/internal/testcluster"
)

// logName is the node's output. It is no part of its disk: it outlives a wipe.
const logName = "log"

// SaveImage copies a stopped node's folder.
func SaveImage(dir, image string) error {
	if err := os.CopyFS(image, os.DirFS(dir)); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(image, logName))
}

// RestoreImage kills a node, and moves an image back in place of its folder.
func RestoreImage(n *testcluster.Node, image string) error {
	return errors.Join(n.Wipe(), os.CopyFS(n.Dir, os.DirFS(image)), os.RemoveAll(image))
}

// FlipBit flips one bit of one of a stopped node's data files, and says which.
func FlipBit(dir string, random *rand.Rand) (string, error) {
	var paths []string
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !slices.Contains([]string{logName, "pid", "settings.json"}, entry.Name()) {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	for _, i := range random.Perm(len(paths)) {
		content, err := os.ReadFile(paths[i])
		if err != nil {
			return "", err
		}
		// A journal is mostly unused zeros, where a flip would prove little.
		var used []int
		for at := 0; at < len(content); at += host.BlockBytes {
			if usedBytes(content, at) > 0 {
				used = append(used, at)
			}
		}
		if len(used) == 0 {
			continue
		}
		at := used[random.IntN(len(used))]
		at += random.IntN(usedBytes(content, at))
		file, err := os.OpenFile(paths[i], os.O_WRONLY, 0)
		if err != nil {
			return "", err
		}
		_, err = file.WriteAt([]byte{content[at] ^ 1<<random.IntN(8)}, int64(at))
		return fmt.Sprintf("byte %d of %s", at, filepath.Base(paths[i])), errors.Join(err, file.Close())
	}
	return "", fmt.Errorf("%s holds no data to corrupt", dir)
}

// usedBytes returns the length, without its final zeros, of the block that starts at an offset.
func usedBytes(content []byte, at int) int {
	return len(bytes.TrimRight(content[at:min(at+host.BlockBytes, len(content))], "\x00"))
}
