package system

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"time"
)

// Throttle returns the longest that a CPU quota may stop this process, or 0 if none can.
//
// A process that has used its share stops until the period ends. It may overdraw, and then misses the next period too.
func Throttle() time.Duration { return 2 * quotaPeriod(os.DirFS("/"), runtime.NumCPU()) }

// quotaPeriod returns the longest period among the quotas of less than so many cores, in the process's control group and
// those above it. A container sees its own group as the root, and finds no files for the rest of the path.
func quotaPeriod(root fs.FS, cores int) (longest time.Duration) {
	read := func(names ...string) string {
		text, _ := fs.ReadFile(root, path.Join(names...))
		return strings.TrimSpace(string(text))
	}
	for line := range strings.SplitSeq(read("proc/self/cgroup"), "\n") {
		_, rest, _ := strings.Cut(line, ":")
		controllers, group, _ := strings.Cut(rest, ":")
		if controllers != "" && !slices.Contains(strings.Split(controllers, ","), "cpu") {
			continue
		}
		for group, last := path.Join("/", group), ""; group != last; group, last = path.Dir(group), group {
			limit := read("sys/fs/cgroup", group, "cpu.max")
			if dir := path.Join("sys/fs/cgroup/cpu", group); controllers != "" { // the first version of control groups
				limit = read(dir, "cpu.cfs_quota_us") + " " + read(dir, "cpu.cfs_period_us")
			}
			var quota, period int
			if _, err := fmt.Sscan(limit, &quota, &period); err == nil && quota > 0 && quota < cores*period {
				longest = max(longest, time.Duration(period)*time.Microsecond)
			}
		}
	}
	return longest
}
