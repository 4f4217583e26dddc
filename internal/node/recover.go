package node

import (
	"fmt"
	"sync/atomic"

	"example.com/baton/internal/cluster/admin"
)

// A toolCheck keeps out the baton recover of format level 3, which would tear transactions across partitions unasked.
//
// The first tool of level 4 names no level either, and sends the same request. But it looks for torn transactions before
// each try, which begins with a dry run, whereas the older one only sends its request again. So a try passes only if it
// and the one before each followed a dry run. The others are put off and not refused, since a tool offers each try to
// every node, and its dry runs to one.
type toolCheck struct {
	tries  atomic.Int64 // since the last dry run
	passes atomic.Bool
}

func (t *toolCheck) admit(dryRun bool) error {
	if dryRun {
		t.passes.Store(t.tries.Swap(0) == 1)
		return nil
	}
	if t.tries.Add(1); t.passes.Swap(false) {
		return nil
	}
	return fmt.Errorf("this baton program may be too old for a recovery at format level 4: %w", admin.ErrRetry)
}
