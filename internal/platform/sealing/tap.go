package sealing

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"slices"
)

// Tap watches a server's handshake, which crypto/tls makes, and learns what a Stream needs to go on from it.
type Tap struct {
	input   *bufio.Reader
	left    int    // of the record that is being read
	output  []byte // all that has been written
	in, out direction
	// Under TLS 1.2 both directions come from these.
	master, clientRandom []byte
}

// NewTap is given the connection's input.
func NewTap(input io.Reader) *Tap { return &Tap{input: bufio.NewReader(input)} }

// Read never passes the end of a record, so crypto/tls takes nothing that follows the handshake.
func (t *Tap) Read(p []byte) (int, error) {
	if t.left == 0 {
		header, err := t.input.Peek(headerBytes)
		if err != nil {
			return 0, err
		}
		t.left = recordBytes(header)
	}
	n, err := t.input.Read(p[:min(len(p), t.left)])
	t.left -= n
	return n, err
}

// Unread returns what has come and has not been read.
func (t *Tap) Unread() []byte {
	rest, _ := t.input.Peek(t.input.Buffered()) // which cannot fail
	return rest
}

// NoteOutput is given all that crypto/tls writes.
func (t *Tap) NoteOutput(p []byte) { t.output = append(t.output, p...) }

// Watch returns the settings with which to answer the connection's hello.
func (t *Tap) Watch(config *tls.Config, hello *tls.ClientHelloInfo) *tls.Config {
	config = config.Clone()
	config.KeyLogWriter = keyLog{t}
	if !slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
		config.SessionTicketsDisabled = true // crypto/tls logs no secret when it resumes a session of TLS 1.2
	}
	return config
}

type keyLog struct{ *Tap }

func (l keyLog) Write(line []byte) (int, error) {
	var label string
	var random, secret []byte
	_, err := fmt.Sscanf(string(line), "%s %x %x", &label, &random, &secret)
	switch label {
	case "CLIENT_TRAFFIC_SECRET_0":
		copy(l.in.secret[:], secret)
	case "SERVER_TRAFFIC_SECRET_0":
		copy(l.out.secret[:], secret)
	case "CLIENT_RANDOM":
		l.master, l.clientRandom = secret, random
	}
	return len(line), err
}

// Stream goes on from a handshake after which nothing has been read. It returns nil if that has agreed a cipher with CBC.
func (t *Tap) Stream(agreed tls.ConnectionState) *Stream {
	suite, known := suites[uint64(agreed.CipherSuite)]
	if !known {
		return nil
	}
	if suite.tls12 {
		const randomAt = headerBytes + 6 // in the server's hello, after its kind, length and version
		t.in, t.out = suite.split(t.master, t.clientRandom, t.output[randomAt:][:len(t.clientRandom)])
	}
	s := newStream(state{suite: uint64(agreed.CipherSuite), in: t.in, out: t.out})
	for rest := t.output; len(rest) > 0; rest = rest[recordBytes(rest):] { // under TLS 1.3 a ticket has used the key already
		if _, _, err := s.sealer.open(nil, rest[:recordBytes(rest)]); err == nil {
			s.sealer.records++
		}
	}
	if early := t.Unread(); len(early) > 0 {
		s.filled = copy(s.memory().in[0][:], early)
	}
	return s
}
