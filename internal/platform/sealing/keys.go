package sealing

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"hash"

	"golang.org/x/crypto/chacha20poly1305"
)

// Under TLS 1.3 a record is a header, and then its content, its kind and any zeros, all encrypted (RFC 8446, section 5).
const (
	headerBytes, maxContentBytes = 5, 1 << 14
	maxRecordBytes               = headerBytes + maxContentBytes + 256
	tagBytes, nonceBytes         = 16, 12

	alert, handshake, data = 21, 22, 23
)

var errRecord = errors.New("tls: a record is damaged, or is not allowed here")

type suite struct {
	hash     func() hash.Hash
	keyBytes int
	newAEAD  func(key []byte) (cipher.AEAD, error)
	tls12    bool
	// sentNonceBytes is how much of its nonce each record carries (RFC 5288, section 3).
	sentNonceBytes int
}

// suites has all that crypto/tls agrees to, except those with CBC.
var suites = map[uint64]suite{
	uint64(tls.TLS_AES_128_GCM_SHA256):       {sha256.New, 16, newGCM, false, 0},
	uint64(tls.TLS_AES_256_GCM_SHA384):       {sha512.New384, 32, newGCM, false, 0},
	uint64(tls.TLS_CHACHA20_POLY1305_SHA256): {sha256.New, 32, chacha20poly1305.New, false, 0},

	uint64(tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256):       {sha256.New, 16, newGCM, true, 8},
	uint64(tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256):         {sha256.New, 16, newGCM, true, 8},
	uint64(tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384):       {sha512.New384, 32, newGCM, true, 8},
	uint64(tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384):         {sha512.New384, 32, newGCM, true, 8},
	uint64(tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256): {sha256.New, 32, chacha20poly1305.New, true, 0},
	uint64(tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256):   {sha256.New, 32, chacha20poly1305.New, true, 0},
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// direction is what protects the records that go one way.
type direction struct {
	secret  [sha512.Size384]byte
	records uint64 // under that secret
}

// expand is HKDF-Expand-Label with no context (section 7.1).
func (s suite) expand(d *direction, label string, bytes int) []byte {
	info := append([]byte{0, byte(bytes), byte(len("tls13 " + label))}, "tls13 "+label+"\x00"...)
	out, err := hkdf.Expand(s.hash, d.secret[:s.hash().Size()], string(info), bytes)
	if err != nil {
		panic(err) // the lengths are fixed
	}
	return out
}

// key is a direction with what is derived from its secret.
type key struct {
	suite
	*direction
	aead      cipher.AEAD
	iv, nonce [nonceBytes]byte
	about     [8 + headerBytes]byte // room for describe
}

func (s suite) keyOf(d *direction) key {
	secret, iv := d.secret[:s.keyBytes], d.secret[s.keyBytes:]
	if !s.tls12 {
		secret, iv = s.expand(d, "key", s.keyBytes), s.expand(d, "iv", nonceBytes)
	}
	aead, err := s.newAEAD(secret)
	if err != nil {
		panic(err) // the length is fixed
	}
	return key{suite: s, direction: d, aead: aead, iv: [nonceBytes]byte(iv)}
}

// update goes on to the next secret (section 7.2).
func (k *key) update() {
	copy(k.secret[:], k.expand(k.direction, "traffic upd", k.hash().Size()))
	k.records = 0
	*k = k.keyOf(k.direction)
}

func (k *key) nextNonce() []byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.records)
	return k.nonce[:]
}

// seal appends a record, for which out must have room, and counts it.
func (k *key) seal(out []byte, kind byte, content []byte) []byte {
	defer func() { k.records++ }()
	if k.tls12 {
		return k.seal12(out, kind, content)
	}
	start := len(out)
	out = binary.BigEndian.AppendUint16(append(out, data, 3, 3), uint16(len(content)+1+tagBytes))
	inner := append(append(out[len(out):], content...), kind)
	return k.aead.Seal(out, k.nextNonce(), inner, out[start:])
}

// open decrypts the next record into some room, and does not count it.
func (k *key) open(room, record []byte) (kind byte, content []byte, err error) {
	if k.tls12 {
		return k.open12(room, record)
	}
	inner, err := k.aead.Open(room[:0], k.nextNonce(), record[headerBytes:], record[:headerBytes])
	if err != nil || record[0] != data || len(inner) > maxContentBytes+1 {
		return 0, nil, errRecord
	}
	for i := len(inner) - 1; i >= 0; i-- {
		if inner[i] != 0 {
			return inner[i], inner[:i], nil
		}
	}
	return 0, nil, errRecord
}

// recordBytes returns the size of the record that some bytes begin, or of a header if that is not whole.
func recordBytes(b []byte) int {
	if len(b) < headerBytes {
		return headerBytes
	}
	return headerBytes + int(binary.BigEndian.Uint16(b[3:]))
}
