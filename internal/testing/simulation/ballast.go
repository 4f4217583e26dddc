package simulation

import (
	"fmt"
	"io"
	"strings"
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/testing/simhost"
)

// ballastJournalBytes stands in for node.MinJournalBytes. A checkpoint is due once a third of the ring
// is used, so the rest must hold any batch: an eighth of the ring and, with ballast, a whole piece.
const ballastJournalBytes = 2 * history.PieceBytes

// writeBallast writes values and collections that span many blocks, so that crashes tear
// them and snapshots take many steps. Nobody reads them back, but all copies must agree on them.
func (c *cluster) writeBallast(p *simhost.Process) {
	for ; c.mix != nil; p.Sleep(c.upTo(200 * time.Millisecond)) {
		tag := c.rand.IntN(8)
		filler := func(most int) string { return fmt.Sprint(c.rand.IntN(500), strings.Repeat("x", c.rand.IntN(most))) }
		args := []string{"SET", fmt.Sprintf("string{ballast%d}", tag), filler(24 << 10)}
		if command := pick(c.run, "SET", "SET", "SET", "SADD", "RPUSH", "DEL"); command != "SET" {
			args = []string{command, fmt.Sprintf("%s{ballast%d}", command, tag)}
			for i := 0; i < 60 && command != "DEL"; i++ {
				args = append(args, filler(100))
			}
			if command == "DEL" {
				args[1] = fmt.Sprintf("%s{ballast%d}", pick(c.run, "string", "SADD", "RPUSH"), tag)
			}
		}
		c.sendBallast(p, args...)
	}
}

// sendBallast sends a command to its key's active, on a connection of its own, and waits briefly for the reply.
func (c *cluster) sendBallast(p *simhost.Process, args ...string) {
	active := c.latest.Entries[c.latest.PartitionOf(resp.Slot([]byte(args[1])))].Active.Node
	if c.latest.Node(active) == nil {
		return
	}
	conn, err := p.Dial(c.latest.Node(active).Addr, time.Second)
	if err != nil {
		return
	}
	var request resp.Writer
	request.Array(len(args))
	for _, arg := range args {
		request.BulkString(arg)
	}
	conn.SetTimeout(time.Second / 4)
	if _, err := conn.Write(request.Buf); err == nil {
		if _, err := io.ReadFull(conn, make([]byte, 1)); err == nil {
			c.counts["ballast writes"]++
		}
	}
	_ = conn.Close()
}
