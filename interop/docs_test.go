package interop

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"example.com/baton/interop/drivers"
)

func TestRecommendedSettingsAreTheMeasuredOnes(t *testing.T) {
	read := func(path string) string {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	words := func(text string) string { return strings.Join(strings.Fields(text), " ") }
	var sources string
	for _, path := range []string{"drivers/goredis.go", "drivers/rueidis.go", "js/ioredis.js", "js/node-redis.js", "python/driver.py"} {
		sources += words(read(path))
	}
	blocks := regexp.MustCompile("(?s)```(?:go|js|python)\n(.*?)```").FindAllStringSubmatch(read("../docs/clients.md"), -1)
	if len(blocks) != len(drivers.Tuned) {
		t.Errorf("the page has settings for %d clients, want %d", len(blocks), len(drivers.Tuned))
	}
	for _, block := range blocks {
		if !strings.Contains(sources, words(block[1])) {
			t.Errorf("no driver uses these settings:\n%s", block[1])
		}
	}
}
