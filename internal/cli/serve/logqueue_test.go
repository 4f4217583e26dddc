package serve

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestALogThatIsNotReadDropsLinesAndCountsThem(t *testing.T) {
	for _, pad := range []int{0, 100 << 10} {
		r, w := io.Pipe()
		q, total := (&Common{LogLevel: "info"}).queueLog(w), 2*min(logQueueLines, logQueueBytes/(pad+1))
		for i := range total {
			fmt.Fprintln(q, i, strings.Repeat("x", pad))
		}
		lines, kept := bufio.NewReader(r), 0
		line, _ := lines.ReadString('\n')
		for ; !strings.Contains(line, "dropped"); kept++ {
			line, _ = lines.ReadString('\n')
		}
		if !strings.HasSuffix(line, fmt.Sprintf(" lines=%d\n", total-kept)) || kept < total/2-1 || kept > total/2+1 {
			t.Errorf("%d of %d lines came, and then %q", kept, total, line)
		}
	}
}
