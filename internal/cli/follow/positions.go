package follow

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"example.com/baton/changes"
	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readPositions returns none if the file does not exist. An editor or a shell may have added a
// byte order mark or CRLFs.
func readPositions(path string) (changes.Positions, error) {
	raw, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read the position file: %w", err)
	}
	positions, err := parsePositions(raw)
	if err != nil {
		return nil, fmt.Errorf("position file %s is damaged: %w; restore it, or remove it to start afresh", path, err)
	}
	return positions, nil
}

func parsePositions(raw []byte) (changes.Positions, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), raw)
	if err != nil {
		return nil, err
	}
	if len(text) == 0 {
		return nil, errors.New("it is empty")
	}
	var positions changes.Positions
	err = json.Unmarshal(text, &positions)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return nil, fmt.Errorf("%w at byte %d", err, syntax.Offset)
	}
	if err == nil && len(positions) == 0 {
		err = errors.New("it holds no positions")
	}
	return positions, err
}

// writePositions replaces the file in one step, so a crash leaves the old one or the new.
func writePositions(path string, positions changes.Positions) error {
	text, err := json.MarshalIndent(positions, "", "")
	if err == nil {
		err = renameio.WriteFile(path, append(text, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write the position file %s: %w", path, err)
	}
	return nil
}
