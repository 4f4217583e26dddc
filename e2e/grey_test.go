package e2e_test

import (
	"testing"
	"time"

	"example.com/baton/internal/testing/drill"
)

func TestGreyFailuresSettleAndStaySettled(t *testing.T) {
	for name, fault := range drill.Greys {
		t.Run(name, func(t *testing.T) {
			o := smallDrill(5)
			o.Wired = true
			runDrill(t, o, drill.Endure(fault, drill.Limit+3*time.Second))
		})
	}
}

func TestClocksAnHourOffFreeNoSeatEarlyOrLate(t *testing.T) {
	o := smallDrill(5)
	o.Planted = true
	runDrill(t, o, drill.WrongClock(3*time.Second))
}
