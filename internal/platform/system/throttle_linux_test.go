package system

import (
	"testing"
	"testing/fstest"
	"time"
)

func TestQuotasAreFoundInAnyGroupAboveTheProcess(t *testing.T) {
	const top, ms = "sys/fs/cgroup/", time.Millisecond
	for name, c := range map[string]struct {
		groups string
		files  map[string]string
		want   time.Duration
	}{
		"none":              {"0::/a\n", map[string]string{"a/cpu.max": "max 100000\n"}, 0},
		"a container's":     {"0::/\n", map[string]string{"cpu.max": "50000 100000\n"}, 100 * ms},
		"a slice's":         {"0::/a/b\n", map[string]string{"a/cpu.max": "20000 50000\n", "a/b/cpu.max": "max 100000\n"}, 50 * ms},
		"of all four cores": {"0::/\n", map[string]string{"cpu.max": "400000 100000\n"}, 0},
		"the first version": {
			"3:cpuset:/\n2:cpu,cpuacct:/docker/a\n", map[string]string{"cpu/cpu.cfs_quota_us": "50000\n", "cpu/cpu.cfs_period_us": "100000\n"}, 100 * ms,
		},
		"none in the first version": {"2:cpu:/\n", map[string]string{"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n"}, 0},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.groups)}}
		for file, text := range c.files {
			root[top+file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := quotaPeriod(root, 4); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
