# A request of exactly 4,096 bytes was refused for ever

**Found by** an independent tester of direct clients (a model).

**How it showed.** A client sent such a `SET` every 100 ms while its partition moved away and back. It got `MOVED` from the active from then on.

**Cause.** A refusal is kept for 250 ms if the input stops at the end of a client's buffer, since more of the pipeline may follow. Each retry began that wait again.

**Fix.** The 250 ms count from the first pause (`endBurst`).

**Test.** `TestARefusalLapsesThoughEveryRequestFillsABuffer`.

**Cost.** A pipeline that pauses at a buffer's end, between two commands, more than 250 ms after it first did so, is taken for ended.
