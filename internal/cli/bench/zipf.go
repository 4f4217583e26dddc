package bench

import (
	"math"
	"math/rand/v2"
)

// A chooser picks a key's number.
type chooser func(*rand.Rand) int

func uniform(n int) chooser { return func(r *rand.Rand) int { return r.IntN(n) } }

// zipf picks i below n about in proportion to 1/(i+1)^skew, for a skew below 1,
// which math/rand cannot do. The method is YCSB's: Gray et al., "Quickly
// Generating Billion-Record Synthetic Databases", 1994.
func zipf(n int, skew float64) chooser {
	if skew == 0 || n <= 2 {
		return uniform(n)
	}
	var sum float64
	for i := range n {
		sum += math.Pow(float64(i+1), -skew)
	}
	firstTwo := 1 + math.Pow(2, -skew)
	eta := (1 - math.Pow(2/float64(n), 1-skew)) / (1 - firstTwo/sum)
	return func(r *rand.Rand) int {
		switch u := r.Float64(); {
		case u*sum < 1:
			return 0
		case u*sum < firstTwo:
			return 1
		default:
			return min(n-1, int(float64(n)*math.Exp(math.Log(eta*u-eta+1)/(1-skew))))
		}
	}
}
