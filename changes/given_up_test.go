package changes_test

import (
	"testing"

	"example.com/baton/changes"
)

// dieAt polls until the sink has acted on some event, and returns what it had stored before that Poll.
func (s *sink) dieAt(acted func() bool) (stored changes.Positions) {
	s.t.Helper()
	defer s.Close()
	for !acted() {
		stored = s.Positions()
		if err := s.poll(patient(s.t)); err != nil {
			s.t.Fatal(err)
		}
	}
	return stored
}

func TestASinkThatDiesAfterARollbackSkipsNothingInALaterRestore(t *testing.T) {
	monday, tuesday := newCluster(t, 1, 1), newCluster(t, 1, 1)
	write(tuesday, 0, "a", "b")
	monday.RestoreData(tuesday)
	cfg := changes.Config{UntilNow: true}
	cfg.Positions = follow(t, tuesday, cfg).drain().stop()
	monday.Rewind(0, 1)
	s := follow(t, monday, cfg)
	cfg.Positions = s.dieAt(func() bool { return len(s.others) > 0 })
	tuesday.Rewind(0, 2)
	follow(t, tuesday, cfg).drain().expect(0, "b")
}

func TestASinkIsRolledBackWhenItsRestoreIsGivenUp(t *testing.T) {
	for _, how := range []string{"began on the restore", "stored nothing after the rollback", "stored the rollback"} {
		original, restored := newCluster(t, 1, 1), newCluster(t, 1, 1)
		write(original, 0, "a", "b")
		restored.RestoreData(original)
		restored.Rewind(0, 1)
		cfg := changes.Config{UntilNow: true}
		if how != "began on the restore" {
			cfg.Positions = follow(t, original, cfg).drain().stop()
		}
		if how == "stored the rollback" {
			cfg.Positions = follow(t, restored, cfg).drain().stop()
		}
		write(restored, 0, "abandoned")
		s := follow(t, restored, cfg)
		cfg.Positions = s.dieAt(func() bool { return len(s.others)+len(s.keys) > 0 })
		if s = follow(t, original, cfg).drain(); s.count(changes.KindRollback, changes.Rewound) != 1 || s.others[0].Seq > 1 {
			t.Errorf("a sink that %s got %+v", how, s.others)
		}
		cfg.Positions = s.stop()
		if s = follow(t, original, cfg).drain(); len(s.others) > 0 {
			t.Errorf("a sink that %s got %+v in its next run", how, s.others)
		}
	}
}
