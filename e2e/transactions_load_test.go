package e2e_test

import (
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster/wire"
)

func TestCompilingALargeScriptDoesNotStallTheWorker(t *testing.T) {
	const loads = 3
	c := wire.New(t, "--workers", "1")
	conn := c.Dial("{a}")
	served := 0
	for i := range loads {
		source := "local x = 0 " + strings.Repeat("x = x + 1 ", 25_000) + "return x + " + strconv.Itoa(i)
		var sha string
		served += servedDuring(t, c, "{a}", func() { sha = succeeds(conn.Do("SCRIPT", "LOAD", source))(t).Text })
		conn.Want(":"+strconv.Itoa(25_000+i), "EVALSHA", sha, "1", "{a}")
	}
	if served < fewestServed {
		t.Errorf("the worker served %d other commands while it compiled", served)
	}
}
