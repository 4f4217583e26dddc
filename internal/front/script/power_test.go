package script

import "testing"

// The numbers are glibc's.
func TestAPowerIsTheNearestNumber(t *testing.T) {
	cases := map[string]string{}
	for _, equation := range []string{
		"27^(1/3) == 3", "math.pow(10, -5) == 1e-5", "1.0001^10000 == 2.7181459268249255", "(-3)^-5 == -0.00411522633744856",
		"0.9^100 == 2.6561398887587544e-05", "3^33 == 5559060566555523", "2^-1074 > 0", "10^309 == math.huge", "(-1)^1e300 == 1", "(-8)^(1/3) ~= (-8)^(1/3)",
	} {
		cases["return "+equation] = ":1|"
	}
	expectResults(t, cases)
}
