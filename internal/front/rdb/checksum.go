package rdb

import (
	"encoding/binary"
	"hash/crc64"
)

// The checksum is CRC-64/Jones, inverted at neither end. For a polynomial that it does not know, the library goes
// a byte at a time through anything under 2 KiB, which most payloads are. These tables take eight bytes at a time.
var jones = func() (tables [8]crc64.Table) {
	tables[0] = *crc64.MakeTable(0x95ac9329ac4bc9b5)
	for i := 1; i < len(tables); i++ {
		for b, sum := range tables[i-1] {
			tables[i][b] = tables[0][byte(sum)] ^ sum>>8
		}
	}
	return tables
}()

func checksum(sum uint64, b []byte) uint64 {
	for t := &jones; len(b) >= 8; b = b[8:] {
		sum ^= binary.LittleEndian.Uint64(b)
		sum = t[7][byte(sum)] ^ t[6][byte(sum>>8)] ^ t[5][byte(sum>>16)] ^ t[4][byte(sum>>24)] ^
			t[3][byte(sum>>32)] ^ t[2][byte(sum>>40)] ^ t[1][byte(sum>>48)] ^ t[0][sum>>56]
	}
	return ^crc64.Update(^sum, &jones[0], b)
}
