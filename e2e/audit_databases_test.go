package e2e_test

import (
	"fmt"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func TestEveryFlushOfADatabaseLeavesATrail(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1})
	node, database := c.Node(0), 0
	for _, addr := range []string{node.Addr, succeeds(c.StartGateway(t.Context(), "--timeout", "30s"))(t).Addr} {
		for _, requests := range [][][]string{
			{{"FLUSHDB"}}, {{"MULTI"}, {"FLUSHDB"}, {"EXEC"}}, {{"EVAL", "redis.call('FLUSHDB') redis.call('FLUSHDB')", "0"}},
		} {
			database++
			operate(t, c).cli("limit", fmt.Sprint(database), "1GiB")
			conn := wire.Dial(t, addr, 2)
			conn.Want("+OK", "SELECT", fmt.Sprint(database))
			conn.Want("+OK", "SET", "k", "v")
			for _, request := range requests {
				conn.Call(request...)
			}
			logs(t, node, "operator's command", fmt.Sprintf(`user=default @ command=flushdb detail="database %d"`, database))
		}
	}
	logs(t, node, "operator's command", `user=default @ command="baton limit" detail="{\"op\":\"database\",\"database\":1,\"memory_limit\":1073741824}"`)
}
