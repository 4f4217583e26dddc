package resp

import (
	"runtime"
	"testing"
	"weak"
)

func TestAParserLetsGoOfAnEarlierRequestsBuffer(t *testing.T) {
	var p Parser
	var w Writer
	w.Strings("SET", "k", string(make([]byte, 1<<20)))
	buffer := weak.Make(&w.Buf[0])
	if _, n, err := p.Parse(w.Buf); n == 0 {
		t.Fatal(err)
	}
	w.Buf = nil
	if _, _, err := p.Parse(nil); err != nil {
		t.Fatal(err)
	}
	if runtime.GC(); buffer.Value() != nil {
		t.Error("the buffer is still in use")
	}
	runtime.KeepAlive(&p)
}
