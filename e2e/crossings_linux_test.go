package e2e_test

import "testing"

func TestTransactionsAcrossPartitionsRunOnceThroughHiddenCrashes(t *testing.T) {
	c, g := replaceable(t, "--supervise", "--hide-crashes")
	crew := keepCrossing(t, g)
	for i := range 5 {
		crew.awaitProgress()
		crash(t, g, func() {
			if i == 3 {
				c.Node(0).Kill()
			}
		})
	}
	crew.awaitProgress()
	crew.end()
	noError(t, g.Terminate())
}
