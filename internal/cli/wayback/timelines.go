package wayback

import (
	"example.com/baton/changes"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/storage/timeline"
)

// editTimeline applies a patch's steps.
func (s *script) editTimeline(w *redisio.Writer, e *edit, c *changes.Change) {
	e.noteEntries(c)
	for _, step := range c.Steps {
		switch verb := string(step[0]); {
		case verb == timeline.StepGroup:
			s.Add("group", append([][]byte{c.Key}, step[1:]...)...)
			continue
		case verb == timeline.StepPending && c.Seq == 0 && !e.entries[string(step[2])]:
			// In a snapshot, its entry may have been deleted. XCLAIM would pass it over, so the key is then copied whole.
			s.needs.add("need-entry", c.Key, step[2])
		}
		w.Step(c.Key, step)
	}
}

// noteEntries remembers those of a snapshot.
func (e *edit) noteEntries(c *changes.Change) {
	for _, step := range c.Steps {
		if c.Seq == 0 && string(step[0]) == timeline.StepEntry {
			if e.entries == nil {
				e.entries = map[string]bool{}
			}
			e.entries[string(step[1])] = true
		}
	}
}
