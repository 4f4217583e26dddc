# A salvage erased the sound records after the damage

**Found by** a reading of every place that cuts a log (by a model).

**How it showed.** A partition's only copy started with one bit flipped in its snapshot. After `baton recover` its three acknowledged writes were in no file, though the journal had had them whole.

**Cause.** A damaged copy is cut back to before the damage, and starts a new generation of files. It counted on its peers for the rest, before it could know that they had it.

**Fix** (`keeper/salvage.go`). It first writes every later record that it can read to a tail, leaving out those that failovers abandoned. Nothing is said of that file until the copy is mended or removed. It is then deleted if the partition has lost nothing since, and else becomes a plain tail of what the partition lacks.

**Tests.** `TestTheSavedRecordsBeyondDamageAreSetAside` and `TestWhatFollowsDamageIsSetAsideIfNoPeerHasIt`. The first caught a wrong guess: that a branch with a higher id always continues the one before it in the files.

**Cost.** A start with damage reads the copy's later history three times, and writes it once.

**What is left.** The file may take only half the free space, or a full disk could never be mended. Without that room the node logs an error, and goes on. The keys of a damaged snapshot are not kept, nor the records of a segment whose index is lost.
