package drill

import "testing"

func TestEveryPlantStillFitsTheSource(t *testing.T) {
	if _, err := plantedSources("../../.."); err != nil {
		t.Error(err)
	}
}
