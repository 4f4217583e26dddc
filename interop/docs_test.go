package interop

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/replica/partition"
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

// A client that times out while a node holds its write sends it again.
func TestRecommendedTimeoutsOutlastARoleChangesHold(t *testing.T) {
	page, err := os.ReadFile("../docs/clients.md")
	if err != nil {
		t.Fatal(err)
	}
	hold := partition.ParkTime + timing.New(0, 0).MostSlack
	for setting, unit := range map[string]string{
		`ReadTimeout: +(\d+) \* time.Millisecond`: "ms", `ConnWriteTimeout: (\d+) \* time.Second`: "s",
		`socketTimeout: (\d+)`: "ms", `socket_timeout=([\d.]+)`: "s",
	} {
		found := regexp.MustCompile(setting).FindSubmatch(page)
		if found == nil {
			t.Fatalf("nothing matches %s", setting)
		}
		if timeout, err := time.ParseDuration(string(found[1]) + unit); err != nil || timeout <= hold {
			t.Errorf("%s does not outlast %v: %v", found[0], hold, err)
		}
	}
}
