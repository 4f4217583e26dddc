# Many patterns and a long channel name stalled every publisher

**Found by** a reading of the journal (by a model).

**How it showed.** With 4,096 patterns, eight messages on a channel with a name of 64 KiB got `UNKNOWN`, and so did other clients' messages.

**Cause.** Every pattern read the whole name, a byte at a time, for 750 ms a message.

**Fix.** A long name is first searched for the pattern's longest run of plain bytes. The same case gives no error, and holds other publishers for 0.8 s in all.

**Test.** `TestLongestLiteral` and `TestALongNameMatchesAsAShortOneDoes` show that the search is right. Only the timing of real processes shows that it is quicker.

**Cost.** None. **What remains:** patterns that start with a star and have no plain bytes that the name lacks are as slow as before. Only a shorter limit on names would bound that, and key events carry keys of 64 KiB. `e2e/known/patterns_delay_messages.py` shows it.
