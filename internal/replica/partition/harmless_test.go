package partition_test

import (
	"testing"

	"example.com/baton/internal/replica/partition"
)

func TestAHarmlessRequestRunsAgainUntilItsUserCanWrite(t *testing.T) {
	k, a, b, _, _ := start(t, 2)
	id := k.openID(a, b)
	send := func(number uint64, harmless bool, reply string) *sending {
		s := a.numbered(partition.Numbered{User: "shop", ID: id, Number: number, Floor: 1, Harmless: harmless}, func(*partition.Txn) string { return reply })
		k.exchange(a, b)
		return s
	}
	for _, reply := range []string{"first", "again"} {
		for number := range uint64(3) {
			send(number+1, true, reply).want(partition.Runs, reply)
		}
	}
	send(1, false, "").want(partition.Gone, "")
	send(4, false, "write").want(partition.Runs, "write")
	send(4, true, "").want(partition.Repeated, "write")
}
