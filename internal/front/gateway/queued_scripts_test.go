package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/script"
)

func TestAnOpenTransactionsScriptsCountAsItsMemory(t *testing.T) {
	const scripts, sourceBytes = 10, 100 << 10
	w := newWorld(t, gateway.Config{})
	loader, c := w.dial(), w.dial().says("MULTI", "+OK")
	for i := range scripts {
		source := fmt.Sprintf("return(%d)--%s", i, strings.Repeat("x", sourceBytes))
		loader.says("SCRIPT LOAD "+source, "…")
		for range 3 {
			c.says("EVALSHA "+script.Hash([]byte(source))+" 0", "+QUEUED")
		}
	}
	held := func() (bytes int64) {
		done := false
		w.front.Process().Go(func() { bytes, done = w.Stats().BufferBytes, true })
		w.await(func() bool { return done })
		return bytes
	}
	if bytes := held(); bytes < scripts*sourceBytes-64<<10 || bytes > 2*scripts*sourceBytes {
		t.Errorf("%d bytes are counted", bytes)
	}
	if c.says("DISCARD", "+OK"); held() > 3*sourceBytes {
		t.Errorf("%d bytes are counted after its end", held())
	}
}
