# A pin never expired on a full store

**Found by** a reader of the pins' code (a model).

**How it showed.** A restore that was given up left its pin, the store filled, and the archive never went on.

**Cause.** A pin's age went by the newest mark, and a full store gets no later one.

**Fix.** It goes by the clock too. The kept period still ends at the newest mark, so a store that is too small for `--keep` needs more room or a shorter period.

**Test.** `TestAnArchiveOnAFullStorePrunesItself`.

**Cost.** None.
