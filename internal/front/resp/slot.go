package resp

import (
	"bytes"
	"encoding/binary"
)

// Slot returns a key's Redis Cluster hash slot. If the key holds a tag, as in
// "cart:{42}", only the tag is hashed.
func Slot(key []byte) int {
	if open := bytes.IndexByte(key, '{'); open >= 0 {
		if size := bytes.IndexByte(key[open+1:], '}'); size > 0 {
			key = key[open+1:][:size]
		}
	}
	return int(crc16(key) & 16383)
}

// crcTables[k][b] is the CRC of byte b followed by k zeros. With them eight
// look-ups are independent, where a byte at a time makes each wait for the last.
var crcTables = func() *[8][256]uint16 {
	t := new([8][256]uint16)
	for b := range 256 {
		crc := uint16(b) << 8
		for k := range t {
			for range 8 {
				crc = crc<<1 ^ crc>>15*0x1021
			}
			t[k][b] = crc
		}
	}
	return t
}()

// crc16 is CRC-16/XMODEM.
func crc16(b []byte) (crc uint16) {
	t := crcTables
	if len(b) < 8 {
		for _, c := range b {
			crc = crc<<8 ^ t[0][c^byte(crc>>8)]
		}
		return crc
	}
	// Leading zeros do not change this CRC, so the first word is padded with them, and the rest are whole.
	next := (len(b)-1)%8 + 1
	for w := binary.BigEndian.Uint64(b) >> (uint(8-next) * 8 % 64); ; next += 8 {
		crc = t[7][w>>56] ^ t[6][byte(w>>48)] ^ t[5][byte(w>>40)] ^ t[4][byte(w>>32)] ^
			t[3][byte(w>>24)] ^ t[2][byte(w>>16)] ^ t[1][byte(w>>8)] ^ t[0][byte(w)]
		if next >= len(b) {
			return crc
		}
		w = binary.BigEndian.Uint64(b[next:next+8]) ^ uint64(crc)<<48
	}
}
