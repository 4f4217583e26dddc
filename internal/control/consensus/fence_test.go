package consensus

import "testing"

// A hundred voters ask the leader for its fence while its command waits for their answers.
func TestAWaitingCommandIsDecodedOnce(t *testing.T) {
	a, v := convene(t, 3)
	last := v[1].last()
	v[1].propose("waiting")
	a.await("the append", nothing, func() bool { return last.behind(v[1].last()) })
	if v[1].logged().Name(1) != "waiting" {
		t.Error("the map after the log is wrong")
	}
	logged := v[1].logged()
	if a.wantEverywhere("waiting"); v[1].current != logged {
		t.Error("it was made again when the command was applied")
	}
}
