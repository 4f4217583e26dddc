package e2e_test

import (
	"testing"

	"example.com/baton/internal/testing/drill"
)

func TestStreamsStampedeWhenANodeDies(t *testing.T) {
	runDrill(t, smallDrill(6), drill.Stampede(500))
}

func TestRoleChangesRaceStreamsAndBackfills(t *testing.T) {
	o := smallDrill(3)
	o.Workers, o.Race, o.Rate = 8, true, 100
	runDrill(t, o, drill.Churn(1000, 0, 4))
}

func TestAHungWorkerIsReportedAndFailedOver(t *testing.T) {
	o := smallDrill(4)
	o.Workers, o.Planted = 4, true
	t.Run("free", func(t *testing.T) { runDrill(t, o, drill.Hang(drill.HangFree)) })
	t.Run("locking", func(t *testing.T) { runDrill(t, o, drill.Hang(drill.HangLocking)) })
}

func TestRoleChangesGoOnBesideSlowConsumers(t *testing.T) {
	runDrill(t, smallDrill(4), drill.Laggards(100<<20, 1, 500, 0))
}
