package changes_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/changestest"
)

func TestANameResumesFromAGivenPositionUnlessItHasALaterOne(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	write(cluster, 0, "a")
	given := follow(t, cluster, changes.Config{UntilNow: true}).drain().stop()
	cfg := changes.Config{Name: "n", Positions: given, UntilNow: true}
	for _, key := range []string{"b", "c"} {
		write(cluster, 0, key)
		s := follow(t, cluster, cfg).drain()
		s.expect(0, key)
		s.commit()
		s.Close()
	}
}

// positionsNow returns those of a sink that has all that was written.
func positionsNow(t *testing.T, cluster *changestest.Cluster) changes.Positions {
	return follow(t, cluster, changes.Config{UntilNow: true}).drain().stop()
}

// The partition has the changes a to d. The name may have committed b, and the sink may have stored a or c.
func TestWhereANameResumes(t *testing.T) {
	const snapshot, rollback = "snapshot abcd", "rollback abcd"
	all := func(want string) [3]string { return [3]string{want, want, want} }
	rewound := [3]string{rollback, rollback, snapshot}
	for _, test := range []struct {
		name, given string
		want        [3]string // from the start, from now and from a snapshot
	}{
		{"none", "", [3]string{"abcd", "", snapshot}},
		{"none", "a", all("bcd")},
		{"none", "c", all("d")},
		{"none", "snapshot", all(snapshot)},
		{"new", "", [3]string{"abcd", "", snapshot}},
		{"new", "a", all("bcd")},
		{"new", "c", all("d")},
		{"new", "snapshot", all(snapshot)},
		{"committed", "", all("cd")},
		{"committed", "a", all("cd")},
		{"committed", "c", all("d")},
		{"committed", "snapshot", all("cd")},
		{"rewound", "", rewound},
		{"rewound", "a", rewound},
		{"rewound", "c", rewound},
		{"rewound", "snapshot", rewound},
	} {
		for from, want := range test.want {
			cfg := changes.Config{Name: "n", From: changes.Origin(from), UntilNow: true}
			t.Run(fmt.Sprintf("name %s, given %s, from %s", test.name, test.given, cfg.From), func(t *testing.T) {
				t.Parallel()
				cluster, stored := newCluster(t, 1, 1), map[string]changes.Positions{}
				for _, key := range []string{"a", "b", "c", "d"} {
					write(cluster, 0, key)
					if stored[key] = positionsNow(t, cluster); key == "b" && (test.name == "committed" || test.name == "rewound") {
						s := follow(t, cluster, changes.Config{Name: "n", UntilNow: true}).drain()
						s.commit()
						s.Close()
					}
				}
				stored["snapshot"] = changes.Positions{0: {History: stored["a"][0].History, NeedsSnapshot: true}}
				switch cfg.Positions = stored[test.given]; test.name {
				case "none":
					cfg.Name = ""
				case "rewound":
					cluster.Reset(0, "n")
				}
				s := follow(t, cluster, cfg).drain()
				got := strings.Join(slices.Sorted(slices.Values(s.keys[0])), "")
				if s.count(changes.KindSnapshotEnd, "") > 0 {
					got = "snapshot " + got
				} else if s.count(changes.KindRollback, changes.Rewound) > 0 {
					got = "rollback " + got
				}
				if got != want {
					t.Errorf("got %q, want %q", got, want)
				}
			})
		}
	}
}

func TestATakeoverDoesNotSkipToThePositionsOfItsStart(t *testing.T) {
	const partitions = 64
	cluster := newCluster(t, 1, partitions)
	writeAll := func(key string) changes.Positions {
		for p := range partitions {
			write(cluster, p, key)
		}
		return positionsNow(t, cluster)
	}
	early, given := writeAll("a"), writeAll("b")
	first := follow(t, cluster, changes.Config{Name: "n"})
	var events []changes.Event
	for reached := map[int]bool{}; len(reached) < partitions; {
		polled, err := first.Poll(patient(t))
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range polled {
			e.Resume = early[e.Partition]
			reached[e.Partition], events = true, append(events, e)
		}
	}
	// So the first process has taken the sink back since the second read its positions, and has come as far as a.
	if err := first.CommitEvents(patient(t), events...); err != nil {
		t.Fatal(err)
	}
	second := follow(t, cluster, changes.Config{Name: "n", Positions: given})
	if err := second.AwaitPositions(patient(t)); err != nil {
		t.Fatal(err)
	}
	first.Close()
	writeAll("c")
	for p := range partitions {
		second.until(func() bool { return slices.Contains(second.keys[p], "c") })
		if second.keys[p][0] != "b" {
			t.Fatalf("partition %d delivered %v", p, second.keys[p])
		}
	}
}

func TestASinkThatChecksPositionsKeepsASnapshotThatItHadNoTimeToCommit(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	write(cluster, 0, "a")
	given := positionsNow(t, cluster)
	cluster.Reset(0, "n")
	write(cluster, 0, "b")
	follow(t, cluster, changes.Config{Name: "n", Positions: given, ChecksPositions: true, UntilNow: true}).drain().expect(0, "b")
}

func TestAGivenPositionIsANewNamesStart(t *testing.T) {
	cluster := newCluster(t, 1, 2)
	write(cluster, 0, "old")
	cfg := changes.Config{Name: "audit", From: changes.Now, Positions: positionsNow(t, cluster)}
	follow(t, cluster, cfg).Close()
	write(cluster, 0, "a")
	write(cluster, 1, "b")
	cfg.Positions, cfg.UntilNow = nil, true
	if s := follow(t, cluster, cfg).drain(); len(s.keys[0]) != 1 || len(s.keys[1]) != 1 {
		t.Errorf("the next process got %v", s.keys)
	}
}

func TestARewindGivesBackWhatTheSinkHadBeforeItsName(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	write(cluster, 0, "a")
	cfg := changes.Config{Name: "n", From: changes.Now, UntilNow: true}
	follow(t, cluster, cfg).Close()
	cfg.Positions = positionsNow(t, cluster)
	cluster.Rewind(0, 1)
	if s := follow(t, cluster, cfg).drain(); s.count(changes.KindRollback, changes.Rewound) != 1 || len(s.keys[0]) != 1 {
		t.Errorf("it got %+v and then %v", s.others, s.keys)
	}
}

func TestANameThatIsLostDoesNotGoBackToThePositionsOfItsStart(t *testing.T) {
	cluster := newCluster(t, 1, 1)
	write(cluster, 0, "a")
	s := follow(t, cluster, changes.Config{Name: "n", Positions: positionsNow(t, cluster)})
	write(cluster, 0, "b")
	s.expect(0, "b")
	cluster.Rewind(0, 1)
	if s.until(func() bool { return s.count(changes.KindRollback, changes.Rewound) > 0 }); s.others[len(s.others)-1].Seq != 0 {
		t.Errorf("the sink has moved since, perhaps by a snapshot, and is told %+v", s.others)
	}
}
