package resp

import "bytes"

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
var crcTables = func() (t [8][256]uint16) {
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
	t := &crcTables
	for ; len(b) >= 8; b = b[8:] {
		crc = t[7][b[0]^byte(crc>>8)] ^ t[6][b[1]^byte(crc)] ^ t[5][b[2]] ^ t[4][b[3]] ^
			t[3][b[4]] ^ t[2][b[5]] ^ t[1][b[6]] ^ t[0][b[7]]
	}
	for _, c := range b {
		crc = crc<<8 ^ t[0][c^byte(crc>>8)]
	}
	return crc
}
