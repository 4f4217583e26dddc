package settings

import (
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxFileBytes = 1 << 20

// ReadText returns the text of a small file that a person wrote: UTF-8, or
// UTF-16 with a byte order mark. Its lines end in "\n", however they were saved.
func ReadText(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	decoded := transform.NewReader(f, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
	text, err := io.ReadAll(io.LimitReader(decoded, maxFileBytes+1))
	switch {
	case err != nil:
		return "", err
	case strings.ContainsAny(string(text), "\x00\uFFFD"):
		return "", fmt.Errorf("%s is not text in UTF-8, or in UTF-16 with a byte order mark", path)
	case len(text) > maxFileBytes:
		return "", fmt.Errorf("%s is larger than %s", path, Size(maxFileBytes))
	}
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), nil
}
