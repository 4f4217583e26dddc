package sealing

import (
	"crypto/hmac"
	"encoding/binary"
	"slices"
)

// Under TLS 1.2 a record's kind is in its header, and a direction's secret is its key and then its IV.

// split derives both directions from the master secret (RFC 5246, sections 5 and 6.3).
func (s suite) split(master, clientRandom, serverRandom []byte) (in, out direction) {
	sum := func(parts ...[]byte) []byte {
		mac := hmac.New(s.hash, master)
		mac.Write(slices.Concat(parts...))
		return mac.Sum(nil)
	}
	var block []byte
	seed, ivBytes := slices.Concat([]byte("key expansion"), serverRandom, clientRandom), nonceBytes-s.sentNonceBytes
	for a := sum(seed); len(block) < 2*(s.keyBytes+ivBytes); a = sum(a) {
		block = append(block, sum(a, seed)...)
	}
	for i, d := range []*direction{&in, &out} {
		copy(d.secret[:], block[i*s.keyBytes:][:s.keyBytes])
		copy(d.secret[s.keyBytes:], block[2*s.keyBytes+i*ivBytes:][:ivBytes])
		d.records = 1 // the handshake's last
	}
	return in, out
}

// describe returns what is authenticated beside the next record's content (section 6.2.3.3).
func (k *key) describe(header []byte, contentBytes int) []byte {
	about := append(binary.BigEndian.AppendUint64(k.about[:0], k.records), header[:3]...)
	return binary.BigEndian.AppendUint16(about, uint16(contentBytes))
}

func (k *key) seal12(out []byte, kind byte, content []byte) []byte {
	start, nonce := len(out), k.nextNonce()
	out = binary.BigEndian.AppendUint16(append(out, kind, 3, 3), uint16(k.sentNonceBytes+len(content)+tagBytes))
	out = append(out, nonce[nonceBytes-k.sentNonceBytes:]...)
	return k.aead.Seal(out, nonce, content, k.describe(out[start:], len(content)))
}

func (k *key) open12(room, record []byte) (kind byte, content []byte, err error) {
	contentBytes := len(record) - headerBytes - k.sentNonceBytes - tagBytes
	if contentBytes < 0 || contentBytes > maxContentBytes {
		return 0, nil, errRecord
	}
	nonce, sealed := k.nextNonce(), record[headerBytes:]
	sealed = sealed[copy(nonce[nonceBytes-k.sentNonceBytes:], sealed):]
	content, err = k.aead.Open(room[:0], nonce, sealed, k.describe(record, contentBytes))
	if err != nil || record[0] == handshake { // which could only ask to negotiate again
		return 0, nil, errRecord
	}
	return record[0], content, nil
}
