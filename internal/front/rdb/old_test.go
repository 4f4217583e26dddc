package rdb

import (
	"encoding/binary"
	"errors"
	"strings"
	"testing"

	"example.com/baton/internal/storage/record"
)

// These are built from the layouts' descriptions, since no server of today writes them.
func TestLayoutsOfOldAndUnreleasedServers(t *testing.T) {
	text := func(s string) string { return string(appendLength(nil, len(s))) + s }
	long := strings.Repeat("v", 300)
	hash := func(items ...Item) sample { return sample{typ: record.Hash, items: items} }
	timed := hash(Item{Name: []byte("a"), Value: []byte("x"), Deadline: 50}, Item{Name: []byte("b"), Value: []byte("y")})
	for name, test := range map[string]struct {
		value string
		want  sample
	}{
		"zipmap": {
			"\x09" + text("\x02"+"\x01a\x01\x02x??"+"\x01b\xfe\x2c\x01\x00\x00\x00"+long+"\xff"),
			hash(Item{Name: []byte("a"), Value: []byte("x")}, Item{Name: []byte("b"), Value: []byte(long)}),
		},
		"timed fields":        {"\x16\x02" + "\x32" + text("a") + text("x") + "\x00" + text("b") + text("y"), timed},
		"packed timed fields": {"\x17" + text("\x17\x00\x00\x00\x06\x00"+"\x81a\x02\x81x\x02\x32\x01"+"\x81b\x02\x81y\x02\x00\x01"+"\xff"), timed},
	} {
		var got sample
		if err := got.read(oldValue(test.value)); err != nil || got.String() != test.want.String() {
			t.Errorf("%s gives %v: %v", name, got, err)
		}
		if err := got.read(oldValue(test.value[:len(test.value)-1])); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s, cut short, gives %v", name, err)
		}
	}
}

func TestOnlyTheOldestStreamsMayOverstateTheirLength(t *testing.T) {
	const noBlocks, length, lastID, noGroups = "\x00", "\x02", "\x05\x00", "\x00"
	if err := new(sample).read(oldValue("\x0f" + noBlocks + length + lastID + noGroups)); err != nil {
		t.Error(err)
	}
	if err := new(sample).read(oldValue("\x13" + noBlocks + length + lastID + "\x00\x00\x00\x00\x02" + noGroups)); !errors.Is(err, ErrDamaged) {
		t.Errorf("the second edition gives %v", err)
	}
}

// oldValue opens a value as a payload of Redis's version 12, with no checksum.
func oldValue(value string) Value {
	return open(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint16([]byte(value), 12), 0))
}
