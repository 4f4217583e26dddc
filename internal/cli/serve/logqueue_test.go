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

func TestRefusalsLeaveRoomInALogThatIsNotRead(t *testing.T) {
	r, w := io.Pipe()
	q := (&Common{LogLevel: "info"}).queueLog(w)
	for range 2 * logQueueLines {
		fmt.Fprintln(sheddableOf(q), "refused")
	}
	fmt.Fprintln(q, "an operator's")
	for lines := bufio.NewScanner(r); lines.Scan() && lines.Text() != "an operator's"; {
		if strings.Contains(lines.Text(), "dropped") {
			t.Fatal("the operator's line was dropped")
		}
	}
}
