package script

import "math"

// power returns the nearest number to x^y, as C's library does in all but about one case in a thousand. Go's math.Pow
// is often some bits off, so that 27^(1/3) is under 3. This works to about 100 bits, and rounds once.
func power(v *vm, x, y float64) float64 {
	rough := math.Pow(x, y)
	fraction, exponent := math.Frexp(math.Abs(x))
	switch size := math.Abs(rough); {
	case y == 2:
		return x * x
	case !(size > 0x1p-1021 && size < 0x1p1023), y == 0, y == 0.5, y == 1, fraction == 0.5 && (exponent == 1 || y == math.Trunc(y)):
		return rough // which is right, or is at the edge of the range
	}
	v.spend(40)
	if fraction < math.Sqrt2/2 {
		fraction, exponent = 2*fraction, exponent-1
	}
	// log(f) = 2s(1 + s²/3 + s⁴/5 + …), where s = (f-1)/(f+1).
	s := wide{fraction - 1, 0}.over(exactSum(fraction, 1))
	square, series := s.times(s), wide{}
	for n := 39; n > 0; n -= 2 {
		series = series.times(square).plus(reciprocals[n])
	}
	log := ln2.times(wide{float64(exponent), 0}).plus(series.times(wide{2 * s.high, 2 * s.low})).times(wide{y, 0})
	// exp(r) = 1 + r(1 + r/2(1 + r/3(…))), for what is left of the logarithm after whole powers of two.
	twos := math.Round(log.high / math.Ln2)
	r, result := log.plus(ln2.times(wide{-twos, 0})), wide{1, 0}
	for n := 22; n > 0; n-- {
		result = result.times(r.times(reciprocals[n])).plus(wide{1, 0})
	}
	return math.Copysign(math.Ldexp(result.high, int(twos)), rough)
}

// A wide is a number with twice the precision: high is the nearest float64 to it, and low the rest.
type wide struct{ high, low float64 }

var (
	ln2         = wide{0x1.62e42fefa39efp-1, 0x1.abc9e3b39803fp-56}
	reciprocals = func() (all [40]wide) {
		for n := 1; n < len(all); n++ {
			all[n] = wide{1, 0}.over(wide{float64(n), 0})
		}
		return all
	}()
)

func exactSum(a, b float64) wide {
	sum := a + b
	part := sum - a
	return wide{sum, (a - (sum - part)) + (b - part)}
}

func (a wide) plus(b wide) wide {
	sum := exactSum(a.high, b.high)
	return exactSum(sum.high, sum.low+a.low+b.low)
}

func (a wide) times(b wide) wide {
	product := float64(a.high * b.high) // the conversion keeps it from being fused with a sum
	return exactSum(product, math.FMA(a.high, b.high, -product)+a.high*b.low+a.low*b.high)
}

func (a wide) over(b wide) wide {
	quotient := a.high / b.high
	return exactSum(quotient, a.plus(b.times(wide{-quotient, 0})).high/b.high)
}
