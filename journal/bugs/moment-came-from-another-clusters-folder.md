# `restore --at` ignored a corrected `--from`

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A first run named a rehearsal copy of the backup by mistake. The corrected command restored that copy's writes, and exited 0.

**Cause.** It reused the first run's folder, since the backup and the moment were the same.

**Fix.** The manifest notes the addresses that were given. With other ones the command asks them, and refuses the folder if they are another cluster. With the same ones it still needs no old cluster.

**Test.** `TestAMomentIsNotTakenFromAnotherClustersFolder`.

**Cost.** An optional field in the manifest.
