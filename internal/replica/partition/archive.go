package partition

import (
	"cmp"

	"example.com/baton/internal/replica/names"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// HoldForArchive keeps the history after an archive's position, which is stored as a named consumer's. It has no owner,
// since any process may add to an archive. In partition 0, its generation is a token of the time of its newest mark, and
// so is a standby's in all.
func (c *Copy) HoldForArchive(at record.Consumer, markMs int64, r *Request) (Gate, Verdict, error) {
	return c.updateConsumer(at.Name, r, func(consumer *record.Consumer) error {
		if err := c.rules(r).Create(consumer, true); err != nil {
			return err
		}
		consumer.Branch, consumer.Seq, consumer.Generation = cmp.Or(at.Branch, c.lead.branch.ID), min(at.Seq, c.log.SavedPoint().Seq), 0
		if c.id == 0 || at.Name == history.StandbyName {
			consumer.Generation = names.TokenAt(markMs)
		}
		return nil
	})
}

// holdForArchives gives a new database the holds that the archives would place if they knew of it. Those precede its
// first change in the log, so an active that finds a change has them too.
func (c *Copy) holdForArchives(t *Tick) {
	if c.log.Last.Seq != 0 || t.Map.DatabaseOf(c.id) == 0 {
		return
	}
	r := &Request{Now: t.Now, NowMs: t.NowMs}
	for _, name := range t.Map.Archives {
		if hold := c.tables.Names.Current(name); !names.Exists(&hold) && c.rules(r).Create(&hold, true) == nil {
			hold.Branch, hold.Generation = c.lead.branch.ID, 0
			c.writeConsumer(hold, r)
		}
	}
}

// ArchiveTimes says when an archive began, and when its newest mark was taken, if it has one.
type ArchiveTimes struct{ BeganMs, MarkMs int64 }

// AgeSeconds is that of the newest mark, or else of the archive.
func (t *ArchiveTimes) AgeSeconds(nowMs int64) float64 {
	return float64(max(0, nowMs-cmp.Or(t.MarkMs, t.BeganMs))) / 1000
}

func archiveTimes(consumer *record.Consumer) *ArchiveTimes {
	return &ArchiveTimes{int64(consumer.Owner / names.TokenAt(1)), int64(consumer.Generation / names.TokenAt(1))}
}
