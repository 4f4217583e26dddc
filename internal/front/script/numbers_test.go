package script

import "testing"

// The expected texts are Valkey's.
func TestUnsignedNumbersAreFormattedAndReadAsInC(t *testing.T) {
	expectResults(t, map[string]string{
		`return string.format("%x %X", 2^63 + 2^12, 2^64 - 2^11)`:    "$33|8000000000001000 FFFFFFFFFFFFF800|",
		`return string.format("%u %o", 2^63 + 2^11, 2^63 + 2^12)`:    "$42|9223372036854777856 1000000000000000010000|",
		`return string.format("%x", -1)`:                             "$16|ffffffffffffffff|",
		`return string.format("%#.4o %#.1o", 8, 8)`:                  "$8|0010 010|",
		`return string.format("%+x % u %#x %#x %#o", 1, 2, 0, 3, 0)`: "$11|1 2 0 0x3 0|",
		`return string.format("%#06x|%#6x|", 10, 10)`:                "$14|0x000a|   0xa||",
		`return tostring(tonumber("+ff", 16))`:                       "$3|255|",
		`return tostring(tonumber("-0x1", 16))`:                      "$18|1.844674407371e+19|",
		`return tostring(tonumber("fffffffffffffffff", 16))`:         "$18|1.844674407371e+19|",
		`return tostring(tonumber("+-1", 16))`:                       "$3|nil|",
	})
}

func TestWhatABuiltinHasDroppedIsNotCountedAsLive(t *testing.T) {
	const rows = `local text = "[" .. string.rep('{"a":1,"b":2,"c":3,"d":4,"e":5},', 49999) .. "{}]" `
	for source, want := range map[string]string{
		rows + `return #cjson.decode(text)`:                      ":50000|",
		`return #string.gsub(string.rep("x", 5e6), "(.)", "%1")`: ":5000000|",
	} {
		if got, err := runWith(t, source, Request{Steps: 10 * fullSteps}); err != nil || got != want {
			t.Errorf("%s\n\tgot %s, %v", source, got, err)
		}
	}
}
