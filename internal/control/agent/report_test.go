package agent

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/storage/record"
)

func TestLoadingOneMoreCopyIsNoNews(t *testing.T) {
	type ids = []record.PartitionID
	last := &controller.Report{Loading: true, Asking: ids{1, 2, 3}}
	for name, c := range map[string]struct {
		report controller.Report
		news   bool
	}{
		"one more is loaded":       {controller.Report{Loading: true, Asking: ids{2, 3}}, false},
		"it answers a recovery":    {controller.Report{Loading: true, Asking: ids{2, 3}, Answers: []partmap.Answer{{Partition: 1}}}, true},
		"one of two lacks history": {controller.Report{Loading: true, Asking: ids{2, 3}, Lacking: ids{2}}, true},
		"all are loaded":           {controller.Report{}, true},
	} {
		if got := hasNews(&c.report, last); got != c.news {
			t.Errorf("%s: news is %t", name, got)
		}
	}
}
