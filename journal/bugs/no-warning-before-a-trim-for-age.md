# A name lost its place to `history-age` with no warning

**Found by** a comparison of the manual's pages (by a model).

**How it showed.** The manual promised a warning before a named consumer loses its place, and the limit on age gave none.

**Cause.** The warning went only by size.

**Fix.** Status and the log also name a consumer whose oldest unread history file is three eighths of the age old. That is halfway to its trim.

**Test.** `TestStatusWarnsBeforeANameLosesItsPlaceForAge`.

**Cost.** None.
