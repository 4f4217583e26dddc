package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAPastedSpaceThatSpoilsAFileIsNamed(t *testing.T) {
	for name, text := range map[string]string{
		"a.yaml": "workers: 1\nzone:\u00a0west\nmachine: m\n",
		"a.toml": "workers = 1\nzone\u00a0= 'west'\n",
		"a.json": "{\"workers\": 1,\n\"zone\":\u00a0\"west\"}",
	} {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readFile(path); err == nil || !strings.Contains(err.Error(), "line 2 has U+00A0") {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
