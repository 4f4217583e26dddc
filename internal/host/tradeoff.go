package host

import (
	"os"
	"slices"
	"strings"
)

// TradeOff reports whether TRADE_OFF, a list with commas, names a design that is being measured.
func TradeOff(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("TRADE_OFF"), ","), name)
}
