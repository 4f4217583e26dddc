package wayback

import (
	"bytes"
	"fmt"
	"testing"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/storage/record"
)

func TestAScriptGrowsWithItsChangeAndNotWithItsKey(t *testing.T) {
	key, s := bytes.Repeat([]byte("k"), 64<<10), new(script)
	var fields []rdb.Item
	for i := range 500 {
		fields = append(fields, rdb.Item{Name: fmt.Append(nil, i), Value: []byte("v"), Deadline: int64(1 + i)})
	}
	(&redisio.Writer{To: s, Scripted: true}).Grow(key, record.Hash, fields)
	c := new(redisio.Conn)
	l := &links{primaries: redisio.Primaries{{Slots: &redisio.SlotSet{true}}}, conns: map[string]*redisio.Conn{"": c}}
	if l.call(group{}, s, "", ""); c.Unsent() > 3*len(key) {
		t.Errorf("it has %d bytes", c.Unsent())
	}
}
