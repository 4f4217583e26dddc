package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// overlay is the text of edited and added files, by their paths. It lets go build see them, while the source tree is not touched.
type overlay map[string]string

// replace edits a file at an anchor, which must occur in it exactly once. With no anchor it adds the file.
func (files overlay) replace(path, anchor, with string) error {
	if anchor == "" {
		files[path] = with
		return nil
	}
	text, edited := files[path]
	if !edited {
		source, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		text = string(source)
	}
	if n := strings.Count(text, anchor); n != 1 {
		return fmt.Errorf("%s has %q %d times, not once", path, anchor, n)
	}
	files[path] = strings.Replace(text, anchor, with, 1)
	return nil
}

// write puts the files in dir, and returns the flag that makes go build use them.
func (files overlay) write(dir string) (flag string, err error) {
	replace := map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return "-overlay=" + path, os.WriteFile(path, index, 0o600)
}
