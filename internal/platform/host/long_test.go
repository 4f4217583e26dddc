package host

import (
	"bytes"
	"testing"
)

func TestAppendLongAgreesWithAppend(t *testing.T) {
	var got, want []byte
	for i, n := range []int{0, 7, 3*stepBytes + 1, stepBytes, 1, 2 * stepBytes} {
		more := bytes.Repeat([]byte{byte(i), 1, 2, 3, 4, 5, 6}, n)[:n]
		if got, want = AppendLong(got, more), append(want, more...); !bytes.Equal(got, want) {
			t.Fatalf("they differ after %d more bytes", n)
		}
		if got = GrowLong(got, n); cap(got)-len(got) < n {
			t.Fatalf("there is no room for %d more bytes", n)
		}
	}
}
