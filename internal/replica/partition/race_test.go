package partition_test

import (
	"log/slog"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/journal"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

type nobody struct{}

func (nobody) Post() {}

// racer is a copy whose every caller is a goroutine of its own.
type racer struct {
	*partition.Copy
	table  *partition.Table
	self   partmap.Member
	view   atomic.Pointer[partmap.Map]
	told   atomic.Uint32 // the last epoch for which SetEntry has returned
	outlet *partition.Outlet
}

// Two copies swap roles as fast as they can, while their link breaks, writers write and consumers
// come and go. The race detector and the lock order check watch too.
func TestRoleChangesRaceStreamsWritesAndDisconnects(t *testing.T) {
	const epochs = 150
	var stop atomic.Bool
	var threads sync.WaitGroup
	repeat := func(step func()) {
		threads.Go(func() {
			for !stop.Load() && !t.Failed() {
				step()
				runtime.Gosched()
			}
		})
	}
	m := (&partmap.Map{Settings: partmap.Settings{Partitions: 1, Copies: 2, MinCopies: 2}, Formed: true}).Blank()
	var clock host.Host
	var racers [2]*racer
	for i := range racers {
		h := must(system.Open(t.TempDir(), nil))
		if clock == nil {
			clock = h
		}
		r := &racer{self: partmap.Member{Node: partmap.NodeID(i + 1), Boot: 1}, outlet: partition.NewOutlet(nobody{}, 5*time.Millisecond)}
		env := &partition.Env{
			Self: r.self, Settings: m.Settings, FailureTimeout: time.Minute, ClockMs: func(host.Instant) int64 { return nowMs },
			Journal: must(journal.Create(h, blockfile.Owner{}, 64<<20)), Arena: store.NewArena(), Log: slog.New(slog.DiscardHandler), Attention: nobody{}, Go: h.Go,
		}
		var syncer sync.WaitGroup
		syncer.Go(func() { _ = env.Journal.Run(func(time.Duration) {}) })
		t.Cleanup(func() { env.Journal.Close(); syncer.Wait(); env.Arena.Close() })
		r.table = partition.NewTable(env, clock.Now())
		r.Copy, racers[i] = r.table.Get(0), r
		r.view.Store(m)
	}
	defer threads.Wait()
	defer stop.Store(true)

	var history sync.Map // seq to value
	var streamed, values atomic.Uint64
	var openedIn atomic.Uint32
	request := func() *partition.Request { return &partition.Request{Now: clock.Now(), NowMs: nowMs, Waker: nobody{}} }
	for i, r := range racers {
		repeat(r.linkTo(racers[1-i], clock))
		repeat(func() {
			r.Tick(&partition.Tick{
				Now: clock.Now(), NowMs: nowMs, Map: r.view.Load(), Full: func(partmap.NodeID) admit.Shortage { return admit.None },
				Doubted: func(partmap.NodeID) bool { return false },
			}, new(partition.Duties))
		})
		repeat(func() {
			var txn partition.Txn
			var g partition.Gate
			if r.Begin(&txn, 0, admit.Change, request()).Outcome == partition.Go {
				txn.Tx.SetString(key, strconv.AppendUint(nil, values.Add(1), 10), 0)
				if err := txn.Commit(false, &g); err != nil {
					t.Error(err)
				}
				for !stop.Load() && g.Poll(nobody{}, clock.Now()).Outcome == partition.Wait {
					time.Sleep(100 * time.Microsecond)
				}
			}
		})
		for range 2 {
			var at partition.StreamRequest
			repeat(func() {
				told, known := record.Epoch(r.told.Load()), record.Seq(streamed.Load())
				s, o, v, _ := r.OpenStream(&at, partition.NewReady[*partition.Stream](nobody{}), request())
				if v.Outcome != partition.Go {
					return
				}
				defer s.Close()
				if o.Stamp(clock.Now()); o.Poll(nobody{}, clock.Now()).Outcome != partition.Go {
					return
				}
				if o.Epoch < told || activeOf(o.Epoch) != i || o.Branches[len(o.Branches)-1].ID.Epoch() != o.Epoch || o.Rollback != "" || o.Saved < known {
					t.Errorf("copy %d, told of epoch %d with %d changes streamed, answered %+v with %+v", i, told, known, at, o)
				}
				openedIn.Store(uint32(o.Epoch))
				for next, reads := o.Next, 0; reads < 20; reads++ {
					told := record.Epoch(r.told.Load())
					e, _, ended := s.Read(next, 1<<10)
					if ended != "" {
						return
					} else if told > o.Epoch {
						t.Errorf("a stream of epoch %d was read in epoch %d", o.Epoch, told)
					}
					for rec := range e.Run.All() {
						if at.Branch, next = e.Branch, e.Last+1; rec.Kind() != record.KindChanges {
							continue
						}
						if other, _ := history.LoadOrStore(rec.Seq(), string(rec)); other != string(rec) || rec.Seq() != at.Seq+1 {
							t.Errorf("change %d follows %d, or was streamed with two values", rec.Seq(), at.Seq)
						}
						at.Seq = rec.Seq()
						streamed.Store(uint64(at.Seq))
					}
					runtime.Gosched()
				}
			})
		}
	}

	for epoch := record.Epoch(1); epoch <= epochs && !t.Failed(); epoch++ {
		e := partmap.Entry{Active: racers[activeOf(epoch)].self, Set: []partmap.Member{racers[0].self, racers[1].self}, Cause: partmap.Failover}
		m = m.Apply(&partmap.Command{Base: m.Index, Changes: []partmap.Change{{Entry: e}}}, m.Index+1)
		for i := range racers {
			r := racers[(i+int(epoch))%2]
			r.view.Store(m)
			r.SetEntry(m.Entries[0], func(partmap.NodeID) *partition.Outlet { return r.outlet }, clock.Now())
			r.told.Store(uint32(epoch))
			runtime.Gosched()
		}
		// One epoch in five is overtaken while it opens.
		for began := time.Now(); epoch%5 != 1 && openedIn.Load() != uint32(epoch) && !t.Failed(); time.Sleep(100 * time.Microsecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("no stream opened in epoch %d", epoch)
			}
		}
	}
	if streamed.Load() == 0 {
		t.Error("nothing was streamed")
	}
}

// activeOf keeps each active for two epochs.
func activeOf(epoch record.Epoch) int { return int(epoch / 2 % 2) }

// linkTo returns a step that moves packets between two copies, and sometimes breaks their link.
func (r *racer) linkTo(to *racer, clock host.Host) func() {
	var in *partition.Inlet
	return func() {
		if in == nil {
			in = partition.NewInlet(r.self, nil, nobody{})
		}
		frames, rest, _ := r.outlet.SendFrames(nil, clock.Now())
		frames = append(frames, rest...)
		messages, _ := r.outlet.SendMessages(nil, clock.Now())
		if len(frames)+len(messages) > 0 && clock.Random()%16 == 0 {
			in.Close(to.table, clock.Now())
			r.outlet.Reset(to.self.Node, r.table, clock.Now())
			in = nil
			return
		}
		for _, packet := range [][]byte{frames, messages} {
			if len(packet) > 0 {
				must(0, in.TakePacket(packet, to.table, clock.Now(), func(*partition.Intake, partition.Kind) {}))
			}
		}
		if answer := in.Answer(nil); len(answer) > 0 {
			must(0, r.outlet.TakeAnswer(answer, to.self, r.table, clock.Now()))
		}
	}
}
